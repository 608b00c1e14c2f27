import type { Info } from "@temporalio/activity";
import type { Payload } from "@temporalio/common";
import type { AttemptOptions, AttemptWriter } from "../attempt-writer.js";
import type { EpochStreamClient } from "../client.js";
import { hasCode } from "../error.js";
import { waitForBackoff, waitForDelay } from "../node-pool.js";
import { DEFAULT_PRODUCER, type StreamDescription } from "../stream-admin.js";
import { decodeHeader, type TaskPosition } from "./header.js";
import { type HistoryReader, ignoreNotFound, isTransientFailure } from "./history-reader.js";
import { ACTIVITY_PRODUCER_PREFIX, ATTEMPTS_PER_MILLISECOND, getListedOutcome } from "./outcome-reader.js";
import { PendingActivityReader } from "./pending-activity-reader.js";
import { parseReference, type Run } from "./reference.js";
import { findOwnerId, OWNER_SEPARATOR, SELF_OWNER } from "./stamp.js";
import { StreamLocator } from "./stream-locator.js";

/** All workers of a workflow, its readers and the resolver must use the same values. */
export interface NamingOptions {
  /** Precedes the workflow id in each stream name. Set it if several namespaces share a cluster. */
  streamPrefix?: string;
  /**
   * Gives each child workflow its own stream. It is off by default, so that one reader sees all output.
   * Turn it on to read children separately. See journal/temporal-adapter.md.
   */
  separateChildStreams?: boolean;
}

const MAX_CLAIM_RETRIES = 20;
const CLAIM_RETRY_INTERVAL_MS = 500;
/** The cluster cannot extend a timeout, so the worker applies that of an activity. */
const ACTIVITY_ATTEMPT_TIMEOUT_MS = 3650 * 86_400_000;

/** Maps Temporal runs to streams, producers and epochs. */
export class WorkflowStreams {
  readonly #locator: StreamLocator;
  readonly #client: EpochStreamClient;
  readonly #history: HistoryReader;
  readonly #pendingActivities: PendingActivityReader;
  readonly #separateChildStreams: boolean;

  constructor(client: EpochStreamClient, history: HistoryReader, options: NamingOptions) {
    this.#locator = new StreamLocator(client, history, options.streamPrefix ?? "");
    this.#client = client;
    this.#history = history;
    this.#pendingActivities = new PendingActivityReader(history);
    this.#separateChildStreams = options.separateChildStreams ?? false;
  }

  /**
   * Only Temporal can tell which stream `run` writes to, so this retries transient failures of Temporal until
   * the start-to-close timeout of `activity` has passed or `signal` aborts.
   */
  async openAttempt(
    run: Run,
    activity: Info,
    header: Payload | undefined,
    signal?: AbortSignal,
  ): Promise<AttemptWriter> {
    const deadlineMs = performance.now() + activity.startToCloseTimeoutMs;
    for (let failureCount = 0; ; failureCount++) {
      try {
        // Without `await`, a rejection of the `open` itself is not retried.
        return this.#client.openAttempt(await this.#createAttemptOptions(run, activity, header));
      } catch (error) {
        if (!isTransientFailure(error) || performance.now() >= deadlineMs || signal?.aborted) {
          throw error;
        }
        await waitForBackoff(failureCount, signal);
      }
    }
  }

