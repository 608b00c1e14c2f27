/**
 * When a reader asks for keep-alives, and when it leaves a silent node. The `active` values apply directly
 * after a provisional event, where the next record usually makes the keep-alive unnecessary.
 */
export interface ReaderTimeouts {
  keepAliveMs: number;
  idleTimeoutMs: number;
  activeKeepAliveMs: number;
  activeTimeoutMs: number;
}

/**
 * The fewest keep-alives with which a reader catches up within 3 s of a failure. The load generator's
 * `ReaderTimeouts` has the same values. See journal/reader-failover.md.
 */
const DEFAULT_TIMEOUTS = {
  keepAliveMs: 2_200,
  idleTimeoutMs: 2_750,
  activeKeepAliveMs: 600,
};

/** All active readers of a failed node fall silent together. A random timeout spreads their reconnects. */
const MIN_ACTIVE_TIMEOUT_MS = 1_200;
const ACTIVE_TIMEOUT_JITTER_MS = 1_000;

/**
 * A request also goes to the next node after this time without a response, by the retry level.
 * After a failure the other nodes are probably busy, and hedges would add to their load.
 */
export const HEDGE_DELAYS_MS: readonly number[] = [300, 1_000];

/** The wait for a response doubles up to this, which a slow network or an overloaded node may need. */
const MAX_RESPONSE_TIMEOUT_MS = 16_000;
const MAX_URLS_PER_ROUND = 8;
const KEEP_ALIVES_PER_TIMEOUT = 1.5;
const MAX_KEEP_ALIVE_MS = 300_000;
const MIN_IDLE_TIMEOUT_MS = 300;
const MAX_IDLE_TIMEOUT_MS = 900_000;

/** An explicit `idleTimeoutMs` applies after every event. */
export function createTimeouts(idleTimeoutMs: number | undefined): ReaderTimeouts {
  if (idleTimeoutMs === undefined) {
    const activeTimeoutMs = MIN_ACTIVE_TIMEOUT_MS + Math.floor(Math.random() * ACTIVE_TIMEOUT_JITTER_MS);
    return { ...DEFAULT_TIMEOUTS, activeTimeoutMs };
  }
  if (!(idleTimeoutMs >= MIN_IDLE_TIMEOUT_MS && idleTimeoutMs <= MAX_IDLE_TIMEOUT_MS)) {
    throw new RangeError(
      `idleTimeoutMs is ${idleTimeoutMs}, but must be from ${MIN_IDLE_TIMEOUT_MS} to ${MAX_IDLE_TIMEOUT_MS}`,
    );
  }
  const keepAliveMs = Math.min(MAX_KEEP_ALIVE_MS, Math.floor(idleTimeoutMs / KEEP_ALIVES_PER_TIMEOUT));
  return { keepAliveMs, idleTimeoutMs, activeKeepAliveMs: keepAliveMs, activeTimeoutMs: idleTimeoutMs };
}

/**
 * Returns the level from which a retry's backoff, timeout and hedge follow. It stays 1 until each of the other nodes
 * has failed once, so that a reader passes full nodes quickly, and then grows with each failure in a row.
 */
export function getRetryLevel(failureCount: number, urlCount: number): number {
  const skippedCount = Math.max(0, Math.min(urlCount, MAX_URLS_PER_ROUND) - 2);
  return Math.max(Math.min(failureCount, 1), failureCount - skippedCount);
}

/** The first retry of the same URL is brief, because a proxy may route it to the same silent node. */
export function getResponseTimeoutMs(idleTimeoutMs: number, retryLevel: number, isSameUrl: boolean): number {
  const doublingCount = retryLevel === 0 ? 0 : retryLevel - (isSameUrl ? 3 : 1);
  return Math.min(idleTimeoutMs * 2 ** doublingCount, Math.max(idleTimeoutMs, MAX_RESPONSE_TIMEOUT_MS));
}
