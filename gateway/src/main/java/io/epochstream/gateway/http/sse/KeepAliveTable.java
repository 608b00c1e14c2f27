package io.epochstream.gateway.http.sse;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The keep-alive deadlines of one loop's event streams. Every write moves a deadline, which is one
 * store here. A periodic scan of the array finds the due ones without reading any other stream's
 * objects. Owned by the loop.
 */
final class KeepAliveTable {
  /** The least time between two scans. An entry is called up to this much before its deadline. */
  static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(32);

  static final int NO_INDEX = -1;

  /** An event stream, which stores its index in the table. */
  interface Entry {
    void setKeepAliveIndex(int index);

    /** Must set a later deadline, and must not add or remove an entry. */
    void onKeepAliveDue(long nowNanos);
  }

  private final EventLoop loop;
  private long[] deadlinesNanos = new long[16];
  private Entry[] entries = new Entry[16];
  private int entryCount;
  private Cancellable scanTimer = () -> {};

  /** The time of the next scan, if the table has an entry. */
  private long scanNanos;

  KeepAliveTable(EventLoop loop) {
    this.loop = loop;
  }

  void addEntry(Entry entry, long deadlineNanos) {
    if (entryCount == entries.length) {
      entries = Arrays.copyOf(entries, 2 * entryCount);
      deadlinesNanos = Arrays.copyOf(deadlinesNanos, 2 * entryCount);
    }
    if (entryCount == 0) {
      scheduleScan(deadlineNanos);
    }
    entries[entryCount] = entry;
    entry.setKeepAliveIndex(entryCount);
    setDeadline(entryCount++, deadlineNanos);
  }

  /** Does nothing for {@link #NO_INDEX}. */
  void removeEntry(int index) {
    if (index == NO_INDEX) {
      return;
    }
    Entry removed = entries[index];
    entryCount--;
    entries[index] = entries[entryCount];
    deadlinesNanos[index] = deadlinesNanos[entryCount];
    entries[index].setKeepAliveIndex(index);
    entries[entryCount] = null;
    removed.setKeepAliveIndex(NO_INDEX);
    if (entryCount == 0) {
      scanTimer.cancel();
    }
  }

  /** Does nothing for {@link #NO_INDEX}. */
  void setDeadline(int index, long deadlineNanos) {
    if (index != NO_INDEX) {
      deadlinesNanos[index] = deadlineNanos;
      if (deadlineNanos - scanNanos < 0) {
        scheduleScan(deadlineNanos);
      }
    }
  }

  private void scheduleScan(long timeNanos) {
    scanTimer.cancel();
    scanNanos = timeNanos;
    scanTimer = loop.schedule(Math.max(0, timeNanos - loop.nanoTime()), this::scanDeadlines);
  }

  private void scanDeadlines() {
    long nowNanos = loop.nanoTime();
    long minDelayNanos = Long.MAX_VALUE;
    for (int index = 0; index < entryCount; index++) {
      if (deadlinesNanos[index] - nowNanos < SCAN_INTERVAL_NANOS) {
        entries[index].onKeepAliveDue(nowNanos);
      }
      minDelayNanos = Math.min(minDelayNanos, deadlinesNanos[index] - nowNanos);
    }
    scheduleScan(nowNanos + Math.max(SCAN_INTERVAL_NANOS, minDelayNanos));
  }
}
