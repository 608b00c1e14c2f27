package io.epochstream.bench.run;

import io.epochstream.bench.generator.GeneratorStatus;
import io.epochstream.bench.measure.LatencyHistogram;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.report.Summary;
import java.util.Locale;
import java.util.function.Consumer;

/** Prints one line about a running load per window. */
final class ProgressPrinter {
  private final Timeline timeline;
  private final Consumer<String> output;
  private LatencyHistogram visibility = new LatencyHistogram();
  private LatencyHistogram lag = new LatencyHistogram();
  private long lastLineNanos;
  private long nextLineNanos;
  private long lastAppendCount;

  ProgressPrinter(Timeline timeline, Consumer<String> output) {
    this.timeline = timeline;
    this.output = output;
    lastLineNanos = timeline.getWarmupStartNanos();
    nextLineNanos = lastLineNanos + Timeline.secondsToNanos(Timeline.WINDOW_SECONDS);
  }

  void addStatus(GeneratorStatus status, long nowNanos) {
    visibility.addAll(status.recentVisibility());
    lag.addAll(status.recentLag());
    if (nowNanos < nextLineNanos) {
      return;
    }
    String phase =
        lastLineNanos < timeline.getStartNanos()
            ? "warm-up"
            : lastLineNanos < timeline.getEndNanos() ? "measure" : "verify";
    output.accept(
        String.format(
            Locale.ROOT,
            "%-7s %4.0f s: %.0f appends/s, %d readers, visibility p99 %s ms, lag p99 %s ms, %d violations",
            phase,
            (nowNanos - timeline.getStartNanos()) / 1e9,
            (status.acknowledgedAppendCount() - lastAppendCount) * 1e9 / (nowNanos - lastLineNanos),
            status.sessionCount(),
            Summary.formatNumber(visibility.getPercentileMs(99)),
            Summary.formatNumber(lag.getPercentileMs(99)),
            status.violationCount()));
    visibility = new LatencyHistogram();
    lag = new LatencyHistogram();
    lastAppendCount = status.acknowledgedAppendCount();
    lastLineNanos = nowNanos;
    nextLineNanos += Timeline.secondsToNanos(Timeline.WINDOW_SECONDS);
  }
}
