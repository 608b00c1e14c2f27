package io.epochstream.bench.run;

import io.epochstream.bench.report.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the highest {@code appends_per_s} at which a workload passes: doubles or halves the rate
 * until one run passes and one does not, then bisects. A violation ends the search.
 */
public final class MaxRateSearch {
  private static final double PRECISION = 1.05;
  private static final double MIN_RATE_FACTOR = 1.0 / 16;
  private static final int MAX_TRIAL_COUNT = 20;

  /** Beyond this share of postponed steps, the workload's slots limit the rate, not the servers. */
  private static final double MAX_POSTPONED_SHARE = 0.5;

  private MaxRateSearch() {}

  /** Runs the workload with its rates multiplied by {@code rateFactor}. */
  @FunctionalInterface
  public interface TrialRunner {
    Report runTrial(int trialNumber, double rateFactor) throws IOException, InterruptedException;
  }

  /** One run of the search. It counts as sustained if {@code limitedBy} is empty. */
  public record Trial(
      double offeredAppendsPerSecond,
      double appendsPerSecond,
      @Nullable Double worstWindowP99Ms,
      @Nullable Double serverCoresUsed,
      List<String> limitedBy) {}

  /**
   * The run with a violation, or else the fastest sustained run, or else the last run; and all
   * trials.
   */
  public record Result(Report report, List<Trial> trials) {}

  public static Result findMaxRate(TrialRunner runner) throws IOException, InterruptedException {
    List<Trial> trials = new ArrayList<>();
    Report best = null;
    double passingFactor = 0;
    double failingFactor = Double.POSITIVE_INFINITY;
    double factor = 1;
    while (true) {
      Report report = runner.runTrial(trials.size() + 1, factor);
      List<String> limitedBy = findLimitingFactors(report);
      trials.add(
          new Trial(
              report.offeredAppendsPerSecond(),
              report.appendsPerSecond(),
              report.worstWindowP99Ms(),
              report.serverCoresUsed(),
              limitedBy));
      if (report.violationCount() > 0) {
        return new Result(report, trials);
      }
      if (limitedBy.isEmpty()) {
        best = report;
        passingFactor = factor;
      } else {
        failingFactor = factor;
      }
      if (failingFactor / passingFactor <= PRECISION
          || failingFactor <= MIN_RATE_FACTOR
          || trials.size() == MAX_TRIAL_COUNT) {
        return new Result(best == null ? report : best, trials);
      }
      factor =
          best == null
              ? factor / 2
              : Math.min(2 * passingFactor, Math.sqrt(passingFactor * failingFactor));
    }
  }

  private static List<String> findLimitingFactors(Report report) {
    List<String> factors = new ArrayList<>(report.getMissedLimits());
    factors.addAll(report.failures());
    if (report.violationCount() > 0) {
      factors.add("violations");
    }
    if (!report.valid()) {
      factors.add("generator lag");
    }
    Map<String, Long> counts = report.measuredCounts();
    if (counts.getOrDefault("postponedSteps", 0L)
        > MAX_POSTPONED_SHARE * counts.getOrDefault("scheduledSteps", 0L)) {
      factors.add("no free slots in the workload");
    }
    return factors;
  }
}
