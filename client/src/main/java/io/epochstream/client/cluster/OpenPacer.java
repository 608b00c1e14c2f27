package io.epochstream.client.cluster;

import java.util.ArrayDeque;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Queues new attempts in the client while their shard refuses opens as overloaded. Otherwise the
 * resends would grow with the backlog, until the leader did nothing but refuse them.
 *
 * <p>Only a window of the paced pipelines may send. A refusal halves the window, and a window's
 * worth of answered opens widens it by one. Pacing ends when no paced pipeline is left.
 *
 * <p>The queue is LIFO while its head has waited for {@link #MAX_FIFO_WAIT_NANOS} and it is too
 * long to drain within {@link #MAX_DRAIN_NANOS}, and otherwise FIFO. A long FIFO queue would send
 * only attempts that their engine has already timed out, and their retries would keep it long.
 */
final class OpenPacer {
  private static final long MAX_FIFO_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Well below 10 s, Temporal's default timeout of a workflow task. */
  private static final long MAX_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The pipelines outside the window, by {@link Entry#queueIndex}. */
  private final TreeMap<Long, Entry> waitingEntries = new TreeMap<>();

  private int sendingCount;
  private double windowSize = 1;

  /** Below this size, each answered open widens the window by one. */
  private double safeWindowSize = Double.POSITIVE_INFINITY;

  /** Whether the latest response was a refusal. */
  private boolean refusing = true;

  /** When entries left the queue, within the last {@link #MAX_DRAIN_NANOS}. */
  private final ArrayDeque<Long> dequeueTimesNanos = new ArrayDeque<>();

  boolean isActive() {
    return sendingCount > 0;
  }

  /** If the window is full, {@code scheduler} gets {@link ResendScheduler#onWindowOpened} later. */
  Entry addPipeline(ResendScheduler scheduler, long nowNanos) {
    Entry entry = new Entry(scheduler, nowNanos);
    if (sendingCount + 1 > windowSize) {
      enqueueEntry(entry, waitingEntries.isEmpty() ? 0 : waitingEntries.lastKey() + 1);
    } else {
      sendingCount++;
    }
    return entry;
  }

  void onOpenRefused() {
    windowSize = Math.max(1, windowSize / 2);
    if (!refusing) {
      refusing = true;
      safeWindowSize = windowSize;
    }
  }

  private void enqueueEntry(Entry entry, long queueIndex) {
    entry.waiting = true;
    entry.queueIndex = queueIndex;
    waitingEntries.put(queueIndex, entry);
  }

  private void fillWindow(long nowNanos) {
    while (!dequeueTimesNanos.isEmpty()
        && nowNanos - dequeueTimesNanos.getFirst() >= MAX_DRAIN_NANOS) {
      dequeueTimesNanos.removeFirst();
    }
    while (sendingCount + 1 <= windowSize && !waitingEntries.isEmpty()) {
      Entry head = waitingEntries.firstEntry().getValue();
      Entry next =
          nowNanos - head.startNanos < MAX_FIFO_WAIT_NANOS
                  || waitingEntries.size() <= dequeueTimesNanos.size()
              ? head
              : waitingEntries.lastEntry().getValue();
      waitingEntries.remove(next.queueIndex);
      next.waiting = false;
      dequeueTimesNanos.addLast(nowNanos);
      sendingCount++;
      next.scheduler.onWindowOpened();
    }
  }

  /** One paced pipeline, which is either in the window or in the queue. */
  final class Entry {
    private final ResendScheduler scheduler;
    private final long startNanos;
    private boolean waiting;
    private long queueIndex;

    private Entry(ResendScheduler scheduler, long startNanos) {
      this.scheduler = scheduler;
      this.startNanos = startNanos;
    }

    boolean isWaiting() {
      return waiting;
    }

    /**
     * Moves this entry from the window to the head of the queue, so that a stream whose opens are
     * always refused does not block the other streams.
     */
    void yieldWindow(long nowNanos) {
      if (!waiting) {
        sendingCount--;
        enqueueEntry(this, waitingEntries.isEmpty() ? 0 : waitingEntries.firstKey() - 1);
        fillWindow(nowNanos);
      }
    }

    void removePipeline(long nowNanos) {
      if (waiting) {
        waitingEntries.remove(queueIndex);
        return;
      }
      sendingCount--;
      refusing = false;
      windowSize += windowSize < safeWindowSize ? 1 : 1 / windowSize;
      fillWindow(nowNanos);
    }
  }
}
