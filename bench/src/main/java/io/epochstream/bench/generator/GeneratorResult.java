package io.epochstream.bench.generator;

import io.epochstream.bench.measure.Measurements;
import io.epochstream.testkit.history.CheckResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The results of one or more partitions.
 *
 * @param violations descriptions of the first violations
 * @param unverifiedStreamCount the streams that could not be read back at the end
 * @param counts totals of the whole run, including the preload and the warm-up
 */
public record GeneratorResult(
    Measurements measurements,
    long violationCount,
    List<String> violations,
    long unverifiedStreamCount,
    Map<String, Long> counts) {
  public static GeneratorResult mergeAll(List<GeneratorResult> results) {
    Measurements measurements = Measurements.createEmpty();
    Map<String, Long> counts = new LinkedHashMap<>();
    for (GeneratorResult result : results) {
      measurements.addAll(result.measurements);
      result.counts.forEach((name, count) -> counts.merge(name, count, Long::sum));
    }
    return new GeneratorResult(
        measurements,
        results.stream().mapToLong(GeneratorResult::violationCount).sum(),
        results.stream()
            .flatMap(result -> result.violations.stream())
            .limit(CheckResult.MAX_LISTED_VIOLATIONS)
            .toList(),
        results.stream().mapToLong(GeneratorResult::unverifiedStreamCount).sum(),
        counts);
  }
}
