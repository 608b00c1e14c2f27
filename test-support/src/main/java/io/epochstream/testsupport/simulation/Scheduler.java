package io.epochstream.testsupport.simulation;

import com.google.common.math.LongMath;
import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** The virtual clock, the event queue and the random source of one simulation. */
public final class Scheduler {
  /** One millisecond, in the nanoseconds that all delays are given in. */
  public static final long MILLISECOND = 1_000_000;

  private static final long MAX_NEAR_DELAY_NANOS = 10_000_000;

  // Most events are near, and a queue of their own keeps them clear of the many pending timeouts.
  private final PriorityQueue<Event> nearEvents = new PriorityQueue<>();
  private final PriorityQueue<Event> farEvents = new PriorityQueue<>();

  private final SplittableRandom random;
  private long nowNanos;
  private long eventCount;
  private long traceHash;
  private String runningHost = "";

  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  public Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  public long getNowNanos() {
    return nowNanos;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  /** Returns a value between the bounds whose logarithm is uniform, so every magnitude occurs. */
  public long drawLogUniform(long minimum, long maximum) {
    return (long) (minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public void schedule(long delayNanos, Runnable action) {
    (delayNanos <= MAX_NEAR_DELAY_NANOS ? nearEvents : farEvents)
        .add(
            new Event(
                LongMath.saturatedAdd(nowNanos, Math.max(0, delayNanos)), eventCount++, action));
  }

  /** Runs events until {@code condition} holds. Returns false if {@code timeout} passes first. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      PriorityQueue<Event> events = selectEarlierQueue();
      if (events.isEmpty() || events.element().timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      Event event = events.remove();
      nowNanos = event.timeNanos;
      addToTraceHash(nowNanos);
      event.action.run();
      runningHost = "";
    }
    return true;
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Returns a hash of the time of every event and the bytes of every frame so far. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Returns the host whose task is running, or an empty string between tasks. */
  public String getRunningHost() {
    return runningHost;
  }

  private PriorityQueue<Event> selectEarlierQueue() {
    Event near = nearEvents.peek();
    Event far = farEvents.peek();
    return near == null || (far != null && far.compareTo(near) < 0) ? farEvents : nearEvents;
  }

  void setRunningHost(String host) {
    runningHost = host;
  }

  void addToTraceHash(long value) {
    traceHash = 31 * traceHash + value;
  }
}
