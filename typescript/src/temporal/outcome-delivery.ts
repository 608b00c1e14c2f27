import type { Info } from "@temporalio/activity";
import { EpochStreamError, hasCode } from "../error.js";
import { waitForBackoff } from "../node-pool.js";
import type { StreamAdmin, WriterId } from "../stream-admin.js";
import { awaitCallback, MAX_TIMER_DELAY_MS } from "../timeout.js";
import type { HistoryReader } from "./history-reader.js";
import { getOutcome } from "./outcome-reader.js";
import type { Run } from "./reference.js";
import { StampPoller } from "./stamp-poller.js";
import type { ResultStamp } from "./stamp.js";
import type { WorkflowStreams } from "./workflow-streams.js";

export type Logger = Record<"warn" | "error", (message: string, attributes: Record<string, unknown>) => void>;

/** How long the poller waits for a stamp before each complete search of the task's history. */
const STAMP_TIMEOUTS_MS = [1_000, 2_000, 4_000, 8_000, 16_000];
/** With the client's backoff, these polls take about 20 s. */
const MAX_RUN_STATUS_POLLS = 18;
const SHUTDOWN_TIMEOUT_MS = 3_000;
/** Bounds how long an unreachable Temporal server delays an activity's timeout. */
const EXTENSION_READ_TIMEOUT_MS = 5_000;

/**
 * Delivers one worker's outcomes in the background. The SDK sends each completion after the plugin's
 * hooks have returned, and hides the reply, so only Temporal's state shows whether it was accepted.
 * The next writer or the resolver repeats whatever fails here.
 */
export class OutcomeDelivery {
  readonly #admin: StreamAdmin;
  readonly #history: HistoryReader;
  readonly #streams: WorkflowStreams;
  readonly #logger: Logger;
  readonly #shutdown = new AbortController();
  readonly #poller: StampPoller;
  readonly #tasks = new Set<Promise<void>>();

  constructor(admin: StreamAdmin, history: HistoryReader, streams: WorkflowStreams, logger: Logger) {
    this.#admin = admin;
    this.#history = history;
    this.#streams = streams;
    this.#logger = logger;
    this.#poller = new StampPoller(history, this.#shutdown.signal);
  }

  /**
   * Rejects for a retry that Temporal has given up. Once prepared, it would stay undecided until its activity
   * closes, so an activity that always misses its heartbeat timeout would reach the limit on prepared attempts.
   */
  async checkAttemptIsCurrent(run: Run, activity: Info): Promise<void> {
    if (
      activity.attempt > 1 &&
      (await this.#history.hasOtherPendingAttempt(run, activity).catch(() => false))
    ) {
      throw new Error(
        `attempt ${activity.attempt} of the activity ${activity.activityType} returned after its timeout or a reset`,
      );
    }
  }

  /**
   * Calls `onTimeout` and aborts the unprepared `attempt` after its start-to-close timeout, which an operator
   * can extend meanwhile. Returns a function that cancels both. A failed read counts as no extension.
   */
  scheduleTimeout(run: Run, activity: Info, attempt: WriterId, onTimeout: () => void): () => void {
    let timer: ReturnType<typeof setTimeout> | undefined;
    let isCanceled = false;
    const scheduleCheck = (elapsedMs: number, timeoutMs: number) => {
      const delayMs = Math.min(timeoutMs - elapsedMs, MAX_TIMER_DELAY_MS);
      timer = setTimeout(
        () => this.#startTask(run, () => checkTimeout(elapsedMs + delayMs)),
        delayMs,
      ).unref();
    };
    const checkTimeout = async (elapsedMs: number) => {
      const timeoutMs = await awaitCallback(
        this.#history.readActivityTimeoutMs(run, activity),
        EXTENSION_READ_TIMEOUT_MS,
        () => new Error(`Temporal did not describe the run within ${EXTENSION_READ_TIMEOUT_MS} ms`),
      ).catch(() => activity.startToCloseTimeoutMs);
      if (isCanceled) {
        return;
      }
      if (timeoutMs > elapsedMs) {
        return scheduleCheck(elapsedMs, timeoutMs);
      }
      onTimeout();
      await this.#abortWithRetries(attempt);
    };
    scheduleCheck(0, activity.startToCloseTimeoutMs);
    return () => {
      isCanceled = true;
      clearTimeout(timer);
    };
  }

  /** Repeats the abort of the failed `attempt`, whose retry may start much later. */
  retryAbort(run: Run, attempt: WriterId): void {
    this.#startTask(run, () => this.#abortWithRetries(attempt));
  }

  /** Commits or aborts a prepared attempt, once the state of `run` decides it. */
  settleAttempt(run: Run, activity: Info, attempt: WriterId, stamp: ResultStamp): void {
    const returnedAtMs = Date.now();
    this.#startTask(run, async () => {
      for (const timeoutMs of STAMP_TIMEOUTS_MS) {
        const isStamped = await this.#poller.waitForStamp(run, attempt.writer, returnedAtMs, timeoutMs);
        const outcome = isStamped ? "completed" : await getOutcome(this.#history, run, attempt);
        if (outcome !== "running" || this.#shutdown.signal.aborted) {
          return this.#admin.deliverOutcome(attempt, outcome);
        }
        if (await this.#revokeUnsentResult(run, activity, stamp)) {
          return this.#admin.deliverOutcome(attempt, "failed");
        }
      }
    });
  }

