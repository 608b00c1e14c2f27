package io.epochstream.shard.schedule;

import java.util.ArrayDeque;
import java.util.function.DoubleSupplier;

/** Limits one class of a replica's concurrent reads. Owned by the shard loop. */
public final class ReadScheduler {
  private final int maxRunningReads;
  private final DoubleSupplier deferralShare;
  private final ArrayDeque<Runnable> queuedReads = new ArrayDeque<>();
  private int runningReadCount;
  private boolean startingReads;

  public ReadScheduler(int maxRunningReads) {
    this(maxRunningReads, () -> 0);
  }

  /** The limit falls from {@code maxRunningReads} to 1 as {@code deferralShare} rises to 1. */
  public ReadScheduler(int maxRunningReads, DoubleSupplier deferralShare) {
    this.deferralShare = deferralShare;
    this.maxRunningReads = maxRunningReads;
  }

  /**
   * Runs {@code read} once a slot is free. Unless it finishes inline, it calls {@link
   * #acquireSlot}.
   */
  public void queueRead(Runnable read) {
    queuedReads.add(read);
    startReads();
  }

  public void acquireSlot() {
    runningReadCount++;
  }

  /** Runs {@code completion}, which may acquire the slot again, before any queued read. */
  public void releaseSlot(Runnable completion) {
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
    long slotCount =
        maxRunningReads - Math.round(deferralShare.getAsDouble() * (maxRunningReads - 1));
    while (runningReadCount < slotCount && !queuedReads.isEmpty()) {
      queuedReads.remove().run();
    }
    startingReads = false;
  }
}
