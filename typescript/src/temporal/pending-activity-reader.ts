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
}

const NO_ACTIVITIES: RunActivities = { lastEventId: 0, tasksByScheduledEventId: new Map() };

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
   */
  async removeClosedActivities(run: Run, concurrentTasks: number[]): Promise<number[]> {
    if (concurrentTasks.length <= MAX_UNCHECKED_ACTIVITIES) {
      return concurrentTasks;
    }
    const entry = await this.#runs.getOrLoad(run.runId, () =>
      Promise.resolve({ latestRead: Promise.resolve(NO_ACTIVITIES) }),
    );
    const previousRead = entry.latestRead;
    const read = previousRead.then((known) => this.#readNewEvents(run, known));
    entry.latestRead = read.catch(() => previousRead);
    const pendingTasks = new Set((await read).tasksByScheduledEventId.values());
    return concurrentTasks.filter((task) => pendingTasks.has(task));
  }

  async #readNewEvents(run: Run, known: RunActivities): Promise<RunActivities> {
    const tasksByScheduledEventId = new Map(known.tasksByScheduledEventId);
    const closedEventIds: number[] = [];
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
      } else if (task !== undefined) {
        tasksByScheduledEventId.set(eventId, task);
      }
    }
    closedEventIds.forEach((eventId) => tasksByScheduledEventId.delete(eventId));
    return { lastEventId, tasksByScheduledEventId };
  }
}
