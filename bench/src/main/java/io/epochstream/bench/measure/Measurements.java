package io.epochstream.bench.measure;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The mergeable samples of one or more partitions. Not thread-safe.
 *
 * @param total the latency samples to which limits apply, and all counts
 * @param windows all samples by window, also those in a grace period
 * @param limitedWindows commit visibility by window, outside grace periods
 * @param steadyVisibility commit visibility in steady time, by reader group
 */
public record Measurements(
    Samples total,
    List<Samples> windows,
    List<LatencyHistogram> limitedWindows,
    Map<String, LatencyHistogram> steadyVisibility) {
  public static Measurements createEmpty() {
    return new Measurements(
        Samples.createEmpty(), new ArrayList<>(), new ArrayList<>(), new HashMap<>());
  }

  public Samples getWindow(int index) {
    return getOrExtend(windows, index, Samples::createEmpty);
  }

  public LatencyHistogram getLimitedWindow(int index) {
    return getOrExtend(limitedWindows, index, LatencyHistogram::new);
  }

  public LatencyHistogram getSteadyVisibility(String readerGroup) {
    return steadyVisibility.computeIfAbsent(readerGroup, unused -> new LatencyHistogram());
  }

  public void addAll(Measurements other) {
    total.addAll(other.total);
    for (int i = 0; i < other.windows.size(); i++) {
      getWindow(i).addAll(other.windows.get(i));
    }
    for (int i = 0; i < other.limitedWindows.size(); i++) {
      getLimitedWindow(i).addAll(other.limitedWindows.get(i));
    }
    other.steadyVisibility.forEach((group, samples) -> getSteadyVisibility(group).addAll(samples));
  }

  private static <T> T getOrExtend(List<T> list, int index, Supplier<T> factory) {
    while (list.size() <= index) {
      list.add(factory.get());
    }
    return list.get(index);
  }
}
