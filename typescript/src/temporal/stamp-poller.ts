import { waitForDelay } from "../node-pool.js";
import { FIRST_PAGE_SIZE, type HistoryReader, toMilliseconds } from "./history-reader.js";
import type { Run } from "./reference.js";
import { NO_WRITER, readStamp } from "./stamp.js";

/** Lets the completion call reach Temporal first. journal/typescript-temporal.md compares other values. */
const MIN_POLL_INTERVAL_MS = 5;
const MAX_POLL_INTERVAL_MS = 300;
const CLOCK_SKEW_MS = 250;

interface Waiter {
  /** When the activity returned, in Unix milliseconds. */
  returnedAtMs: number;
  deadlineMs: number;
  resolve: (isStamped: boolean) => void;
}

/**
 * Polls the end of a run's history for the stamps of its activities that have just returned. They share
 * one poll loop, and each poll stops at the events that the previous one read. The poller only reduces
 * latency: a failed call or a wrong clock makes it miss a stamp, which `getOutcome` then finds.
 */
export class StampPoller {
  readonly #history: HistoryReader;
  readonly #signal: AbortSignal;
  /** By run id, then by writer. */
  readonly #waiters = new Map<string, Map<string, Waiter>>();

  constructor(history: HistoryReader, signal: AbortSignal) {
    this.#history = history;
    this.#signal = signal;
  }

  /** Resolves to whether the stamp of `writer` appeared within `timeoutMs`. */
  waitForStamp(run: Run, writer: string, returnedAtMs: number, timeoutMs: number): Promise<boolean> {
    return new Promise((resolve) => {
      const waiters = this.#waiters.get(run.runId) ?? new Map<string, Waiter>();
      waiters.set(writer, { returnedAtMs, deadlineMs: performance.now() + timeoutMs, resolve });
      if (!this.#waiters.has(run.runId)) {
        this.#waiters.set(run.runId, waiters);
        void this.#pollRun(run, waiters);
      }
    });
  }

  async #pollRun(run: Run, waiters: Map<string, Waiter>): Promise<void> {
    let lastEventId = 0;
    while (waiters.size > 0) {
      const returnTimes = Array.from(waiters.values(), (waiter) => waiter.returnedAtMs);
      const backoffMs = (Date.now() - Math.max(...returnTimes)) / 2;
      await waitForDelay(Math.min(MAX_POLL_INTERVAL_MS, MIN_POLL_INTERVAL_MS + backoffMs));
      const minTimeMs = Math.min(...returnTimes) - CLOCK_SKEW_MS;
      lastEventId = await this.#readStamps(run, waiters, lastEventId, minTimeMs).catch(() => lastEventId);
      for (const [writer, { deadlineMs, resolve }] of waiters) {
        if (performance.now() >= deadlineMs || this.#signal.aborted) {
          waiters.delete(writer);
          resolve(false);
        }
      }
    }
    this.#waiters.delete(run.runId);
  }

  /** Resolves the waiters whose stamps follow `lastEventId`, and returns the newest event's id. */
  async #readStamps(
    run: Run,
    waiters: Map<string, Waiter>,
    lastEventId: number,
    minTimeMs: number,
  ): Promise<number> {
    let newestEventId = lastEventId;
    for await (const event of this.#history.readEventsInReverse(run)) {
      const eventId = Number(event.eventId);
      newestEventId = Math.max(newestEventId, eventId);
      const writer = readStamp(event) ?? NO_WRITER;
      waiters.get(writer)?.resolve(true);
      waiters.delete(writer);
      // Temporal writes an activity's Started event when it closes, with the earlier time of its start.
      const isOld =
        newestEventId - eventId + 1 >= FIRST_PAGE_SIZE &&
        !event.activityTaskStartedEventAttributes &&
        toMilliseconds(event.eventTime!) < minTimeMs;
      if (waiters.size === 0 || eventId <= lastEventId + 1 || isOld) {
        break;
      }
    }
    return newestEventId;
  }
}
