import { type BackendResult, convertFailure, readBackendResult } from "../backend.js";
import { EpochStreamError } from "../error.js";
import { waitForBackoff } from "../node-pool.js";
import type { ReadOptions } from "../reader.js";

/** The errors of a failed `fetch`, and of `json()` on a proxy's error page. */
const TRANSIENT_ERROR_NAMES = ["TypeError", "TimeoutError", "SyntaxError"];
const RETRY_TIMEOUT_MS = 60_000;

/** Calls `sendRequest`, which is the transport's option `optionName`, and repeats it after a transient failure. */
export async function callBackend<Value>(
  optionName: string,
  sendRequest: () => BackendResult<Value | null>,
  { signal, onRetry }: Pick<ReadOptions, "signal" | "onRetry">,
): Promise<Value | null> {
  const deadlineMs = performance.now() + RETRY_TIMEOUT_MS;
  for (let failureCount = 0; ; failureCount++) {
    try {
      return await readBackendResult(sendRequest(), async (response) =>
        response.status === 204 ? null : ((await response.json()) as Value | null),
      );
    } catch (cause) {
      const isTransient =
        cause instanceof EpochStreamError
          ? cause.isRetryable
          : cause instanceof Error && TRANSIENT_ERROR_NAMES.includes(cause.name);
      if (!isTransient || (failureCount > 0 && performance.now() >= deadlineMs)) {
        throw cause;
      }
      onRetry?.(convertFailure(optionName, cause));
    }
    await waitForBackoff(failureCount, signal);
    signal?.throwIfAborted();
  }
}

/** Browsers have `crypto.randomUUID` only in secure contexts. */
export function createRandomId(): string {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}
