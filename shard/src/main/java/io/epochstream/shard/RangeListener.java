package io.epochstream.shard;

/** Receives the changes to the range of one {@link ShardReplica}, on the shard loop. */
public interface RangeListener {
  /**
   * The replica has reached a split entry, possibly in replay, and its route is narrow already.
   *
   * @param child the new, unattached replica, whose log continues after {@code index}
   * @param proceed must be run once the child's log is durable; the store changes only then
   */
  void onSplit(long index, ShardReplica child, Runnable proceed);

  /** A split is complete, or an installed snapshot has narrowed the range. */
  void onRangeChanged();

  /**
   * Returns whether the node has a replica of {@code shardId}, which can be the child of a split
   * that an undeclared restore has lost. A split with that child id waits until this is false.
   */
  default boolean isShardIdInUse(int shardId) {
    return false;
  }

  /**
   * Returns whether the log was discarded after the split at {@code index} was queued. The split
   * then stays queued until a snapshot replaces the state.
   */
  default boolean isEntryDiscarded(long index) {
    return false;
  }
}
