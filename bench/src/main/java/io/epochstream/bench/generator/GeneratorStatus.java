package io.epochstream.bench.generator;

import io.epochstream.bench.measure.LatencyHistogram;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one or more partitions.
 *
 * @param recentVisibility commit visibility since the previous status
 * @param recentLag scheduling lag since the previous status
 * @param result null until all of the partitions have finished
 */
public record GeneratorStatus(
    long pendingPreloadRecordCount,
    long acknowledgedAppendCount,
    long sessionCount,
    long violationCount,
    LatencyHistogram recentVisibility,
    LatencyHistogram recentLag,
    @Nullable GeneratorResult result) {
  static GeneratorStatus mergeAll(List<GeneratorStatus> statuses) {
    LatencyHistogram visibility = new LatencyHistogram();
    statuses.forEach(status -> visibility.addAll(status.recentVisibility));
    LatencyHistogram lag = new LatencyHistogram();
    statuses.forEach(status -> lag.addAll(status.recentLag));
    List<GeneratorResult> results =
        statuses.stream().map(GeneratorStatus::result).filter(Objects::nonNull).toList();
    return new GeneratorStatus(
        statuses.stream().mapToLong(GeneratorStatus::pendingPreloadRecordCount).sum(),
        statuses.stream().mapToLong(GeneratorStatus::acknowledgedAppendCount).sum(),
        statuses.stream().mapToLong(GeneratorStatus::sessionCount).sum(),
        statuses.stream().mapToLong(GeneratorStatus::violationCount).sum(),
        visibility,
        lag,
        results.size() == statuses.size() ? GeneratorResult.mergeAll(results) : null);
  }
}
