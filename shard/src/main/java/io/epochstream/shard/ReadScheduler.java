package io.epochstream.shard;

import java.util.ArrayDeque;

/**
 * Limits a leader's concurrent reads, and prefers those of caught-up readers. Owned by the shard
 * loop.
 */
final class ReadScheduler {
  /** Keeps live reads from starving the others. */
  private static final int READS_PER_HISTORY_READ = 4;

  private final int maxRunningReads;
  private final ArrayDeque<Runnable> queuedReads = new ArrayDeque<>();
  private final ArrayDeque<Runnable> queuedLiveReads = new ArrayDeque<>();
  private int startedReadCount;
  private int runningReadCount;
  private boolean startingReads;

  ReadScheduler(int maxRunningReads) {
    this.maxRunningReads = maxRunningReads;
  }

  /**
   * Runs {@code read} once a slot is free. Unless it finishes inline, it calls {@link
   * #acquireSlot}.
   */
  void queueRead(boolean live, Runnable read) {
    (live ? queuedLiveReads : queuedReads).add(read);
    startReads();
  }

  void acquireSlot() {
    runningReadCount++;
  }

  /** Runs {@code completion}, which may acquire the slot again, before any queued read. */
  void releaseSlot(Runnable completion) {
    runningReadCount--;
    completion.run();
    startReads();
  }

  private void startReads() {
    // A read may finish inline, and a long queue of those must not recurse.
    if (startingReads) {
      return;
    }
    startingReads = true;
    while (runningReadCount < maxRunningReads
        && !(queuedReads.isEmpty() && queuedLiveReads.isEmpty())) {
      removeNextRead().run();
    }
    startingReads = false;
  }

  private Runnable removeNextRead() {
    boolean prefersLive = ++startedReadCount % READS_PER_HISTORY_READ != 0;
    return queuedReads.isEmpty() || (prefersLive && !queuedLiveReads.isEmpty())
        ? queuedLiveReads.remove()
        : queuedReads.remove();
  }
}
