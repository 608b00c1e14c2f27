package io.epochstream.shard.state;

/** What a {@link ShardContext} calls on each of its replicas, on the shard loop. */
public interface AttachedReplica {
  void runTick();

  /** See {@link ShardContext#eraseTrimmedRecords}. */
  void eraseTrimmedRecords();

  /** See {@link ShardContext#logErasure}. */
  void logErasure();

  void close();
}