  /**
   * An activity that was scheduled without the plugin has no `header`. It writes as a producer of its
   * own, which the other tasks of its run do not fence.
   */
  async #createAttemptOptions(
    run: Run,
    activity: Info,
    header: Payload | undefined,
  ): Promise<AttemptOptions> {
    const { runNumber, firstRunId, root } = await this.#history.getRunInfo(run);
    const owner = await this.#getOwner(run);
    const { task, concurrentTasks, abandonedRange }: TaskPosition = header
      ? decodeHeader(header)
      : { task: await this.#history.getScheduledEventId(run, activity.activityId), concurrentTasks: [] };
    const chainProducer = owner === run ? DEFAULT_PRODUCER : `child/${firstRunId}`;
    // The SDK hides the attempt's start time. An earlier time can only fence more.
    const startedAtMs = activity.currentAttemptScheduledTimestampMs;
    // An activity reset restarts the attempt counter, so the counter only breaks ties.
    const attemptNumber =
      startedAtMs * ATTEMPTS_PER_MILLISECOND + (activity.attempt % ATTEMPTS_PER_MILLISECOND);
    return {
      stream: await this.#locator.locateStream(owner, startedAtMs),
      producer: header ? chainProducer : `${ACTIVITY_PRODUCER_PREFIX}${run.runId}/${task}`,
      writerSuffix: root ? OWNER_SEPARATOR + (owner === run ? SELF_OWNER : owner.runId) : "",
      epoch: [runNumber, task, attemptNumber],
      concurrentTasks: await this.#pendingActivities.removeClosedActivities(
        run,
        concurrentTasks,
        abandonedRange,
      ),
      startedAtMs,
      timeoutMs: ACTIVITY_ATTEMPT_TIMEOUT_MS,
      reference: await this.#history.getReference(run),
      getOutcome: (attempt) => getListedOutcome(this.#history, attempt),
    };
  }

  /** Returns the name of the stream that `execution` writes to, and creates that stream. */
  async getStreamName(execution: Run): Promise<string> {
    const { runId, isRunning } = await this.#history.describeRun(execution);
    const run = { ...execution, runId };
    const owner = await (isRunning ? this.#getOwner(run) : this.#getOwnerOfClosedRun(run));
    const name = await this.#locateStreamWithRetries(owner);
    await this.#locator.checkStreamNotReplacedByReset(owner);
    // The workflow may have ended before its stream existed.
    await this.closeIfChainEnded(owner);
    return name;
  }

  /** Closes the stream that `run` owns, if the latest run of its chain has ended. */
  async closeIfChainEnded(run: Run): Promise<void> {
    const stream = await this.#locator.findStream(run);
    if (stream === undefined || stream.closed) {
      return;
    }
    // Temporal starts a retry or a cron run in the transaction that closes its predecessor.
    const { runId, firstRunId, endReason } = await this.#history.describeRun({ ...run, runId: "" });
    if (
      endReason !== undefined &&
      firstRunId === (await this.#history.getRunInfo(run)).firstRunId &&
      (await this.#locator.prepareClose(stream, { ...run, runId }))
    ) {
      await this.#client.admin.closeStream(stream, endReason);
    }
  }

  /** Retries, because a name stays fenced for the clock skew margin after its deletion. */
  async #locateStreamWithRetries(owner: Run): Promise<string> {
    for (let retryCount = 0; ; retryCount++) {
      try {
        return await this.#locator.locateStreamForReader(owner, Date.now());
      } catch (error) {
        if (
          !hasCode(error, "FENCED") ||
          retryCount === MAX_CLAIM_RETRIES ||
          (await this.#hasChainEnded(owner))
        ) {
          throw error;
        }
        await waitForDelay(CLAIM_RETRY_INTERVAL_MS);
      }
    }
  }

  /** Prefers the owner in a stamp, because no later delete, end or reset changes it. */
  async #getOwnerOfClosedRun(run: Run): Promise<Run> {
    const { root } = await this.#history.getRunInfo(run);
    if (this.#separateChildStreams || !root) {
      return run;
    }
    const stamp = await this.#history.findLastWriter(run).catch(ignoreNotFound);
    if (stamp === undefined) {
      const owner = await this.#getOwner(run);
      return owner.runId === root.runId
        ? ((await this.#history.findOwnerInRelatedRuns(root, run).catch(ignoreNotFound)) ?? root)
        : owner;
    }
    const ownerRunId = findOwnerId(stamp.writer);
    if (ownerRunId === SELF_OWNER) {
      return run;
    }
    // A reset run continues a stream that its base run claimed after the reset point.
    const ownStream =
      ownerRunId === undefined || stamp.precedesReset ? await this.#locator.findStream(run) : undefined;
    if (
      ownStream !== undefined &&
      (ownerRunId === undefined || !(await this.#locator.isStreamOfLaterReset(ownStream, run))) &&
      (await this.#usesOwnStream(run, ownStream))
    ) {
      return run;
    }
    const owner = { ...root, runId: ownerRunId ?? root.runId };
    return (await this.#history.findRunInfo(owner)) ? owner : run;
  }

  /** Returns the run whose stream `run` writes to. A child that outlives its root owns one. */
  async #getOwner(run: Run): Promise<Run> {
    const { root } = await this.#history.getRunInfo(run);
    if (this.#separateChildStreams || !root || !(await this.#history.findRunInfo(root))) {
      return run;
    }
    // This process may have cached the root's history before another one found it deleted.
    const rootRequest = this.#locator.findStream(root);
    // A child with its own stream does not depend on the shard of the root's stream.
    rootRequest.catch(() => {});
    const ownStream = await this.#locator.findStream(run);
    if (ownStream !== undefined && (await this.#usesOwnStream(run, ownStream))) {
      return run;
    }
    const rootStream = await rootRequest;
    const hasStreamEnded = await this.#hasRootEnded(root, rootStream);
    // If a reset precedes the close, the stream stays open until the reset run continues or closes it.
    const lastSharingRun = hasStreamEnded ? root : (parseReference(rootStream?.reference ?? "")?.run ?? root);
    // Temporal delivers the result of an inherited child to the reset run.
    const resetRun = await this.#history.findInheritingRun(root, run, lastSharingRun).catch(ignoreNotFound);
    if (!(hasStreamEnded || resetRun) || !(await this.#isRunOrSuccessorRunning(run))) {
      return root;
    }
    if (resetRun && !(await this.#hasRootEnded(resetRun, await this.#locator.findStream(resetRun)))) {
      return resetRun;
    }
    return hasStreamEnded ? run : root;
  }

  async #hasRootEnded(root: Run, rootStream: StreamDescription | undefined): Promise<boolean> {
    // An absent stream of an ended root may have been deleted, and a child must not recreate it.
    return rootStream
      ? rootStream.closed || (await this.#locator.isStreamOfLaterReset(rootStream, root))
      : await this.#locator.hasReachedEnd(root);
  }

  /** A reset after the end of `run` and its successors does not count as a successor. */
  async #isRunOrSuccessorRunning(run: Run): Promise<boolean> {
    return (await this.#history.describeRun(run)).isRunning || !(await this.#locator.hasReachedEnd(run));
  }

  /** Ignores the empty stream of an ended child, which a resolver creates for any reader. */
  async #usesOwnStream(child: Run, stream: StreamDescription): Promise<boolean> {
    if (stream.nextOffset > 0 || !(await this.#hasChainEnded(child))) {
      return true;
    }
    // The close withdraws the open attempts of a claim, and keeps prepared ones.
    await this.closeIfChainEnded(child);
    const closed = await this.#locator.findStream(child);
    return closed !== undefined && (closed.nextOffset > 0 || closed.undecidedAttemptCount > 0);
  }

  async #hasChainEnded(run: Run): Promise<boolean> {
    return (await this.#history.findCurrentRun(run).catch(ignoreNotFound)) === undefined;
  }
}
