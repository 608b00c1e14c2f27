import type { PreparedAttempt } from "./events.js";
import { waitForDelay } from "./node-pool.js";
import {
  type AttemptDescription,
  isDecided,
  type Outcome,
  type StreamAdmin,
  type StreamDescription,
} from "./stream-admin.js";

/** Reports a workflow engine's decisions. A call that throws decides nothing, and is repeated later. */
export interface OutcomeSource {
  /** Reads the history of the attempt's own run. A missing history or a foreign reference is `unknown`. */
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
    }
  }

  async function repeatScan<Item>(
    listItems: () => AsyncIterable<Item>,
    handleItem: (item: Item) => Promise<void>,
    intervalMs: number,
  ): Promise<void> {
    while (!signal?.aborted) {
      const queries = new Set<Promise<unknown>>();
      try {
        for await (const item of listItems()) {
          if (signal?.aborted) {
            break;
          }
          const query: Promise<unknown> = handleItem(item)
            .catch(onError)
            .finally(() => queries.delete(query));
          queries.add(query);
          if (queries.size >= MAX_CONCURRENT_QUERIES) {
            await Promise.race(queries);
          }
          await waitForDelay(QUERY_INTERVAL_MS, signal);
        }
      } catch (error) {
        onError(error);
      }
      await Promise.all(queries);
      await waitForDelay(intervalMs, signal);
    }
  }

  await Promise.all([
    repeatScan(
      () => admin.listAttempts({ prefix, minIdleMs: idleThresholdMs }),
      resolveAttempt,
      pollIntervalMs,
    ),
    source.getEndReason &&
      repeatScan(
        () => admin.listOpenStreams({ prefix, minIdleMs: sweepIdleThresholdMs }),
        closeIfEnded,
        sweepIdleThresholdMs,
      ),
  ]);
}
