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
/**
 * An activity reset makes an old attempt's token valid again, so one retry does not prove a failure.
 * This is half of the default limit on a task's prepared attempts.
 */
const SUPERSEDING_RETRY_COUNT = 32;

/** Decides an attempt that the cluster has listed, which may belong to another engine. */
export async function getListedOutcome(history: HistoryReader, attempt: PreparedAttempt): Promise<Outcome> {
  const run = parseReference(attempt.reference)?.run;
  return (run && (await getOutcome(history, run, attempt).catch(ignoreNotFound))) ?? "unknown";
}

export async function getOutcome(history: HistoryReader, run: Run, attempt: WriterId): Promise<Outcome> {
  const { outcome, activityId } = await searchHistory(history, run, attempt);
  if (outcome !== "running" || !activityId) {
    return outcome;
  }
  const { pendingActivities } = await history.describeRun(run);
  const pendingAttempt = pendingActivities.find((pending) => pending.activityId === activityId)?.attempt ?? 0;
  const retryCount =
    (pendingAttempt - (attempt.epoch[2] % ATTEMPTS_PER_MILLISECOND)) % ATTEMPTS_PER_MILLISECOND;
  if (retryCount < SUPERSEDING_RETRY_COUNT) {
    return "running";
  }
  // If the attempt completed after the first search, the pending activity was a later one with its id.
  const latest = await searchHistory(history, run, attempt);
  return latest.outcome === "running" ? "failed" : latest.outcome;
}

/** Reads from the newest event back to the start of the attempt's task. */
async function searchHistory(
  history: HistoryReader,
  run: Run,
  { producer, epoch: [, task], writer }: WriterId,
): Promise<{ outcome: Outcome; activityId?: string | null }> {
  const hasHeader = !producer.startsWith(ACTIVITY_PRODUCER_PREFIX);
  const startedEventId = hasHeader ? task % TASKS_PER_ACTIVITY : 0;
  /** The closing events of activities, by the id of their scheduled event. */
  const closingEvents = new Map<number, HistoryEvent>();
  let isTaskClosed = false;
  for await (const event of history.readEventsInReverse(run)) {
    if (readStamp(event) === writer) {
      return { outcome: "completed" };
    }
    const eventId = Number(event.eventId);
    isTaskClosed ||= closesRun(event);
    if (startedEventId > 0) {
      if (eventId <= startedEventId) {
        return { outcome: isTaskClosed ? "failed" : "running" };
      }
      isTaskClosed ||= closesWorkflowTask(event);
    } else if (hasHeader ? getScheduledTask(event) === task : eventId === task) {
      const closingEvent = closingEvents.get(eventId);
      if (closingEvent) {
        return { outcome: readStamp(closingEvent) === undefined ? "unknown" : "failed" };
      }
      const activityId = event.activityTaskScheduledEventAttributes?.activityId;
      return { outcome: isTaskClosed ? "failed" : "running", activityId };
    } else {
      const closed = getClosedActivity(event);
      if (closed) {
        closingEvents.set(Number(closed.scheduledEventId), event);
      }
    }
  }
  return { outcome: "unknown" };
}

function getScheduledTask(event: HistoryEvent): number | undefined {
  const header = event.activityTaskScheduledEventAttributes?.header?.fields?.[HEADER_NAME];
  return header && decodeHeader(header).task;
}

function getClosedActivity(event: HistoryEvent) {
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
