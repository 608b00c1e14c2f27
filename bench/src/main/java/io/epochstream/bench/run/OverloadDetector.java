package io.epochstream.bench.run;

import io.epochstream.bench.generator.GeneratorStatus;
import io.epochstream.bench.measure.LatencyHistogram;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.workload.Workload;
import java.util.List;

/**
 * Ends a trial early when its deliveries are far later than {@code window_p99_ms} allows. An
 * overloaded run would otherwise spend minutes on its backlog.
 */
final class OverloadDetector implements WorkloadRun.StatusListener {
  private static final double LIMIT_FACTOR = 2;

  private final Workload workload;
  private LatencyHistogram visibility = new LatencyHistogram();
  private long windowStartNanos;
  private long windowStartAppendCount;
  private boolean started;

  /** Unwinds the run, which stops its processes. */
  static final class OverloadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient Trial trial;

    OverloadException(Trial trial) {
      super(trial.formatLine());
      this.trial = trial;
    }
  }

  OverloadDetector(Workload workload) {
    this.workload = workload;
  }

  @Override
  public void onStatus(Timeline timeline, GeneratorStatus status, long nowNanos) {
    if (started && timeline.isSteady(nowNanos)) {
      visibility.addAll(status.recentVisibility());
      if (nowNanos - windowStartNanos < Timeline.secondsToNanos(Timeline.WINDOW_SECONDS)) {
        return;
      }
      checkWindow(timeline, status, nowNanos);
    }
    started = true;
    visibility = new LatencyHistogram();
    windowStartNanos = nowNanos;
    windowStartAppendCount = status.acknowledgedAppendCount();
  }

  /** A run with a violation continues, so that its report can list the violation. */
  private void checkWindow(Timeline timeline, GeneratorStatus status, long nowNanos) {
    double limitMs = workload.limits().windowP99Ms();
    Double p99Ms = visibility.getPercentileMs(99);
    if (limitMs > 0
        && p99Ms != null
        && p99Ms > LIMIT_FACTOR * limitMs
        && status.violationCount() == 0) {
      throw new OverloadException(
          new Trial(
              workload.getAppendsPerSecond(),
              (status.acknowledgedAppendCount() - windowStartAppendCount)
                  * 1e9
                  / (nowNanos - windowStartNanos),
              (nowNanos - timeline.getStartNanos()) / 1e9,
              p99Ms,
              p99Ms,
              null,
              List.of("window_p99_ms (aborted early)")));
    }
  }
}
