package io.epochstream.testkit.history;

import com.google.common.collect.ImmutableMultiset;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Checks that at most 1% of deliveries exceed the visibility limit. */
final class VisibilityCheck {
  private long limitNanos;
  private long limitStartNanos;
  private long sampleCount;
  private long lateSampleCount;
  private long maxLatencyNanos;

  void setLimit(long timeNanos, long limitNanos) {
    this.limitStartNanos = timeNanos;
    this.limitNanos = limitNanos;
  }

  void addSample(long completionNanos, long deliveryNanos) {
    if (limitNanos == 0 || completionNanos < limitStartNanos) {
      return;
    }
    long latencyNanos = deliveryNanos - completionNanos;
    sampleCount++;
    maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
    if (latencyNanos > limitNanos) {
      lateSampleCount++;
    }
  }

  CheckResult getResult() {
    if (lateSampleCount * 100 <= sampleCount) {
      return new CheckResult(ImmutableMultiset.of(), List.of(), 0, 0, 0, 0, 0, sampleCount);
    }
    String detail =
        "%d of %d deliveries exceeded the limit, and the slowest took %d ms"
            .formatted(
                lateSampleCount, sampleCount, TimeUnit.NANOSECONDS.toMillis(maxLatencyNanos));
    Violation violation = new Violation(Promise.VISIBILITY, "all streams", detail);
    return new CheckResult(
        ImmutableMultiset.of(Promise.VISIBILITY), List.of(violation), 0, 0, 0, 0, 0, sampleCount);
  }
}
