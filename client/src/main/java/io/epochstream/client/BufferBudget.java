package io.epochstream.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.protocol.RecordBatch;
import java.util.ArrayDeque;

/**
 * Bounds the unacknowledged record bytes of one client. It admits a batch whenever usage is below
 * the limit, so a batch larger than the limit still makes progress. Owned by the event loop.
 */
final class BufferBudget {
  /** Approximates the heap cost of a pending append, so that empty records are bounded too. */
  private static final int BATCH_OVERHEAD_BYTES = 64;

  private final long limitBytes;
  private final ArrayDeque<Runnable> waiters = new ArrayDeque<>(1);
  private long usedBytes;

  BufferBudget(long limitBytes) {
    checkArgument(limitBytes > 0, "maxBufferBytes must be positive: %s", limitBytes);
    this.limitBytes = limitBytes;
  }

  static int getCostBytes(RecordBatch records) {
    return records.getSizeBytes() + BATCH_OVERHEAD_BYTES;
  }

  boolean tryAcquireBytes(long byteCount) {
    if (usedBytes >= limitBytes) {
      return false;
    }
    usedBytes += byteCount;
    return true;
  }

  /** Runs {@code waiter} once, when a release next leaves space. Waiters run in arrival order. */
  void addWaiter(Runnable waiter) {
    waiters.add(waiter);
  }

  void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
    while (usedBytes < limitBytes && !waiters.isEmpty()) {
      waiters.remove().run();
    }
  }
}
