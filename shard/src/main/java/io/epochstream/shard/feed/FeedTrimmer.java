package io.epochstream.shard.feed;

import com.google.common.math.LongMath;
import io.epochstream.core.DataLoss;
import io.epochstream.core.ShardState;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.store.FeedRows;
import io.epochstream.storage.KeyValueStore;

/**
 * Deletes one replica's old feed rows, outside the log. A row stays for a quarter of the retention
 * longer than that, so that a consumer which starts at the oldest retained entry can read it.
 */
public final class FeedTrimmer {
  private static final int STEPS_PER_RETENTION = 16;

  private final KeyValueStore store;
  private final BlockingExecutor writeExecutor;
  private final ShardState shard;
  private final long maxAgeMs;
  private final long stepMs;
  private long nextRunMs;

  /** The store has no row before this sequence, so an idle shard needs no read. */
  private long trimmedSequence;

  public FeedTrimmer(
      KeyValueStore store, BlockingExecutor writeExecutor, ShardState shard, long retentionMs) {
    this.store = store;
    this.writeExecutor = writeExecutor;
    this.shard = shard;
    maxAgeMs = LongMath.saturatedAdd(retentionMs, retentionMs / 4);
    stepMs = retentionMs / STEPS_PER_RETENTION;
    // The rows from before a data loss precede the history's first sequence.
    trimmedSequence =
        shard.getDataLoss().equals(DataLoss.NONE) ? shard.getFeedHistory().firstSequence() : 0;
  }

  /**
   * {@code nowMs} is the shard time, and the store has the entries before {@code writtenSequence}.
   */
  public void runTick(long nowMs, long writtenSequence) {
    if (nowMs < nextRunMs || nowMs <= maxAgeMs || writtenSequence == trimmedSequence) {
      return;
    }
    nextRunMs = Long.MAX_VALUE;
    long hash = shard.getFeedHistory().hash();
    writeExecutor.submit(
        () -> FeedRows.deleteRowsBefore(store, hash, nowMs - maxAgeMs, writtenSequence),
        oldestTimeMs -> {
          nextRunMs = nowMs + stepMs;
          if (oldestTimeMs == FeedRows.NO_ROW) {
            trimmedSequence = writtenSequence;
          } else {
            nextRunMs = Math.max(nextRunMs, oldestTimeMs + maxAgeMs);
          }
        });
  }
}
