package io.epochstream.runtime;

/** A cumulative histogram of durations, with fixed bounds. Not thread-safe. */
public final class LatencyBuckets {
  private static final double[] BOUNDS_SECONDS = {
    0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10
  };

  private final long[] bucketCounts = new long[BOUNDS_SECONDS.length];
  private long totalCount;
  private double totalSeconds;

  public void recordNanos(long durationNanos) {
    double seconds = durationNanos / 1e9;
    totalCount++;
    totalSeconds += seconds;
    for (int i = BOUNDS_SECONDS.length - 1; i >= 0 && seconds <= BOUNDS_SECONDS[i]; i--) {
      bucketCounts[i]++;
    }
  }

  public void appendPrometheusSamples(StringBuilder text, String name) {
    for (int i = 0; i < BOUNDS_SECONDS.length; i++) {
      text.append("%s_bucket{le=\"%s\"} %s\n".formatted(name, BOUNDS_SECONDS[i], bucketCounts[i]));
    }
    text.append(
        "%1$s_bucket{le=\"+Inf\"} %2$s\n%1$s_count %2$s\n%1$s_sum %3$s\n"
            .formatted(name, totalCount, totalSeconds));
  }
}
