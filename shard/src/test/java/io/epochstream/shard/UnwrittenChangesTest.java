package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.RocksDbStore;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.Table;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import io.epochstream.storage.segment.SegmentSettings;
import io.epochstream.storage.segment.SegmentedStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory and disk space that applied changes need until the store has them. */
class UnwrittenChangesTest {
  private static final int BUDGET_BYTES = 4 << 20;
  private static final String RECORD = "r".repeat(50_000);

  /** The backlog above which a Raft group passes no further entry. */
  private static final long MAX_BACKLOG_BYTES = 8 << 20;

  @Test
  void followerAcceptsNoEntriesWhileUnwrittenChangesFillTheBudget() {
    TestShard shard =
        new TestShard(2, ReplicaSettings.DEFAULT.withMemoryBudgetBytes(BUDGET_BYTES), 1);
    TestReplica follower = shard.nodes.get(1);
    follower.receivesEntries = false;
    follower.loop.writesStalled = true;
    writeRecords(shard, 4 * BUDGET_BYTES);

    deliverAcceptedEntries(shard, follower);
    assertThat(follower.context.getPendingBytes())
        .isBetween(BUDGET_BYTES / 2L, BUDGET_BYTES * 5L / 4);

    follower.loop.writesStalled = false;
    shard.runUntilIdle();
    deliverAcceptedEntries(shard, follower);
    assertThat(follower.replica.getAppliedIndex()).isEqualTo(shard.log.size());
  }

  @Test
  void unwrittenChangesAboveTheirReserveCountAsUsedDiskSpace() {
    ReplicaSettings defaults = ReplicaSettings.DEFAULT;
    long minFreeBytes = 1 << 20;
    TestShard shard =
        new TestShard(
            1,
            new ReplicaSettings(
                defaults.shardSettings(),
                defaults.memoryBudgetBytes(),
                defaults.writeBatchBytes(),
                defaults.writeIntervalMs(),
                minFreeBytes,
                defaults.packsRecords()),
            1);
    shard.getLeader().freeDiskBytes = 2 * minFreeBytes;

    writeRecords(shard, 3 * minFreeBytes);
    shard.runFor(1000);

    assertThat(shard.getErrorCode(new TestAttempt("other", 1, 1).open()))
        .isEqualTo(ErrorCode.STORAGE_FULL);
  }

  /** The rows take 12 MiB until they are flushed, which is unsafe with 10 MiB free. */
  @ParameterizedTest
  @CsvSource({"10, false", "16, true", "100, false"})
  void measurementFlushesRowsThatTakeMostOfTheFreeSpace(
      long freeMebibytes, boolean expectsFlush, @TempDir Path directory) {
    ShuffledLoop loop = new ShuffledLoop(new Random(1), TestShard.START_MS);
    try (KeyValueStore store = RocksDbStore.open(directory, RocksDbStore.Settings.DEFAULT)) {
      for (int i = 0; i < 12; i++) {
        store.write(List.of(new Mutation.Put(Table.STATE, new byte[1], new byte[1 << 20])));
      }
      List<Long> measurements = new ArrayList<>();

      new ShardContext(
              loop,
              store,
              loop.writeExecutor,
              loop.readExecutor,
              loop.readExecutor,
              ReplicaSettings.DEFAULT,
              () -> freeMebibytes << 20)
          .measureFreeSpace(measurements::add);
      while (measurements.isEmpty()) {
        assertThat(loop.runStep()).isTrue();
      }

      assertThat(measurements.get(0))
          .isCloseTo((freeMebibytes - (expectsFlush ? 0 : 12)) << 20, within(64L << 10));
    }
  }

  @Test
  void fullFileSystemOfTheStoreCountsAsAFullDisk() {
    MemoryDisk storeDisk = new MemoryDisk();
    storeDisk.setFreeBytes(1 << 20);
    ShuffledLoop loop = new ShuffledLoop(new Random(1), TestShard.START_MS);
    try (KeyValueStore store =
        SegmentedStore.open(
            new MemoryKeyValueStore(),
            storeDisk,
            StorageOwner.of("cluster", 1),
            SegmentSettings.DEFAULT)) {
      ShardContext context =
          new ShardContext(
              loop,
              store,
              loop.writeExecutor,
              loop.readExecutor,
              loop.readExecutor,
              ReplicaSettings.DEFAULT,
              () -> MemoryDisk.DEFAULT_FREE_BYTES);

      context.startTimer();
      boolean hasWork = true;
      while (hasWork) {
        hasWork = loop.runStep();
      }

      assertThat(context.isDiskExhausted()).isTrue();
    }
  }

  private static void writeRecords(TestShard shard, long totalBytes) {
    for (int task = 1; task <= totalBytes / RECORD.length(); task++) {
      shard.execute(new TestAttempt("chat", task, 1).writeAll(RECORD));
    }
  }

  private static void deliverAcceptedEntries(TestShard shard, TestReplica node) {
    ShardReplica replica = node.replica;
    while (replica.getAppliedIndex() < shard.log.size()
        && replica.getApplyBacklogBytes() <= MAX_BACKLOG_BYTES) {
      long appliedIndex = replica.getAppliedIndex();
      replica.apply(appliedIndex + 1, shard.log.get((int) appliedIndex));
      shard.runUntilIdle();
    }
  }
}