  /** Waits until Temporal has accepted the closing command of `run`, then closes its chain's stream. */
  closeStream(run: Run): void {
    this.#startTask(run, async () => {
      for (
        let pollCount = 0;
        pollCount < MAX_RUN_STATUS_POLLS && !this.#shutdown.signal.aborted;
        pollCount++
      ) {
        await waitForBackoff(pollCount);
        if (!(await this.#history.describeRun(run)).isRunning) {
          return this.#streams.closeIfChainEnded(run);
        }
      }
    });
  }

  /** Gives the outcomes of the worker's last tasks time to arrive, then stops polling. */
  async drainTasks(): Promise<void> {
    await new Promise<void>((resolve) => {
      const timer = setTimeout(resolve, SHUTDOWN_TIMEOUT_MS);
      void Promise.all(this.#tasks).then(() => resolve(clearTimeout(timer)));
    });
    this.#shutdown.abort();
  }

  /** Outlasts an outage, because the resolver decides no attempt of a pending activity. */
  async #abortWithRetries(attempt: WriterId): Promise<void> {
    for (let failureCount = 0; ; failureCount++) {
      try {
        return await this.#admin.deliverOutcome(attempt, "failed");
      } catch (error) {
        if (!(error instanceof EpochStreamError && error.isRetryable) || this.#shutdown.signal.aborted) {
          throw error;
        }
        await waitForBackoff(failureCount, this.#shutdown.signal);
      }
    }
  }

  /** Returns true only if Temporal can never record `stamp`, as for an unserializable or oversized result. */
  async #revokeUnsentResult(run: Run, activity: Info, stamp: ResultStamp): Promise<boolean> {
    return (
      (await this.#history.hasOtherPendingAttempt(run, activity)) &&
      (stamp.tryRevoke() || stamp.resultBytes! > (await this.#history.getMaxResultBytes(run.namespace)))
    );
  }

  #startTask(run: Run, deliver: () => Promise<void>): void {
    const task = deliver()
      .catch((error: unknown) =>
        hasCode(error, "OUTCOME_CONFLICT")
          ? this.#logger.error("An outcome in Temporal contradicts epochstream", { ...run, error })
          : this.#logger.warn("An epochstream outcome is left to the resolver", { ...run, error }),
      )
      .finally(() => this.#tasks.delete(task));
    this.#tasks.add(task);
  }
}
