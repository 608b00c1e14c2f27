package io.epochstream.bench.report;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.errorprone.annotations.FormatMethod;
import io.epochstream.bench.measure.LatencyHistogram;
import io.epochstream.bench.schedule.PartitionId;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Formats a {@link Report} for a terminal, with the verdict in the last line. */
public final class Summary {
  private static final int MAX_VIOLATION_LINES = 10;
  private static final int MAX_LISTED_ELECTIONS = 5;
  private static final MathContext PRECISION = new MathContext(4);

  private final List<String> lines = new ArrayList<>();

  private Summary() {}

  public static String formatReport(Report report) {
    Summary summary = new Summary();
    summary.addReport(report);
    return String.join("\n", summary.lines);
  }

  /** Returns {@code value} with four significant digits. */
  public static String formatNumber(@Nullable Double value) {
    if (value == null) {
      return "n/a";
    }
    return value >= LatencyHistogram.INFINITE_MS
        ? "infinite"
        : BigDecimal.valueOf(value).round(PRECISION).stripTrailingZeros().toPlainString();
  }

  public static String formatVerdict(Report report) {
    String verdict = report.passed() ? "PASSED" : report.hasFailed() ? "FAILED" : "INCOMPLETE";
    return report.valid() ? verdict : report.passed() ? "INVALID" : verdict + ", INVALID";
  }

  private void addReport(Report report) {
    report.violations().stream()
        .limit(MAX_VIOLATION_LINES)
        .forEach(violation -> addLine("violation: %s", violation));
    report.failures().forEach(failure -> addLine("failure: %s", failure));
    for (Report.LimitCheck check : report.limits()) {
      String state = check.value() == null ? "no samples" : check.held() ? "ok" : "MISSED";
      addLine(
          "%-10s %-38s %8s (limit %s)",
          state, check.name(), formatNumber(check.value()), formatNumber(check.limit()));
    }
    if (!report.unsupported().isEmpty()) {
      addLine("unsupported: %s", String.join(", ", report.unsupported()));
    }
    List<Integer> exemptStarts =
        report.windows().stream()
            .filter(Report.Window::lacksMajority)
            .map(Report.Window::startSeconds)
            .toList();
    if (!exemptStarts.isEmpty()) {
      addLine("a shard lacked a majority in the windows that start at %s s", exemptStarts);
    }
    addElections(report);
    RunSamples.Environment environment = report.environment();
    addLine(
        "generator: %s cores, scheduling lag p99 %s ms (valid up to %s)",
        formatNumber(report.generatorCoresUsed()),
        formatNumber(requireNonNull(report.latencies().get("generatorLag")).p99Ms()),
        formatNumber(ReportBuilder.MAX_GENERATOR_LAG_P99_MS));
    addLine(
        "%s: %.0f appends/s on %d servers, %s cores used (%s)",
        environment.target(),
        report.appendsPerSecond(),
        environment.serverCount(),
        formatNumber(report.serverCoresUsed()),
        environment.serverCoreLimit() == 0 ? "no limit" : "limit " + environment.serverCoreLimit());
    if (environment.steerReaders()) {
      addLine(
          "--steer-readers: %d of %d reader connects were redirected",
          report.measuredCounts().getOrDefault("readerRedirects", 0L),
          report.measuredCounts().getOrDefault("readerConnects", 0L));
    }
    if (environment.serverCoreLimit() == 0) {
      addLine(
          "whole machines: %s cores used on the servers' hosts, %s on the generator's",
          formatNumber(report.serverMachineCoresUsed()),
          formatNumber(report.generatorMachineCoresUsed()));
    }
    addLine(
        "CPU in us per append: servers %s, generator %s",
        formatCpuPerAppend(report.serverCoresUsed(), report),
        formatCpuPerAppend(report.generatorCoresUsed(), report));
    addLine(
        "disk bytes per payload byte: %s over all replicas",
        formatNumber(report.diskBytesPerPayloadByte()));
    addLine(
        "p99 in ms: commit visibility %s steady, %s in the worst window; provisional %s",
        formatNumber(report.commitVisibilityP99Ms()),
        formatNumber(report.worstWindowP99Ms()),
        formatNumber(report.provisionalP99Ms()));
    String part =
        report.part().equals(PartitionId.WHOLE.toString()) ? "" : "part " + report.part() + " of ";
    addLine(
        "%s: %s%s at scale %s for %s s, %d violations, %d limits missed",
        formatVerdict(report),
        part,
        report.workload(),
        formatNumber(report.scale()),
        formatNumber(report.durationSeconds()),
        report.violationCount(),
        report.getMissedLimits().size());
  }

  private void addElections(Report report) {
    if (report.elections().isEmpty()) {
      return;
    }
    addLine(
        "elections: %d, of which no event explains %d",
        report.elections().size(), report.unexplainedElectionCount());
    report.elections().stream()
        .filter(election -> !election.explained())
        .limit(MAX_LISTED_ELECTIONS)
        .forEach(
            election ->
                addLine(
                    "unexplained election at %.0f s: node %d leads shard %d in term %d",
                    election.atSeconds(),
                    election.leader().nodeId(),
                    election.leader().shardId(),
                    election.leader().term()));
  }

  private static String formatCpuPerAppend(@Nullable Double coresUsed, Report report) {
    return formatNumber(
        coresUsed == null || report.appendsPerSecond() == 0
            ? null
            : 1e6 * coresUsed / report.appendsPerSecond());
  }

  @FormatMethod
  private void addLine(String format, Object... arguments) {
    lines.add(
        CharMatcher.javaIsoControl()
            .replaceFrom(String.format(Locale.ROOT, format, arguments), '?'));
  }
}
