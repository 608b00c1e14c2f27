import { hasCode } from "./error.js";
import { waitForDelay } from "./node-pool.js";

const MIN_RESEND_DELAY_MS = 10;
const MAX_RESEND_DELAY_MS = 500;

/**
 * Repeats `sendRequest` for `timeoutMs` while it is refused with `code`. Each such refusal wakes a resolver.
 * The delay is a quarter of the time so far, so it adds little to a short wait.
 */
export async function waitForResolver<Reply>(
  code: "NOT_SEEDED" | "IN_DOUBT",
  timeoutMs: number,
  sendRequest: () => Promise<Reply>,
): Promise<Reply> {
  const startMs = performance.now();
  for (;;) {
    try {
      return await sendRequest();
    } catch (error) {
      const elapsedMs = performance.now() - startMs;
      if (!hasCode(error, code) || elapsedMs >= timeoutMs) {
        throw error;
      }
      await waitForDelay(Math.min(Math.max(elapsedMs / 4, MIN_RESEND_DELAY_MS), MAX_RESEND_DELAY_MS));
    }
  }
}
