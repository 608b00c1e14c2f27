package io.epochstream.replication;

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

  /**
   * Returns whether the shard loop mostly waited for a CPU, and other processes were the cause. The
   * node's own load, compilation and garbage collection would have used CPU time.
   */
  boolean isStarvedSince(CpuTimes start) {
    long elapsedNanos = timeNanos - start.timeNanos;
    return runQueueNanos - start.runQueueNanos > MIN_RUN_QUEUE_SHARE * elapsedNanos
        && cpuNanos - start.cpuNanos < MAX_CPU_COUNT * elapsedNanos;
  }
}
