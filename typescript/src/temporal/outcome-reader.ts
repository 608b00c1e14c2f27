// Decides the attempts of TypeScript and Java workers from the state of their own run. The absence of
// an event proves nothing, because Temporal buffers an activity's completion while a workflow task runs.
import type { PreparedAttempt } from "../events.js";
import type { Outcome, WriterId } from "../stream-admin.js";
import { decodeHeader, HEADER_NAME, TASKS_PER_ACTIVITY } from "./header.js";
import { type HistoryEvent, type HistoryReader, ignoreNotFound } from "./history-reader.js";
import { parseReference, type Run } from "./reference.js";
import { readStamp } from "./stamp.js";

/** Starts the producer of an activity without the header. Its task is the id of its scheduled event. */
export const ACTIVITY_PRODUCER_PREFIX = "activity/";
export const ATTEMPTS_PER_MILLISECOND = 1000;

/** Decides an attempt that the cluster has listed, which may belong to another engine. */
export async function getListedOutcome(history: HistoryReader, attempt: PreparedAttempt): Promise<Outcome> {
  const run = parseReference(attempt.reference)?.run;
  return (run && (await getOutcome(history, run, attempt).catch(ignoreNotFound))) ?? "unknown";
}

/**
 * Reads from the newest event back to the start of the attempt's task. No number of retries proves a failure,
 * because an activity reset makes an old attempt's token valid again.
 */
export async function getOutcome(
  history: HistoryReader,
  run: Run,
  { producer, epoch: [, task], writer }: WriterId,
): Promise<Outcome> {
  const hasHeader = !producer.startsWith(ACTIVITY_PRODUCER_PREFIX);
  const startedEventId = hasHeader ? task % TASKS_PER_ACTIVITY : 0;
  /** The closing events of activities, by the id of their scheduled event. */
  const closingEvents = new Map<number, HistoryEvent>();
  let isTaskClosed = false;
  for await (const event of history.readEventsInReverse(run)) {
    if (readStamp(event) === writer) {
      return "completed";
    }
    const eventId = Number(event.eventId);
    isTaskClosed ||= closesRun(event);
    if (startedEventId > 0) {
      if (eventId <= startedEventId) {
        return isTaskClosed ? "failed" : "running";
      }
      isTaskClosed ||= closesWorkflowTask(event);
    } else if (hasHeader ? getScheduledTask(event) === task : eventId === task) {
      const closingEvent = closingEvents.get(eventId);
      if (closingEvent) {
        return readStamp(closingEvent) === undefined ? "unknown" : "failed";
      }
      return isTaskClosed ? "failed" : "running";
    } else {
      const closed = getClosedActivity(event);
      if (closed) {
        closingEvents.set(Number(closed.scheduledEventId), event);
      }
    }
  }
  return "unknown";
}

export function getScheduledTask(event: HistoryEvent): number | undefined {
  const header = event.activityTaskScheduledEventAttributes?.header?.fields?.[HEADER_NAME];
  return header && decodeHeader(header).task;
}

export function getClosedActivity(event: HistoryEvent): { scheduledEventId?: unknown } | null | undefined {
  return (
    event.activityTaskCompletedEventAttributes ??
    event.activityTaskFailedEventAttributes ??
    event.activityTaskTimedOutEventAttributes ??
    event.activityTaskCanceledEventAttributes
  );
}

function closesWorkflowTask(event: HistoryEvent): boolean {
  return Boolean(
    event.workflowTaskCompletedEventAttributes ??
    event.workflowTaskFailedEventAttributes ??
    event.workflowTaskTimedOutEventAttributes,
  );
}

function closesRun(event: HistoryEvent): boolean {
  return Boolean(
    event.workflowExecutionCompletedEventAttributes ??
    event.workflowExecutionFailedEventAttributes ??
    event.workflowExecutionCanceledEventAttributes ??
    event.workflowExecutionTerminatedEventAttributes ??
    event.workflowExecutionTimedOutEventAttributes ??
    event.workflowExecutionContinuedAsNewEventAttributes,
  );
}
