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
  private static final int SWEEPS_PER_PERIOD = 4;

  /** Returns the uncompressed size that ends a block. */
  int getBlockBytes() {
    return objectBytes / 2;
  }

  /** Returns the time between two passes over a shard's names. */
  public long getSweepIntervalMs() {
    return Math.min(
        MAX_SWEEP_INTERVAL_MS, Math.min(offloadAfterMs, erasureStepMs / 2) / SWEEPS_PER_PERIOD);
  }
}
