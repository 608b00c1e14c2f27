package io.epochstream.bench.backend;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The defaults of the TypeScript reader. {@code ReaderTimeoutsTest} compares them with its source.
 */
public final class ReaderTimeouts {
  public static final int KEEP_ALIVE_MS = 2_200;
  public static final int IDLE_TIMEOUT_MS = 2_750;

  /** This and {@link #drawActiveTimeoutMs} apply directly after a provisional event. */
  public static final int ACTIVE_KEEP_ALIVE_MS = 600;

  /** The last part of each timeout, in which a thread that was blocked reads its pending input. */
  public static final int READ_GRACE_MS = 50;

  /** By the retry level. At a higher level, a request is not hedged. */
  public static final List<Integer> HEDGE_DELAYS_MS = List.of(300, 1_000);

  static final int MIN_ACTIVE_TIMEOUT_MS = 1_200;
  static final int ACTIVE_TIMEOUT_JITTER_MS = 1_000;
  static final int MAX_RESPONSE_TIMEOUT_MS = 16_000;
  static final int MAX_URLS_PER_ROUND = 8;
  static final int MIN_BACKOFF_MS = 50;
  static final int MAX_BACKOFF_MS = 2_000;

  private ReaderTimeouts() {}

  public static int drawActiveTimeoutMs(RandomGenerator random) {
    return MIN_ACTIVE_TIMEOUT_MS + random.nextInt(ACTIVE_TIMEOUT_JITTER_MS);
  }

  /** Returns a level that stays 1 until each of the other servers has failed once. */
  public static int getRetryLevel(int failureCount, int urlCount) {
    int skippedCount = Math.max(0, Math.min(urlCount, MAX_URLS_PER_ROUND) - 2);
    return Math.max(Math.min(failureCount, 1), failureCount - skippedCount);
  }

  /** Returns the wait for a response's headers. */
  public static double getResponseTimeoutMs(int retryLevel, boolean isSameServer) {
    int doublingCount = retryLevel == 0 ? 0 : retryLevel - (isSameServer ? 3 : 1);
    return Math.min(IDLE_TIMEOUT_MS * Math.pow(2, doublingCount), MAX_RESPONSE_TIMEOUT_MS);
  }

  /** Returns the delay after the failure of a request of {@code retryLevel}. */
  public static double drawBackoffMs(int retryLevel, RandomGenerator random) {
    return Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * Math.pow(2, retryLevel))
        * random.nextDouble(0.5, 1);
  }
}
