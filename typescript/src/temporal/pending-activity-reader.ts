import type { Range } from "./header.js";
import type { HistoryReader } from "./history-reader.js";
import { getClosedActivity, getScheduledTask } from "./outcome-reader.js";
import { PromiseCache } from "./promise-cache.js";
import type { Run } from "./reference.js";

/** Exceeds Temporal's default limit of 2,000 pending activities, so a fan-out costs no read. */
const MAX_UNCHECKED_ACTIVITIES = 2048;

/** The activities that were pending at `lastEventId`. */
interface RunActivities {
  lastEventId: number;
  tasksByScheduledEventId: ReadonlyMap<number, number>;
  cancelRequestedTasks: ReadonlySet<number>;
}

const NO_ACTIVITIES: RunActivities = {
  lastEventId: 0,
  tasksByScheduledEventId: new Map(),
  cancelRequestedTasks: new Set(),
};

/**
 * Reads from a run's history which of its activities can still complete. Workflow code cannot tell,
 * because the SDK does not report the end of an abandoned activity.
 */
export class PendingActivityReader {
  readonly #history: HistoryReader;
  readonly #runs = new PromiseCache<{ latestRead: Promise<RunActivities> }>();

  constructor(history: HistoryReader) {
    this.#history = history;
  }

  /**
   * Resolves to `concurrentTasks` without the activities that cannot complete, if there are many. They were
   * all requested before the calling task started, so one without a Scheduled event was never sent.
   * Adds the pending activities of `abandonedRange`.
   */
  async removeClosedActivities(
    run: Run,
    concurrentTasks: number[],
    abandonedRange?: Range,
  ): Promise<number[]> {
    if (abandonedRange === undefined && concurrentTasks.length <= MAX_UNCHECKED_ACTIVITIES) {
      return concurrentTasks;
    }
    const entry = await this.#runs.getOrLoad(run.runId, () =>
      Promise.resolve({ latestRead: Promise.resolve(NO_ACTIVITIES) }),
    );
    const previousRead = entry.latestRead;
    const read = previousRead.then((known) => this.#readNewEvents(run, known));
    entry.latestRead = read.catch(() => previousRead);
    const { tasksByScheduledEventId, cancelRequestedTasks } = await read;
    const listedTasks = new Set(concurrentTasks);
    const [first, end] = abandonedRange ?? [0, 0];
    // Abandoning an activity sends no cancellation request, whereas TRY_CANCEL does.
    return [...tasksByScheduledEventId.values()]
      .filter(
        (task) => listedTasks.has(task) || (task >= first && task < end && !cancelRequestedTasks.has(task)),
      )
      .sort((left, right) => left - right);
  }

  async #readNewEvents(run: Run, known: RunActivities): Promise<RunActivities> {
    const tasksByScheduledEventId = new Map(known.tasksByScheduledEventId);
    const closedEventIds: number[] = [];
    const cancelRequestedEventIds = new Set<number>();
    let { lastEventId } = known;
    for await (const event of this.#history.readEventsInReverse(run)) {
      const eventId = Number(event.eventId);
      if (eventId <= known.lastEventId) {
        break;
      }
      // Temporal reuses the ids of a discarded workflow task's events.
      if (!event.workflowTaskScheduledEventAttributes && !event.workflowTaskStartedEventAttributes) {
        lastEventId = Math.max(lastEventId, eventId);
      }
      const closed = getClosedActivity(event);
      const task = getScheduledTask(event);
      if (closed) {
        closedEventIds.push(Number(closed.scheduledEventId));
      } else if (event.activityTaskCancelRequestedEventAttributes) {
        cancelRequestedEventIds.add(
          Number(event.activityTaskCancelRequestedEventAttributes.scheduledEventId),
        );
      } else if (task !== undefined) {
        tasksByScheduledEventId.set(eventId, task);
      }
    }
    closedEventIds.forEach((eventId) => tasksByScheduledEventId.delete(eventId));
    const cancelRequestedTasks = new Set(
      [...tasksByScheduledEventId]
        .filter(
          ([eventId, task]) => cancelRequestedEventIds.has(eventId) || known.cancelRequestedTasks.has(task),
        )
        .map(([, task]) => task),
    );
    return { lastEventId, tasksByScheduledEventId, cancelRequestedTasks };
  }
}
