package io.epochstream.shard.tier;

/**
 * What a leader offloads, and how.
 *
 * @param offloadAfterMs the age from which committed records leave the local disks
 * @param objectBytes the uncompressed size that ends an object, which can reach about twice that
 * @param uploadWindowMs the time from the start of an upload until its object is abandoned
 * @param erasureStepMs the time between two rewrites of the objects that have deleted records
 */
public record TierSettings(
    long offloadAfterMs, int objectBytes, long uploadWindowMs, long erasureStepMs) {
  private static final long MAX_SWEEP_INTERVAL_MS = 3_600_000;
  private static final int SWEEPS_PER_AGE = 4;

  /** Keeps the sweeps of one shard below 0.5% of a core. */
  private static final int SWEPT_ROWS_PER_MS = 1;

  /** Returns the uncompressed size that ends a block. */
  int getBlockBytes() {
    return objectBytes / 2;
  }

  /** Returns the size below which a stream in use waits for {@link #getSmallStreamDelayMs}. */
  int getSmallStreamBytes() {
    return objectBytes / 32;
  }

  long getSmallStreamDelayMs() {
    return 5 * uploadWindowMs;
  }

  /** Returns the time between two passes over a shard with {@code rowCount} stream rows. */
  public long getSweepIntervalMs(long rowCount) {
    return Math.min(
        Math.min(MAX_SWEEP_INTERVAL_MS, erasureStepMs / (2 * SWEEPS_PER_AGE)),
        Math.max(offloadAfterMs / SWEEPS_PER_AGE, rowCount / SWEPT_ROWS_PER_MS));
  }
}
