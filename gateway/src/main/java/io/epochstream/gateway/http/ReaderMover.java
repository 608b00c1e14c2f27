package io.epochstream.gateway.http;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Applies a {@link MovePlan} to one loop's movable readers, a few at a time. Owned by the loop. */
final class ReaderMover {
  /** Few live connections get this old, so many of those that do are half-open. */
  static final long RENEWAL_AGE_NANOS = TimeUnit.MINUTES.toNanos(4);

  static final int MAX_MOVES_PER_TICK = 10;
  private static final int MAX_EXAMINED_PER_TICK = 200;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** An event stream whose client follows the {@code move} event. */
  interface MovableReader {
    /** Ends the response. A null {@code url} means the same node. */
    void moveTo(@Nullable String url);

    boolean isAtTail();
  }

  private static final class Entry {
    final MovableReader reader;
    final long streamHash;
    final long startNanos;

    Entry(MovableReader reader, long streamHash, long startNanos) {
      this.reader = reader;
      this.streamHash = streamHash;
      this.startNanos = startNanos;
    }
  }

  private final EventLoop loop;

  /** In the order in which they are examined next. */
  private final Set<Entry> entries = new LinkedHashSet<>();

  private Cancellable timer = () -> {};

  ReaderMover(EventLoop loop) {
    this.loop = loop;
  }

  Cancellable addReader(MovableReader reader, long streamHash) {
    Entry entry = new Entry(reader, streamHash, loop.nanoTime());
    entries.add(entry);
    return () -> entries.remove(entry);
  }

  /** Replaces the previous plan. */
  void applyPlan(MovePlan plan) {
    timer.cancel();
    runTick(plan, loop.nanoTime() + MovePlan.DURATION.toNanos());
  }

  private void runTick(MovePlan plan, long endNanos) {
    long nowNanos = loop.nanoTime();
    if (nowNanos - endNanos >= 0 || entries.isEmpty()) {
      return;
    }
    timer = loop.schedule(TICK_NANOS, () -> runTick(plan, endNanos));
    int moveCount = 0;
    for (int remaining = Math.min(MAX_EXAMINED_PER_TICK, entries.size());
        remaining > 0 && moveCount < MAX_MOVES_PER_TICK && !entries.isEmpty();
        remaining--) {
      Entry entry = entries.iterator().next();
      entries.remove(entry);
      entries.add(entry);
      boolean isRenewed =
          plan.renewsOldConnections() && nowNanos - entry.startNanos >= RENEWAL_AGE_NANOS;
      String url = entry.reader.isAtTail() ? plan.claimTarget(entry.streamHash) : null;
      if (url != null || isRenewed) {
        moveCount++;
        entry.reader.moveTo(url);
      }
    }
  }
}
