package io.epochstream.testkit.engine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * A priority queue of actions, ordered by time and then by insertion.
 *
 * <p>An action that is due within about a second is appended to a bucket, which is sorted once,
 * when its time comes. All others go to a heap. A heap alone costs several cache misses per action.
 */
final class TimerWheel {
  private static final int BUCKET_SHIFT = 18;
  private static final int BUCKET_COUNT = 4096;

  /** An action whose state is likely to have left the processor's caches since its last run. */
  interface PrefetchingAction extends Runnable {
    /** Reads the state that {@link #run} needs, and returns any value that depends on the reads. */
    long prefetchState();
  }

  private record Entry(long timeNanos, long order, Runnable action) implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      return compareKey(other.timeNanos, other.order);
    }

    int compareKey(long otherTimeNanos, long otherOrder) {
      return timeNanos != otherTimeNanos
          ? Long.compare(timeNanos, otherTimeNanos)
          : Long.compare(order, otherOrder);
    }
  }

  private static final class Bucket {
    /**
     * The time since {@link #startNanos} in the upper half, and the action's index in the lower.
     */
    long[] keys = new long[4];

    long[] orders = new long[4];
    @Nullable Runnable[] actions = new Runnable[4];
    long startNanos;
    int size;
    int position;

    /** Keeps the compiler from removing the prefetching reads. */
    @SuppressWarnings("UnusedVariable")
    long prefetchSum;

    void addAction(long timeNanos, long order, Runnable action) {
      if (size == keys.length) {
        keys = Arrays.copyOf(keys, 2 * size);
        orders = Arrays.copyOf(orders, 2 * size);
        actions = Arrays.copyOf(actions, 2 * size);
      }
      keys[size] = (timeNanos - startNanos) << Integer.SIZE | size;
      orders[size] = order;
      actions[size++] = action;
    }

    /** The reads of one short loop miss the cache concurrently, and not one after another. */
    void prefetchActions() {
      for (int i = 0; i < size; i++) {
        if (actions[i] instanceof PrefetchingAction action) {
          prefetchSum += action.prefetchState();
        }
      }
    }

    boolean isEmpty() {
      return position == size;
    }

    long getFirstNanos() {
      return startNanos + (keys[position] >>> Integer.SIZE);
    }

    boolean precedes(@Nullable Entry entry) {
      return !isEmpty()
          && (entry == null || entry.compareKey(getFirstNanos(), orders[(int) keys[position]]) > 0);
    }

    Runnable removeFirst() {
      int index = (int) keys[position++];
      Runnable action = requireNonNull(actions[index]);
      actions[index] = null;
      return action;
    }
  }

  private final PriorityQueue<Entry> heap = new PriorityQueue<>();

  /** The unsorted buckets of the ticks after {@link #currentTick}. */
  private final @Nullable Bucket[] buckets = new Bucket[BUCKET_COUNT];

  private final BitSet occupiedSlots = new BitSet(BUCKET_COUNT);
  private final ArrayDeque<Bucket> freeBuckets = new ArrayDeque<>();
  private Bucket sortedBucket = new Bucket();
  private long currentTick;
  private long nextOrder;

  TimerWheel(long nowNanos) {
    currentTick = nowNanos >> BUCKET_SHIFT;
  }

  void addAction(long timeNanos, Runnable action) {
    long tick = timeNanos >> BUCKET_SHIFT;
    if (tick <= currentTick || tick - currentTick >= BUCKET_COUNT) {
      heap.add(new Entry(timeNanos, nextOrder++, action));
      return;
    }
    Bucket bucket = buckets[getSlot(tick)];
    if (bucket == null) {
      bucket = freeBuckets.isEmpty() ? new Bucket() : freeBuckets.pop();
      bucket.startNanos = tick << BUCKET_SHIFT;
      bucket.size = 0;
      bucket.position = 0;
      buckets[getSlot(tick)] = bucket;
      occupiedSlots.set(getSlot(tick));
    }
    bucket.addAction(timeNanos, nextOrder++, action);
  }

  /**
   * Advances the wheel to {@code nowNanos}.
   *
   * @return the time of the first action if it is due. Otherwise a lower bound of that time that is
   *     above {@code nowNanos}, or {@link AttemptSchedule#NEVER} if there is no action
   */
  long advanceTo(long nowNanos) {
    long wheelNanos =
        sortedBucket.isEmpty() ? sortNextBucket(nowNanos) : sortedBucket.getFirstNanos();
    return heap.isEmpty() ? wheelNanos : Math.min(wheelNanos, heap.element().timeNanos());
  }

  /** Removes the action that {@link #advanceTo} has just reported as due. */
  Runnable removeDueAction() {
    return sortedBucket.precedes(heap.peek()) ? sortedBucket.removeFirst() : heap.remove().action();
  }

  private long sortNextBucket(long nowNanos) {
    int slot = occupiedSlots.nextSetBit(getSlot(currentTick));
    slot = slot < 0 ? occupiedSlots.nextSetBit(0) : slot;
    Bucket next = slot < 0 ? null : buckets[slot];
    if (next == null || next.startNanos > nowNanos) {
      currentTick = nowNanos >> BUCKET_SHIFT;
      return next == null ? AttemptSchedule.NEVER : next.startNanos;
    }
    buckets[slot] = null;
    occupiedSlots.clear(slot);
    freeBuckets.push(sortedBucket);
    sortedBucket = next;
    currentTick = next.startNanos >> BUCKET_SHIFT;
    next.prefetchActions();
    Arrays.sort(next.keys, 0, next.size);
    return next.getFirstNanos();
  }

  private static int getSlot(long tick) {
    return (int) tick & (BUCKET_COUNT - 1);
  }
}
