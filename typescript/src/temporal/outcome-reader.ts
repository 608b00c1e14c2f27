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
const MIN_CACHED_SCAN_EVENTS = 256;
const MAX_CACHED_SCANS = 20_000;

interface ScanResult {
  outcome: Outcome;
  /** Set for a running activity. */
  scheduledEventId?: number;
}

/** The result for the events up to `eventId`. */
interface Scan extends ScanResult {
  eventId: number;
  /** A failover can replace the event with one of another version. */
  failoverVersion: string;
}

/** A query continues after its caller's timeout, so the next one can use its result. */
const scansByReader = new WeakMap<HistoryReader, Map<string, Scan>>();

/** Decides an attempt that the cluster has listed, which may belong to another engine. */
export async function getListedOutcome(history: HistoryReader, attempt: PreparedAttempt): Promise<Outcome> {
  const run = parseReference(attempt.reference)?.run;
  return (run && (await getOutcome(history, run, attempt).catch(ignoreNotFound))) ?? "unknown";
}

/** Skips the events of a long history that an earlier query for `attempt` has read. */
export async function getOutcome(history: HistoryReader, run: Run, attempt: WriterId): Promise<Outcome> {
  const scans = scansByReader.get(history) ?? new Map<string, Scan>();
  scansByReader.set(history, scans);
  const key = JSON.stringify([run.runId, attempt.producer, attempt.epoch, attempt.writer]);
  let position: Omit<Scan, keyof ScanResult> | undefined;
  let eventCount = 0;
  const result = await scanHistory(history, run, attempt, (event) => {
    const [eventId, failoverVersion] = [Number(event.eventId), String(event.version)];
    eventCount++;
    // The events of a speculative or transient workflow task can be replaced.
    if (!event.workflowTaskScheduledEventAttributes && !event.workflowTaskStartedEventAttributes) {
      position ??= { eventId, failoverVersion };
    }
    const scan = scans.get(key);
    return scan?.eventId === eventId && scan.failoverVersion === failoverVersion ? scan : undefined;
  });
  if (
    position &&
    result.outcome !== "unknown" &&
    (scans.delete(key) || eventCount >= MIN_CACHED_SCAN_EVENTS)
  ) {
    scans.set(key, { ...result, ...position });
    if (scans.size > MAX_CACHED_SCANS) {
      scans.delete(scans.keys().next().value!);
    }
  }
  return result.outcome;
}

/**
 * Reads from the newest event back to the start of the attempt's task. No number of retries proves a failure,
 * because an activity reset makes an old attempt's token valid again.
 */
async function scanHistory(
  history: HistoryReader,
  run: Run,
  { producer, epoch: [, task], writer }: WriterId,
  findEarlierResult: (event: HistoryEvent) => ScanResult | undefined,
): Promise<ScanResult> {
  const hasHeader = !producer.startsWith(ACTIVITY_PRODUCER_PREFIX);
  const startedEventId = hasHeader ? task % TASKS_PER_ACTIVITY : 0;
  /** The closing events of activities, by the id of their scheduled event. */
  const closingEvents = new Map<number, HistoryEvent>();
  let isTaskClosed = false;
  const decideActivity = (scheduledEventId: number): ScanResult => {
    const closingEvent = closingEvents.get(scheduledEventId);
    if (closingEvent) {
      return { outcome: readStamp(closingEvent) === undefined ? "unknown" : "failed" };
    }
    return isTaskClosed ? { outcome: "failed" } : { outcome: "running", scheduledEventId };
  };
  for await (const event of history.readEventsInReverse(run)) {
    const earlier = findEarlierResult(event);
    if (readStamp(event) === writer) {
      return { outcome: "completed" };
    }
    if (earlier && earlier.outcome !== "running") {
      return earlier;
    }
    const eventId = Number(event.eventId);
    isTaskClosed ||= closesRun(event);
    if (startedEventId > 0) {
      if (earlier || eventId <= startedEventId) {
        return { outcome: isTaskClosed ? "failed" : "running" };
      }
      isTaskClosed ||= closesWorkflowTask(event);
    } else if (earlier || (hasHeader ? getScheduledTask(event) === task : eventId === task)) {
      return decideActivity(earlier?.scheduledEventId ?? eventId);
    } else {
      const closed = getClosedActivity(event);
      if (closed) {
        closingEvents.set(Number(closed.scheduledEventId), event);
      }
    }
  }
  return { outcome: "unknown" };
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
