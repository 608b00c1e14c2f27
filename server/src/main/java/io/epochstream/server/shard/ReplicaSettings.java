package io.epochstream.server.shard;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.core.ShardSettings;

/**
 * The settings that all shard replicas of a node share.
 *
 * @param shardSettings the protocol settings that this node replicates while it leads
 * @param memoryBudgetBytes the heap for cached streams (half of it), and for commands and records
 *     that are not in the store yet
 * @param writeBatchBytes the unwritten size at which a shard writes to the store
 * @param writeIntervalMs the longest time that an applied change stays unwritten
 * @param minFreeDiskBytes the free disk space below which new records are refused
 */
public record ReplicaSettings(
    ShardSettings shardSettings,
    long memoryBudgetBytes,
    long writeBatchBytes,
    long writeIntervalMs,
    long minFreeDiskBytes) {
  public static final ReplicaSettings DEFAULT =
      new ReplicaSettings(ShardSettings.DEFAULT, 256L << 20, 128L << 20, 5_000, 1L << 30);

  public ReplicaSettings {
    checkArgument(memoryBudgetBytes > 0, "memoryBudgetBytes %s is not positive", memoryBudgetBytes);
    checkArgument(writeBatchBytes > 0, "writeBatchBytes %s is not positive", writeBatchBytes);
    checkArgument(writeIntervalMs > 0, "writeIntervalMs %s is not positive", writeIntervalMs);
    checkArgument(minFreeDiskBytes >= 0, "minFreeDiskBytes %s is negative", minFreeDiskBytes);
  }

  public ReplicaSettings withShardSettings(ShardSettings settings) {
    return new ReplicaSettings(
        settings, memoryBudgetBytes, writeBatchBytes, writeIntervalMs, minFreeDiskBytes);
  }

  public ReplicaSettings withMemoryBudgetBytes(long bytes) {
    return new ReplicaSettings(
        shardSettings, bytes, writeBatchBytes, writeIntervalMs, minFreeDiskBytes);
  }

  public ReplicaSettings withWriteThresholds(long batchBytes, long intervalMs) {
    return new ReplicaSettings(
        shardSettings, memoryBudgetBytes, batchBytes, intervalMs, minFreeDiskBytes);
  }
}
