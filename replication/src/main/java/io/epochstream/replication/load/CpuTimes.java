package io.epochstream.replication.load;

/**
 * One reading of a node's cumulative scheduler statistics.
 *
 * @param cpuNanos the CPU time of the whole process
 * @param runQueueNanos how long the shard loop has been runnable without a CPU
 */
public record CpuTimes(long timeNanos, long cpuNanos, long runQueueNanos) {
  /** The reading of a node that has no statistics, and so is never starved. */
  public static final CpuTimes UNKNOWN = new CpuTimes(0, 0, 0);

  private static final double MIN_RUN_QUEUE_SHARE = 0.5;
  private static final double MAX_CPU_COUNT = 0.6;

  // Well before the limits above, so that equally loaded nodes never fall on both sides.
  private static final double MIN_CONTENDED_RUN_QUEUE_SHARE = 0.25;
  private static final double MAX_CONTENDED_CPU_COUNT = 0.8;

  /**
   * Returns whether the shard loop mostly waited for a CPU, and other processes were the cause. The
   * node's own load, compilation and garbage collection would have used CPU time.
   */
  public boolean isStarvedSince(CpuTimes start) {
    return isWaitingSince(start, MIN_RUN_QUEUE_SHARE, MAX_CPU_COUNT);
  }

  /** A weaker form of {@link #isStarvedSince}. */
  boolean isContendedSince(CpuTimes start) {
    return isWaitingSince(start, MIN_CONTENDED_RUN_QUEUE_SHARE, MAX_CONTENDED_CPU_COUNT);
  }

  private boolean isWaitingSince(CpuTimes start, double minRunQueueShare, double maxCpuCount) {
    long elapsedNanos = timeNanos - start.timeNanos;
    return runQueueNanos - start.runQueueNanos > minRunQueueShare * elapsedNanos
        && cpuNanos - start.cpuNanos < maxCpuCount * elapsedNanos;
  }
}
