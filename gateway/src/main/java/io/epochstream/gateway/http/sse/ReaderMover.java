package io.epochstream.gateway.http.sse;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Applies a {@link MovePlan} to one loop's movable readers, a few at a time. Owned by the loop. */
public final class ReaderMover {
  /** Few live connections get this old, so many of those that do are half-open. */
  public static final long RENEWAL_AGE_NANOS = TimeUnit.MINUTES.toNanos(4);

  static final int MAX_MOVES_PER_TICK = 10;
  static final int MAX_URGENT_MOVES_PER_TICK = 60;
  private static final int MAX_EXAMINED_PER_TICK = 200;
  private static final int REMOVED = -1;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** An event stream whose client follows the {@code move} event. */
  public interface MovableReader {
    /** Ends the response. A null {@code url} means the same node. */
    void moveTo(@Nullable String url);

    boolean isAtTail();
  }

  private static final class Entry {
    final MovableReader reader;
    final long streamHash;
    final long startNanos;
    int index;

    Entry(MovableReader reader, long streamHash, long startNanos) {
      this.reader = reader;
      this.streamHash = streamHash;
      this.startNanos = startNanos;
    }
  }

  private final EventLoop loop;

  private final List<Entry> entries = new ArrayList<>();
  private int nextExaminedIndex;
  private Cancellable timer = () -> {};

  ReaderMover(EventLoop loop) {
    this.loop = loop;
  }

  public Cancellable addReader(MovableReader reader, long streamHash) {
    Entry entry = new Entry(reader, streamHash, loop.nanoTime());
    entry.index = entries.size();
    entries.add(entry);
    return () -> removeEntry(entry);
  }

  private void removeEntry(Entry entry) {
    if (entry.index != REMOVED) {
      Entry last = entries.remove(entries.size() - 1);
      if (entry.index < entries.size()) {
        entries.set(entry.index, last);
        last.index = entry.index;
      }
      entry.index = REMOVED;
    }
  }

  /** Replaces the previous plan. */
  public void applyPlan(MovePlan plan) {
    timer.cancel();
    runTick(plan, loop.nanoTime() + MovePlan.DURATION.toNanos());
  }

  private void runTick(MovePlan plan, long endNanos) {
    long nowNanos = loop.nanoTime();
    if (nowNanos - endNanos >= 0
        || entries.isEmpty()
        || !(plan.hasTargets() || plan.renewsOldConnections())) {
      return;
    }
    timer = loop.schedule(TICK_NANOS, () -> runTick(plan, endNanos));
    int maxMoveCount = plan.isUrgent() ? MAX_URGENT_MOVES_PER_TICK : MAX_MOVES_PER_TICK;
    int moveCount = 0;
    for (int remaining = Math.min(MAX_EXAMINED_PER_TICK, entries.size());
        remaining > 0 && moveCount < maxMoveCount && !entries.isEmpty();
        remaining--) {
      // Descending, so that a removal moves only an entry that was already examined.
      nextExaminedIndex =
          (nextExaminedIndex == 0 ? entries.size() : Math.min(nextExaminedIndex, entries.size()))
              - 1;
      Entry entry = entries.get(nextExaminedIndex);
      boolean isRenewed =
          plan.renewsOldConnections() && nowNanos - entry.startNanos >= RENEWAL_AGE_NANOS;
      // The reader's state is rarely in the CPU cache, so it is read only after a claim.
      String target = plan.claimTarget(entry.streamHash);
      String url = target != null && entry.reader.isAtTail() ? target : null;
      if (url != null || isRenewed) {
        moveCount++;
        entry.reader.moveTo(url);
      }
    }
  }
}
