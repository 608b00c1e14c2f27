package io.epochstream.shard.state;

import io.epochstream.core.ShardState;
import io.epochstream.runtime.ObjectPool;

/** Dates the consecutive log entries of a shard by the clock that dates its commits. */
public final class EntryClock {
  private final ShardState shard;
  private final ObjectPool<AttemptOperation> pool = new ObjectPool<>(AttemptOperation::new, 1);

  /** {@code state} is the one before the first entry. */
  public EntryClock(ShardState state) {
    shard = state.copy();
  }

  /** Returns the wall clock time of the last operation of {@code entry}, which is not a split. */
  public long advanceToEntry(byte[] entry) {
    ShardEntry decoded = ShardEntry.decode(entry, pool);
    decoded.applyHeader(shard);
    for (Operation operation : decoded.operations()) {
      if (operation.newTimeMs != Operation.UNCHANGED_TIME) {
        shard.advanceTime(operation.newTimeMs);
      }
    }
    return shard.getCommitTimeMs();
  }
}
