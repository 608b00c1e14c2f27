import type { PreparedAttempt } from "./events.js";
import { waitForDelay } from "./node-pool.js";
import {
  type AttemptDescription,
  describeAttempt,
  isDecided,
  type ListingOptions,
  type Outcome,
  type StreamAdmin,
  type StreamDescription,
} from "./stream-admin.js";
import { awaitCallback } from "./timeout.js";

/** Reports a workflow engine's decisions. A call that throws decides nothing, and is repeated later. */
export interface OutcomeSource {
  /** Reads the history of the attempt's own run. A foreign reference is `unknown`. */
  getOutcome(attempt: PreparedAttempt): Outcome | Promise<Outcome>;
  /** Returns the end marker's reason once no further run can write to `stream`. */
  getEndReason?(stream: string, reference: string): string | undefined | Promise<string | undefined>;
}

export interface ResolverOptions {
  /** Limits the resolver to the streams whose names start with it. */
  prefix?: string;
  /** The engine is asked about an attempt once it has been idle this long. Default: 2,000. */
  idleThresholdMs?: number;
  /** The delay between two scans of the attempts. Default: 1,000. */
  pollIntervalMs?: number;
  /** The idle time after which a stream is swept, and the delay between two sweeps. Default: 60,000. */
  sweepIdleThresholdMs?: number;
  /** Gets each failure, after which the resolver continues. Default: `console.error`. */
  onError?: (error: unknown) => void;
  signal?: AbortSignal;
}

/** Each scan starts at most 200 queries per second, which bounds its load on the engine. */
const QUERY_INTERVAL_MS = 5;
const MAX_CONCURRENT_QUERIES = 16;
const MAX_CONCURRENT_SHARD_SCANS = 64;
/** A later answer is still delivered, but no longer counts as a concurrent query. */
const QUERY_TIMEOUT_MS = 10_000;

export async function runResolver(
  admin: StreamAdmin,
  source: OutcomeSource,
  options: ResolverOptions,
): Promise<void> {
  const {
    prefix,
    signal,
    idleThresholdMs = 2_000,
    pollIntervalMs = 1_000,
    sweepIdleThresholdMs = 60_000,
  } = options;
  const onError = options.onError ?? ((error) => console.error("epochstream resolver:", error));
  const reportError = (error: unknown) => signal?.aborted || onError(error);

  async function closeIfEnded(stream: StreamDescription | undefined): Promise<void> {
    if (stream !== undefined && !stream.closed) {
      const reason = await source.getEndReason?.(stream.stream, stream.reference);
      if (reason) {
        await admin.closeStream(stream, reason);
      }
    }
  }

  async function resolveAttempt(attempt: AttemptDescription): Promise<void> {
    const outcome = await source.getOutcome(attempt);
    if (isDecided(outcome)) {
      await admin.deliverOutcome(attempt, outcome);
      await closeIfEnded(await admin.describeStream(attempt.stream));
    } else if (outcome === "lost" && attempt.state === "prepared") {
      // The close comes first, so that no reader takes the stream for complete.
      const stream = await admin.describeStream(attempt.stream);
      await (stream && admin.closeStream(stream, "outcome-lost"));
      await admin.deliverOutcome(attempt, "failed");
    }
  }

  /**
   * Starts one query for each listed item. A scan skips the items whose query is still pending. It lists
   * a slow or unavailable shard in the background, so that this shard delays no other.
   */
  async function repeatScan<Item>(
    listItems: (onShardSkipped: ListingOptions<Item>["onShardSkipped"]) => AsyncIterable<Item>,
    describeItem: (item: Item) => string,
    handleItem: (item: Item) => Promise<void>,
    intervalMs: number,
  ): Promise<void> {
    const queries = new Map<string, Promise<unknown>>();
    const shardScans = new Map<string, Promise<unknown>>();
    /** Serializes the query starts of all listings, which share the scan's limits. */
    let lastQueryStart: Promise<unknown> = Promise.resolve();

    async function waitForCapacity(tasks: Map<string, Promise<unknown>>, maxCount: number): Promise<void> {
      if (tasks.size >= maxCount) {
        const createError = () => new Error("the resolver's signal has aborted");
        await awaitCallback(Promise.race(tasks.values()), Infinity, createError, signal);
      }
    }

    async function startQuery(item: Item): Promise<void> {
      const description = describeItem(item);
      if (signal?.aborted || queries.has(description)) {
        return;
      }
      const createError = () => new Error(`${description} was not resolved within ${QUERY_TIMEOUT_MS} ms`);
      const query = awaitCallback(handleItem(item), QUERY_TIMEOUT_MS, createError)
        .catch(reportError)
        .finally(() => queries.delete(description));
      queries.set(description, query);
      await waitForCapacity(queries, MAX_CONCURRENT_QUERIES);
      await waitForDelay(QUERY_INTERVAL_MS, signal);
    }

    async function scanItems(items: AsyncIterable<Item>): Promise<void> {
      try {
        for await (const item of items) {
          if (signal?.aborted) {
            break;
          }
          await (lastQueryStart = lastQueryStart.then(() => startQuery(item)).catch(reportError));
        }
      } catch (error) {
        reportError(error);
      }
    }

    async function startShardScan(shardKey: string, items: AsyncIterable<Item>): Promise<void> {
      signal?.throwIfAborted();
      if (!shardScans.has(shardKey)) {
        shardScans.set(
          shardKey,
          scanItems(items).finally(() => shardScans.delete(shardKey)),
        );
        await waitForCapacity(shardScans, MAX_CONCURRENT_SHARD_SCANS);
      }
    }

    while (!signal?.aborted) {
      await scanItems(listItems(startShardScan));
      await waitForDelay(intervalMs, signal);
    }
  }

  await Promise.all([
    repeatScan<AttemptDescription>(
      (onShardSkipped) => admin.listAttempts({ prefix, minIdleMs: idleThresholdMs, onShardSkipped, signal }),
      describeAttempt,
      resolveAttempt,
      pollIntervalMs,
    ),
    source.getEndReason &&
      repeatScan<StreamDescription>(
        (onShardSkipped) =>
          admin.listOpenStreams({ prefix, minIdleMs: sweepIdleThresholdMs, onShardSkipped, signal }),
        ({ stream }) => `stream ${JSON.stringify(stream)}`,
        closeIfEnded,
        sweepIdleThresholdMs,
      ),
  ]);
}
