package io.epochstream.shard.state;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.core.ShardSettings;
import io.epochstream.protocol.RetentionPolicy;
import java.util.List;

/**
 * The settings that all shard replicas of a node share.
 *
 * @param shardSettings the protocol settings that this node replicates while it leads
 * @param memoryBudgetBytes the heap for cached streams (half of it), and for commands and records
 *     that are not in the store yet
 * @param writeBatchBytes the unwritten size at which a shard writes to the store
 * @param writeIntervalMs the time without a new entry after which a shard writes to the store
 * @param minFreeDiskBytes the free disk space below which new records are refused
 * @param packsRecords whether this node, as a leader, omits the prefixes that records share
 * @param retentionPolicies the policies that this node applies while it leads
 * @param feedRetentionMs how long this node keeps the entries of the feed of commits
 */
public record ReplicaSettings(
    ShardSettings shardSettings,
    long memoryBudgetBytes,
    long writeBatchBytes,
    long writeIntervalMs,
    long minFreeDiskBytes,
    boolean packsRecords,
    List<RetentionPolicy> retentionPolicies,
    long feedRetentionMs) {
  public static final ReplicaSettings DEFAULT =
      new ReplicaSettings(
          ShardSettings.DEFAULT,
          256L << 20,
          128L << 20,
          5_000,
          1L << 30,
          true,
          List.of(),
          24 * 3_600_000L);

  public ReplicaSettings {
    checkArgument(memoryBudgetBytes > 0, "memoryBudgetBytes %s is not positive", memoryBudgetBytes);
    checkArgument(writeBatchBytes > 0, "writeBatchBytes %s is not positive", writeBatchBytes);
    checkArgument(writeIntervalMs > 0, "writeIntervalMs %s is not positive", writeIntervalMs);
    checkArgument(minFreeDiskBytes >= 0, "minFreeDiskBytes %s is negative", minFreeDiskBytes);
    checkArgument(feedRetentionMs > 0, "feedRetentionMs %s is not positive", feedRetentionMs);
  }

  public ReplicaSettings withShardSettings(ShardSettings settings) {
    return new ReplicaSettings(
        settings,
        memoryBudgetBytes,
        writeBatchBytes,
        writeIntervalMs,
        minFreeDiskBytes,
        packsRecords,
        retentionPolicies,
        feedRetentionMs);
  }

  public ReplicaSettings withMemoryBudgetBytes(long bytes) {
    return new ReplicaSettings(
        shardSettings,
        bytes,
        writeBatchBytes,
        writeIntervalMs,
        minFreeDiskBytes,
        packsRecords,
        retentionPolicies,
        feedRetentionMs);
  }

  public ReplicaSettings withWriteThresholds(long batchBytes, long intervalMs) {
    return new ReplicaSettings(
        shardSettings,
        memoryBudgetBytes,
        batchBytes,
        intervalMs,
        minFreeDiskBytes,
        packsRecords,
        retentionPolicies,
        feedRetentionMs);
  }

  public ReplicaSettings withRecordPacking(boolean enabled) {
    return new ReplicaSettings(
        shardSettings,
        memoryBudgetBytes,
        writeBatchBytes,
        writeIntervalMs,
        minFreeDiskBytes,
        enabled,
        retentionPolicies,
        feedRetentionMs);
  }

  public ReplicaSettings withRetentionPolicies(List<RetentionPolicy> policies) {
    return new ReplicaSettings(
        shardSettings,
        memoryBudgetBytes,
        writeBatchBytes,
        writeIntervalMs,
        minFreeDiskBytes,
        packsRecords,
        policies,
        feedRetentionMs);
  }

  public ReplicaSettings withFeedRetentionMs(long retentionMs) {
    return new ReplicaSettings(
        shardSettings,
        memoryBudgetBytes,
        writeBatchBytes,
        writeIntervalMs,
        minFreeDiskBytes,
        packsRecords,
        retentionPolicies,
        retentionMs);
  }
}
