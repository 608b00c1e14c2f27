package io.epochstream.bench.run;

import io.epochstream.bench.report.Report;
import io.epochstream.bench.report.Summary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Formats the series of one or more targets for a terminal. */
public final class Comparison {
  private Comparison() {}

  /** Returns the trials and the summary of each target, then the ratios if there are several. */
  public static List<String> formatResults(List<RateSeries.Result> results) {
    List<String> lines = new ArrayList<>();
    for (RateSeries.Result result : results) {
      result.trials().forEach(trial -> lines.add(result.target() + ": " + trial.formatLine()));
      if (result.report() == null) {
        lines.add("FAILED: " + result.target() + " sustained none of these rates");
      } else {
        Summary.formatReport(result.report()).lines().forEach(lines::add);
      }
    }
    if (results.size() > 1) {
      results.forEach(result -> lines.add(formatRatio(results.get(0), result)));
    }
    return lines;
  }

  private static String formatRatio(RateSeries.Result first, RateSeries.Result result) {
    Report report = getSustainedRun(result);
    if (report == null) {
      return formatUnsustainedRatio(first, result);
    }
    String line =
        "%s sustained %s%d appends/s on %s cores"
            .formatted(
                result.target(),
                isLowerBound(result, report) ? "at least " : "",
                Math.round(report.appendsPerSecond()),
                Summary.formatNumber(report.serverCoresUsed()));
    line += formatQuotient(first, result, "=", report.appendsPerSecond());
    return report.unsupported().isEmpty()
        ? line
        : line + "; unsupported: " + String.join(", ", report.unsupported());
  }

  /** Credits a target that missed a limit in every trial with its highest acknowledged rate. */
  private static String formatUnsustainedRatio(RateSeries.Result first, RateSeries.Result result) {
    return result.target()
        + " sustained no rate"
        + result.trials().stream()
            .filter(trial -> trial.appendsPerSecond() > 0)
            .max(Comparator.comparingDouble(Trial::appendsPerSecond))
            .map(
                trial ->
                    "; it acknowledged at most %d appends/s, at a worst p99 of %s ms%s"
                        .formatted(
                            Math.round(trial.appendsPerSecond()),
                            Summary.formatNumber(trial.worstWindowP99Ms()),
                            trial.isLimitedByLoad()
                                ? ""
                                : formatQuotient(first, result, ">", trial.appendsPerSecond())))
            .orElse("");
  }

  private static String formatQuotient(
      RateSeries.Result first, RateSeries.Result result, String relation, double appendsPerSecond) {
    Report firstReport = getSustainedRun(first);
    return firstReport == null || result.target().equals(first.target())
        ? ""
        : String.format(
            Locale.ROOT,
            "; %s / %s %s %.2f",
            first.target(),
            result.target(),
            relation,
            firstReport.appendsPerSecond() / appendsPerSecond);
  }

  private static @Nullable Report getSustainedRun(RateSeries.Result result) {
    return result.report() != null && Trial.of(result.report()).isSustained()
        ? result.report()
        : null;
  }

  /** Returns whether the next higher trial, if any, failed for a reason outside the servers. */
  private static boolean isLowerBound(RateSeries.Result result, Report sustained) {
    return result.trials().stream()
        .filter(
            trial ->
                !trial.isSustained()
                    && trial.offeredAppendsPerSecond() > sustained.offeredAppendsPerSecond())
        .min(Comparator.comparingDouble(Trial::offeredAppendsPerSecond))
        .map(Trial::isLimitedByLoad)
        .orElse(true);
  }
}
