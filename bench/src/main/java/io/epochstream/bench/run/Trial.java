package io.epochstream.bench.run;

import io.epochstream.bench.report.Report;
import io.epochstream.bench.report.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The summary of one run in a series of rates.
 *
 * @param durationSeconds the measured period, or the part of it before an early abort
 * @param limitedBy why the rate was not sustained; empty if it was
 */
public record Trial(
    double offeredAppendsPerSecond,
    double appendsPerSecond,
    double durationSeconds,
    @Nullable Double commitVisibilityP99Ms,
    @Nullable Double worstWindowP99Ms,
    @Nullable Double serverCoresUsed,
    List<String> limitedBy) {
  static final String VIOLATIONS = "violations";
  static final String FAILURES = "failures";
  static final String GENERATOR_LAG = "generator lag";
  static final String NO_FREE_SLOTS = "no free slots in the workload";

  /** Beyond this share of postponed steps, the workload's slots limit the rate, not the servers. */
  private static final double MAX_POSTPONED_SHARE = 0.5;

  static Trial of(Report report) {
    List<String> factors = new ArrayList<>(report.getMissedLimits());
    if (report.violationCount() > 0) {
      factors.add(VIOLATIONS);
    }
    if (!report.failures().isEmpty()) {
      factors.add(FAILURES);
    }
    if (!report.valid()) {
      factors.add(GENERATOR_LAG);
    }
    Map<String, Long> counts = report.measuredCounts();
    if (counts.getOrDefault("postponedSteps", 0L)
        > MAX_POSTPONED_SHARE * counts.getOrDefault("scheduledSteps", 0L)) {
      factors.add(NO_FREE_SLOTS);
    }
    return new Trial(
        report.offeredAppendsPerSecond(),
        report.appendsPerSecond(),
        report.durationSeconds(),
        report.commitVisibilityP99Ms(),
        report.worstWindowP99Ms(),
        report.serverCoresUsed(),
        factors);
  }

  public boolean isSustained() {
    return limitedBy.isEmpty();
  }

  /** Returns whether the load fell short, so that the trial says nothing about the servers. */
  public boolean isLimitedByLoad() {
    return limitedBy.contains(GENERATOR_LAG) || limitedBy.contains(NO_FREE_SLOTS);
  }

  String formatLine() {
    return String.format(
        Locale.ROOT,
        "offered %.0f appends/s for %.0f s, acknowledged %.0f on %s cores, worst p99 %s ms: %s",
        offeredAppendsPerSecond,
        durationSeconds,
        appendsPerSecond,
        Summary.formatNumber(serverCoresUsed),
        Summary.formatNumber(worstWindowP99Ms),
        isSustained() ? "sustained" : "limited by " + String.join(", ", limitedBy));
  }
}
