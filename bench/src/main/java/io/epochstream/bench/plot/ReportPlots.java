package io.epochstream.bench.plot;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.plot.SvgChart.Point;
import io.epochstream.bench.report.Summary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.ToDoubleFunction;

/** Draws the JSON reports of {@code bench} as SVG. */
public final class ReportPlots {
  /** Higher latencies, such as infinite ones, are drawn at the top of the chart. */
  private static final double MAX_LATENCY_MS = 9999;

  private static final double MAX_LINEAR_RATE_RATIO = 50;

  private ReportPlots() {}

  /** Plots the worst window's p99 of every trial against its rate, with one line per target. */
  public static String plotLoad(List<JsonNode> reports) {
    Map<String, List<Point>> series = new LinkedHashMap<>();
    for (JsonNode report : reports) {
      List<Point> points =
          series.computeIfAbsent(report.path("target").asText(), target -> new ArrayList<>());
      for (JsonNode trial : report.path("trials")) {
        addPoint(
            points,
            trial.path("offeredAppendsPerSecond").asDouble(),
            trial.path("worstWindowP99Ms"),
            trial.path("limitedBy").isEmpty());
      }
      points.sort(Comparator.comparingDouble(Point::x));
    }
    DoubleSummaryStatistics rates = summarizePoints(series, Point::x);
    checkArgument(
        rates.getCount() > 0, "the reports have no trials; run bench with --rate or --find-max");
    String rateTitle = "Offered appends/s (hollow: not sustained)";
    JsonNode first =
        reports.stream()
            .filter(report -> report.has("workload"))
            .findFirst()
            .orElse(reports.get(0));
    SvgChart chart =
        createChart(
            first.path("workload").asText() + ": latency against load",
            rates.getMax() > MAX_LINEAR_RATE_RATIO * rates.getMin()
                ? Axis.createLogarithmic(rateTitle, rates.getMin(), rates.getMax())
                : Axis.createLinear(rateTitle, rates.getMax()),
            "Commit visibility p99 in the worst window, ms",
            series,
            first);
    series.forEach(chart::addSeries);
    return chart.toSvg();
  }

  /** Plots the latencies in each window of one run, and marks its events. */
  public static String plotTimeline(JsonNode report) {
    Map<String, List<Point>> series = new LinkedHashMap<>();
    series.put("commit visibility p99", readWindows(report, "commitVisibilityP99Ms"));
    series.put("provisional p99", readWindows(report, "provisionalP99Ms"));
    series.put("commit visibility p50", readWindows(report, "commitVisibilityP50Ms"));
    series.values().removeIf(List::isEmpty);
    checkArgument(!series.isEmpty(), "the report has no windows with latency samples");
    SvgChart chart =
        createChart(
            String.format(
                Locale.US,
                "%s at scale %s: %,.0f appends/s",
                report.path("workload").asText(),
                Summary.formatNumber(report.path("scale").asDouble()),
                report.path("appendsPerSecond").asDouble()),
            Axis.createLinear(
                "Seconds after the warm-up", report.path("durationSeconds").asDouble()),
            "Latency per " + Timeline.WINDOW_SECONDS + " s window, ms",
            series,
            report);
    for (JsonNode event : report.path("events")) {
      double atSeconds = event.path("atSeconds").asDouble();
      chart.addInterval(
          event.path("kind").asText(), atSeconds, atSeconds + event.path("forSeconds").asDouble());
    }
    series.forEach(chart::addSeries);
    return chart.toSvg();
  }

  private static List<Point> readWindows(JsonNode report, String field) {
    List<Point> points = new ArrayList<>();
    for (JsonNode window : report.path("windows")) {
      addPoint(
          points,
          window.path("startSeconds").asDouble() + Timeline.WINDOW_SECONDS / 2.0,
          window.path(field),
          true);
    }
    return points;
  }

  private static void addPoint(List<Point> points, double x, JsonNode latencyMs, boolean filled) {
    if (latencyMs.isNumber()) {
      points.add(new Point(x, Math.min(MAX_LATENCY_MS, latencyMs.asDouble()), filled));
    }
  }

  /** Creates a chart that has room for {@code series}, with the report's window limit. */
  private static SvgChart createChart(
      String title,
      Axis xAxis,
      String latencyTitle,
      Map<String, List<Point>> series,
      JsonNode report) {
    OptionalDouble limitMs =
        report
            .path("limits")
            .valueStream()
            .filter(limit -> limit.path("name").asText().equals("window_p99_ms"))
            .mapToDouble(limit -> limit.path("limit").asDouble())
            .findFirst();
    DoubleSummaryStatistics latencies = summarizePoints(series, Point::y);
    limitMs.ifPresent(latencies);
    SvgChart chart =
        new SvgChart(
            title,
            xAxis,
            Axis.createLogarithmic(latencyTitle, latencies.getMin(), latencies.getMax()));
    limitMs.ifPresent(limit -> chart.addLimit("limit", limit));
    return chart;
  }

  private static DoubleSummaryStatistics summarizePoints(
      Map<String, List<Point>> series, ToDoubleFunction<Point> coordinate) {
    return series.values().stream()
        .flatMap(List::stream)
        .mapToDouble(coordinate)
        .summaryStatistics();
  }
}
