package io.epochstream.bench.run;

import io.epochstream.bench.measure.Latency;
import io.epochstream.bench.measure.LatencyHistogram;
import io.epochstream.bench.measure.Measurements;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.report.RunSamples.PhaseTime;
import io.epochstream.bench.workload.TimedEvent;
import io.epochstream.bench.workload.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Times the phases of one generator machine. The warm-up and the recovery from an event end with
 * their last late commit that arrived while the p99 of the preceding 5 s exceeded {@code
 * window_p99_ms}.
 */
final class PhaseTimer {
  private static final long WINDOW_NANOS = Timeline.secondsToNanos(Timeline.WINDOW_SECONDS);

  private final Workload workload;
  private final Timeline timeline;
  private final int partIndex;
  private final ArrayDeque<Deliveries> window = new ArrayDeque<>();
  private final NavigableSet<Long> missedLimitNanos = new TreeSet<>();

  private record Deliveries(long nanos, long count, long lateCount) {}

  PhaseTimer(Workload workload, Timeline timeline, int partIndex) {
    this.workload = workload;
    this.timeline = timeline;
    this.partIndex = partIndex;
  }

  /** Adds the commit visibility samples that have arrived since the previous call. */
  void addDeliveries(LatencyHistogram visibility, long nowNanos) {
    double limitMs = workload.limits().windowP99Ms();
    long lateCount = limitMs > 0 ? visibility.countSamplesAbove(limitMs) : 0;
    window.add(new Deliveries(nowNanos, visibility.getSampleCount(), lateCount));
    window.removeIf(deliveries -> nowNanos - deliveries.nanos() >= WINDOW_NANOS);
    if (lateCount > 0
        && 100 * window.stream().mapToLong(Deliveries::lateCount).sum()
            > window.stream().mapToLong(Deliveries::count).sum()) {
      missedLimitNanos.add(nowNanos);
    }
  }

  /** Returns the phases of a run whose read-back ended at {@code endNanos}. */
  List<PhaseTime> listPhases(long preloadNanos, Measurements measurements, long endNanos) {
    List<PhaseTime> phases = new ArrayList<>();
    phases.add(createPhase("preload", preloadNanos));
    phases.add(
        createPhase(
            "warm-up", getRecoveryNanos(timeline.getWarmupStartNanos(), timeline.getStartNanos())));
    for (TimedEvent event : workload.getMeasuredEvents()) {
      String name =
          String.format(Locale.ROOT, "%s at %.0f s", event.kind().getTomlName(), event.atSeconds());
      long startNanos = timeline.getEventNanos(event);
      phases.add(
          createPhase(name, getRecoveryNanos(startNanos, timeline.getRecoveryEndNanos(event))));
      if (event.kind().isOutage()) {
        Double failoverMs =
            measurements
                .getWindow(timeline.getWindowIndex(startNanos))
                .getHistogram(Latency.READER_FAILOVER)
                .getPercentileMs(100);
        phases.add(
            new PhaseTime(
                "reader failover after " + name,
                partIndex,
                failoverMs == null ? 0 : failoverMs / 1000));
      }
    }
    phases.add(createPhase("read-back", endNanos - timeline.getEndNanos()));
    return phases;
  }

  private long getRecoveryNanos(long startNanos, long endNanos) {
    Long lastNanos = missedLimitNanos.floor(endNanos);
    return lastNanos == null ? 0 : Math.max(0, lastNanos - startNanos);
  }

  private PhaseTime createPhase(String name, long durationNanos) {
    return new PhaseTime(name, partIndex, durationNanos / 1e9);
  }
}
