package io.epochstream.runtime;

import com.google.common.primitives.Doubles;

/**
 * Turns a rate of events into the share of a {@link DelayBudget} delay that applies. The share is 0
 * up to a rate that one sequential caller can reach, so that such a caller is never delayed, and 1
 * from three times that rate. Owned by one loop.
 */
public final class LoadMeter {
  public static final long WINDOW_NANOS = 100_000_000;

  /** More than a caller issues who waits for each fsync. */
  private static final int DEFAULT_UNDELAYED_EVENTS_PER_SECOND = 1500;

  private static final int FULL_DELAY_FACTOR = 3;

  /** An append with more records than this would be large without any delay. */
  private static final int MAX_COUNTED_RECORDS = 10;

  private int undelayedEventsPerSecond = DEFAULT_UNDELAYED_EVENTS_PER_SECOND;
  private long windowStartNanos;
  private long eventCount;
  private long earlierEventCount;
  private double delayShare;

  public LoadMeter(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /**
   * Returns how many events an append counts as, so that merging records does not lower the load.
   */
  public static int computeAppendWeight(int recordCount) {
    return Math.max(1, Math.min(recordCount, MAX_COUNTED_RECORDS));
  }

  public void setUndelayedRate(int eventsPerSecond) {
    undelayedEventsPerSecond = Math.max(1, eventsPerSecond);
  }

  public void addEvents(long count) {
    eventCount += count;
  }

  public long getTotalEventCount() {
    return earlierEventCount + eventCount;
  }

  /** Returns a share from 0 to 1, by the rate in the latest complete window. */
  public double getDelayShare(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      double load = eventCount * 1e9 / elapsedNanos / undelayedEventsPerSecond;
      delayShare = Doubles.constrainToRange((load - 1) / (FULL_DELAY_FACTOR - 1), 0, 1);
      windowStartNanos = nowNanos;
      earlierEventCount += eventCount;
      eventCount = 0;
    }
    return delayShare;
  }
}
