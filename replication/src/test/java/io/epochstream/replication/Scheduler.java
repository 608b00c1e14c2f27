package io.epochstream.replication;

import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;

/** Virtual time, and the seeded random source of one simulation. */
final class Scheduler {
  static final long MILLISECOND = 1_000_000;

  private record Event(long timeNanos, long sequence, Runnable task) {}

  final Random random;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private long nowNanos;
  private long eventCount;

  Scheduler(long seed) {
    random = new Random(Hashing.murmur3_128().hashLong(seed).asLong());
  }

  long getNowNanos() {
    return nowNanos;
  }

  void scheduleAt(long timeNanos, Runnable task) {
    events.add(new Event(Math.max(timeNanos, nowNanos), eventCount++, task));
  }

  void runFor(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (!events.isEmpty() && events.peek().timeNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.timeNanos();
      event.task().run();
    }
    nowNanos = endNanos;
  }
}
