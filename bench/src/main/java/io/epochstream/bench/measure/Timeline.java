package io.epochstream.bench.measure;

import io.epochstream.bench.workload.TimedEvent;
import io.epochstream.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/**
 * Classifies times of one run, given as {@link System#nanoTime} values.
 *
 * <p>A run is the warm-up, the measured period and a drain without new steps. An operation belongs
 * to the period in which it was <em>scheduled</em>. Instances are immutable.
 */
public final class Timeline {
  public static final int WINDOW_SECONDS = 5;

  /** Commits later than this after the measured period do not count as goodput. */
  public static final int DRAIN_SECONDS = 15;

  /** The time after an event that is not yet steady. */
  public static final int RECOVERY_SECONDS = 30;

  private final long warmupStartNanos;
  private final long startNanos;
  private final long endNanos;
  private final List<Interval> unsteadyIntervals = new ArrayList<>();
  private final List<Interval> graceIntervals = new ArrayList<>();

  private record Interval(long startNanos, long endNanos) {}

  public Timeline(Workload workload, long warmupStartNanos) {
    this.warmupStartNanos = warmupStartNanos;
    startNanos = warmupStartNanos + secondsToNanos(workload.warmupSeconds());
    endNanos = startNanos + secondsToNanos(workload.durationSeconds());
    for (TimedEvent event : workload.events()) {
      long atNanos = getEventNanos(event);
      unsteadyIntervals.add(new Interval(atNanos, getRecoveryEndNanos(event)));
      graceIntervals.add(new Interval(atNanos, atNanos + secondsToNanos(event.graceSeconds())));
    }
  }

  public static long secondsToNanos(double seconds) {
    return (long) (seconds * 1e9);
  }

  public static long millisToNanos(double millis) {
    return (long) (millis * 1e6);
  }

  public long getWarmupStartNanos() {
    return warmupStartNanos;
  }

  /** Returns the start of the measured period. */
  public long getStartNanos() {
    return startNanos;
  }

  /** Returns the end of the measured period. */
  public long getEndNanos() {
    return endNanos;
  }

  public long getDrainEndNanos() {
    return endNanos + secondsToNanos(DRAIN_SECONDS);
  }

  public long getEventNanos(TimedEvent event) {
    return startNanos + secondsToNanos(event.atSeconds());
  }

  /** Returns the time from which {@code event} no longer prevents steady time. */
  public long getRecoveryEndNanos(TimedEvent event) {
    return getEventNanos(event)
        + secondsToNanos(Math.max(event.forSeconds(), event.graceSeconds()) + RECOVERY_SECONDS);
  }

  public boolean isMeasured(long nanos) {
    return nanos >= startNanos && nanos < endNanos;
  }

  /** Returns whether limits apply at {@code nanos}: it is measured, and in no event's grace. */
  public boolean isLimited(long nanos) {
    return isMeasured(nanos) && !containsTime(graceIntervals, nanos);
  }

  /** Returns whether {@code nanos} is measured, and outside each event and its recovery. */
  public boolean isSteady(long nanos) {
    return isMeasured(nanos) && !containsTime(unsteadyIntervals, nanos);
  }

  /** Returns the index of the window that contains the measured time {@code nanos}. */
  public int getWindowIndex(long nanos) {
    return (int) ((nanos - startNanos) / secondsToNanos(WINDOW_SECONDS));
  }

  private static boolean containsTime(List<Interval> intervals, long nanos) {
    for (int i = 0; i < intervals.size(); i++) {
      if (nanos >= intervals.get(i).startNanos() && nanos < intervals.get(i).endNanos()) {
        return true;
      }
    }
    return false;
  }
}
