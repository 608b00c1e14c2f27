import { setTimeout } from "node:timers/promises";

const POLL_INTERVAL_MS = 200;

/** Resolves to the first truthy result of `check`. `condition` describes it for the error. */
export async function waitUntil(check, condition, timeoutMs = 120_000) {
  for (const deadlineMs = performance.now() + timeoutMs; performance.now() < deadlineMs;) {
    const result = await check();
    if (result) {
      return result;
    }
    await setTimeout(POLL_INTERVAL_MS);
  }
  throw new Error(`timed out after ${timeoutMs} ms until ${condition}`);
}
