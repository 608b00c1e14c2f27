package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.math.Quantiles;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;

/** Visibility latencies, grouped by the 5 s window in which each record was due. Thread-safe. */
final class VisibilitySamples {
  private static final long WINDOW_MS = 5000;

  private final ListMultimap<Instant, Long> latenciesMs =
      MultimapBuilder.treeKeys().arrayListValues().build();

  synchronized void addSample(long dueAtMs, long receivedAtMs) {
    latenciesMs.put(Instant.ofEpochMilli(dueAtMs - dueAtMs % WINDOW_MS), receivedAtMs - dueAtMs);
  }

  /** Fails if there is no sample, or if the p99 of all samples exceeds {@code limitMs}. */
  synchronized void checkP99(long limitMs) {
    assertThat(latenciesMs.values()).as("visibility samples").isNotEmpty();
    assertThat(computePercentile(latenciesMs.values(), 99))
        .as("visibility p99 in ms")
        .isLessThanOrEqualTo((double) limitMs);
  }

  synchronized String formatReport() {
    StringBuilder report = new StringBuilder();
    latenciesMs.asMap().forEach((start, values) -> report.append(formatRow(start, values)));
    return latenciesMs.isEmpty() ? "" : report + formatRow("All windows", latenciesMs.values());
  }

  private static String formatRow(Object label, Collection<Long> values) {
    return "%s: %d samples, p50 %.0f ms, p99 %.0f ms, max %d ms%n"
        .formatted(
            label,
            values.size(),
            computePercentile(values, 50),
            computePercentile(values, 99),
            Collections.max(values));
  }

  private static double computePercentile(Collection<Long> values, int index) {
    return Quantiles.percentiles().index(index).compute(values);
  }
}
