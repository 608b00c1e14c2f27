package io.epochstream.bench.measure;

import java.util.Arrays;
import java.util.EnumMap;

/**
 * The latencies and counts of one time range.
 *
 * @param counts indexed by the ordinal of {@link Counter}
 */
@SuppressWarnings("EnumOrdinal") // An array avoids boxing on each append.
public record Samples(EnumMap<Latency, LatencyHistogram> latencies, long[] counts) {
  /** Counters beyond the end of {@code counts} are 0. */
  public Samples {
    counts = Arrays.copyOf(counts, Counter.values().length);
  }

  static Samples createEmpty() {
    return new Samples(new EnumMap<>(Latency.class), new long[Counter.values().length]);
  }

  public LatencyHistogram getHistogram(Latency latency) {
    return latencies.computeIfAbsent(latency, unused -> new LatencyHistogram());
  }

  public long getCount(Counter counter) {
    return counts[counter.ordinal()];
  }

  public void addCount(Counter counter, long amount) {
    counts[counter.ordinal()] += amount;
  }

  void addAll(Samples other) {
    other.latencies.forEach((latency, histogram) -> getHistogram(latency).addAll(histogram));
    Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
  }
}
