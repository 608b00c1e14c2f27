import { createUnavailableError } from "../error.js";

const MAX_OUTAGE_WAITS = 16;
const CHECK_INTERVAL_MS = 250;
const OUTAGE_THRESHOLD_MS = 5_000;

/**
 * Bounds the activity slots that wait for an unavailable cluster or shard, so that a worker still runs its
 * other activities. An outage starts when a request has been pending for longer than a failover takes. A
 * request that is answered within `CHECK_INTERVAL_MS` is never affected.
 */
export class WaitLimiter {
  #permitCount = MAX_OUTAGE_WAITS;
  #outageEndMs = -Infinity;

  /** Rejects with `UNAVAILABLE` if `MAX_OUTAGE_WAITS` other calls wait during an outage. */
  async awaitResult<Result>(request: Promise<Result>): Promise<Result> {
    const startMs = performance.now();
    let hasPermit = false;
    let timer: ReturnType<typeof setInterval> | undefined;
    const refusal = new Promise<never>((_, reject) => {
      timer = setInterval(() => {
        const nowMs = performance.now();
        if (nowMs - startMs > OUTAGE_THRESHOLD_MS) {
          // Lasts until the successors of timed-out requests have reached the threshold.
          this.#outageEndMs = nowMs + 2 * OUTAGE_THRESHOLD_MS;
        }
        if (hasPermit || nowMs >= this.#outageEndMs) {
          return;
        }
        if (this.#permitCount > 0) {
          this.#permitCount--;
          hasPermit = true;
        } else {
          reject(
            createUnavailableError(`no node has answered, and ${MAX_OUTAGE_WAITS} other calls already wait`),
          );
        }
      }, CHECK_INTERVAL_MS);
    });
    try {
      return await Promise.race([request, refusal]);
    } finally {
      clearInterval(timer);
      this.#permitCount += Number(hasPermit);
    }
  }
}
