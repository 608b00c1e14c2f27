package io.epochstream.bench.measure;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** Assigns the samples of one partition to windows and limits. Owned by the partition's loop. */
public final class Recorder {
  /** The latency of a delivery or acknowledgement that never arrived. */
  public static final long INFINITE_NANOS = Long.MAX_VALUE;

  /** The transfer time of one payload byte at 12.5 MB/s. */
  public static final long TRANSFER_NANOS_PER_BYTE = 80;

  private final Measurements measurements = Measurements.createEmpty();
  private LatencyHistogram recentVisibility = new LatencyHistogram();
  private LatencyHistogram recentLag = new LatencyHistogram();
  private @Nullable Timeline timeline;

  /** Starts the recording. Earlier samples, from the preload, are dropped. */
  public void setTimeline(Timeline timeline) {
    this.timeline = timeline;
  }

  /** Returns the commit visibility samples since the previous call. */
  public LatencyHistogram takeRecentVisibility() {
    LatencyHistogram samples = recentVisibility;
    recentVisibility = new LatencyHistogram();
    return samples;
  }

  /** Returns the scheduling lag samples since the previous call. */
  public LatencyHistogram takeRecentLag() {
    LatencyHistogram samples = recentLag;
    recentLag = new LatencyHistogram();
    return samples;
  }

  public Timeline getTimeline() {
    return requireNonNull(timeline, "the load has not started");
  }

  public Measurements getMeasurements() {
    return measurements;
  }

  /** Records a sample, unless {@code scheduledNanos} is outside the measured period. */
  public void recordLatency(Latency latency, long scheduledNanos, long latencyNanos) {
    if (timeline == null || !timeline.isMeasured(scheduledNanos)) {
      return;
    }
    getWindowAt(scheduledNanos).getHistogram(latency).recordNanos(latencyNanos);
    if (latency.isLimitedAt(timeline, scheduledNanos)) {
      measurements.total().getHistogram(latency).recordNanos(latencyNanos);
    }
  }

  public void recordLag(long scheduledNanos, long lagNanos) {
    recentLag.recordNanos(lagNanos);
    recordLatency(Latency.GENERATOR_LAG, scheduledNanos, lagNanos);
  }

  public void recordCommitVisibility(String readerGroup, long scheduledNanos, long latencyNanos) {
    recentVisibility.recordNanos(latencyNanos);
    recordLatency(Latency.COMMIT_VISIBILITY, scheduledNanos, latencyNanos);
    if (getTimeline().isLimited(scheduledNanos)) {
      measurements
          .getLimitedWindow(getTimeline().getWindowIndex(scheduledNanos))
          .recordNanos(latencyNanos);
    }
    if (getTimeline().isSteady(scheduledNanos)) {
      measurements.getSteadyVisibility(readerGroup).recordNanos(latencyNanos);
    }
  }

  /** Adds {@code amount}, unless {@code nanos} is outside the measured period. */
  public void addCount(Counter counter, long nanos, long amount) {
    if (timeline != null && timeline.isMeasured(nanos)) {
      measurements.total().addCount(counter, amount);
      getWindowAt(nanos).addCount(counter, amount);
    }
  }

  private Samples getWindowAt(long nanos) {
    return measurements.getWindow(getTimeline().getWindowIndex(nanos));
  }
}
