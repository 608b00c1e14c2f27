package io.epochstream.bench.report;

import com.google.common.math.Stats;
import io.epochstream.bench.backend.Deployment.ServerUsage;
import io.epochstream.bench.report.RunSamples.ResourceSample;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** One resource over the measured period. Each figure is null if there are too few readings. */
final class ResourceSeries {
  private final NavigableMap<Double, Double> valuesBySeconds = new TreeMap<>();

  private ResourceSeries() {}

  static ResourceSeries ofServers(
      List<ResourceSample> samples, ToDoubleFunction<ServerUsage> resource) {
    ResourceSeries series = new ResourceSeries();
    for (ResourceSample sample : samples) {
      if (sample.servers() != null) {
        series.valuesBySeconds.put(sample.atSeconds(), resource.applyAsDouble(sample.servers()));
      }
    }
    return series;
  }

  static ResourceSeries ofGenerator(
      List<ResourceSample> samples, ToDoubleFunction<ResourceSample> resource) {
    ResourceSeries series = new ResourceSeries();
    samples.forEach(
        sample -> series.valuesBySeconds.put(sample.atSeconds(), resource.applyAsDouble(sample)));
    return series;
  }

  /** Returns the increase per second, between the first readings at or after the two times. */
  @Nullable Double getRate(double fromSeconds, double toSeconds) {
    Map.Entry<Double, Double> first = valuesBySeconds.ceilingEntry(fromSeconds);
    Map.Entry<Double, Double> last = valuesBySeconds.ceilingEntry(toSeconds);
    return first == null || last == null || first.equals(last)
        ? null
        : (last.getValue() - first.getValue()) / (last.getKey() - first.getKey());
  }

  @Nullable Double getMean(double fromSeconds, double toSeconds) {
    Collection<Double> values = valuesBySeconds.subMap(fromSeconds, toSeconds).values();
    return values.isEmpty() ? null : Stats.meanOf(values);
  }

  /** Returns the mean of the last fifth of the period over the mean of its second fifth. */
  @Nullable Double getGrowth(double durationSeconds) {
    Double early = getMean(0.2 * durationSeconds, 0.4 * durationSeconds);
    Double late = getMean(0.8 * durationSeconds, durationSeconds);
    return early == null || late == null || early == 0 ? null : late / early;
  }
}
