package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.shard.state.DeleteBudget;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.RocksDbStore;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.Table;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import io.epochstream.storage.segment.SegmentSettings;
import io.epochstream.storage.segment.SegmentedStore;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
                defaults.packsRecords(),
                defaults.retentionPolicies(),
                defaults.feedRetentionMs()),
            1);
    shard.getLeader().freeDiskBytes = 2 * minFreeBytes;

    writeRecords(shard, 3 * minFreeBytes);
    shard.runFor(1000);

    assertThat(shard.getErrorCode(new TestAttempt("other", 1, 1).open()))
        .isEqualTo(ErrorCode.STORAGE_FULL);
  }

  /** The rows take 12 MiB in the memtable, and 1 MiB after a flush. The disk has 16 MiB free. */
  @Test
  void overwrittenRowsDoNotCountAsUsedDiskSpace(@TempDir Path directory) {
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
              () -> 16L << 20)
          .measureFreeSpace(measurements::add);
      while (measurements.isEmpty()) {
        assertThat(loop.runStep()).isTrue();
      }

      assertThat(measurements.get(0)).isBetween(14L << 20, 16L << 20);
    }
  }

  /** No checkpoint runs, so the log keeps every delete. */
  @Test
  void deletesDoNotUseTheLastFreeBytes() {
    TestShard shard = new TestShard(1, ReplicaSettings.DEFAULT, 1);
    List<String> names = IntStream.range(0, 200).mapToObj(i -> "s".repeat(997) + i).toList();
    names.forEach(name -> shard.execute(new TestAttempt(name, 1, 1).writeAll("record")));
    long freeBytes = 100_000;
    shard.getLeader().freeDiskBytes = freeBytes;
    shard.runFor(1000);
    assertThat(shard.getLeader().context.isDiskExhausted()).isTrue();
    int startIndex = shard.log.size();

    names.forEach(name -> shard.submit(new Command.Delete(name, 0)));
    shard.runUntilIdle();

    long loggedBytes = shard.log.stream().skip(startIndex).mapToLong(entry -> entry.length).sum();
    assertThat(loggedBytes).isPositive().isLessThan(freeBytes);

    for (String name : names) {
      shard.runFor(ShardContext.TICK_MS);
      assertThat(shard.call(new Command.Delete(name, 0))).isNotEqualTo(DeleteBudget.REFUSAL);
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

  /** The rows take 12 MiB before and after a flush, which does not fit into 10 MiB. */
  @ParameterizedTest
  @ValueSource(longs = {10, 16, 100})
  void rowsWithDistinctKeysCountAsUsedDiskSpace(long freeMebibytes, @TempDir Path directory) {
    try (KeyValueStore store = RocksDbStore.open(directory, RocksDbStore.Settings.DEFAULT)) {
      for (byte key = 0; key < 12; key++) {
        store.write(List.of(new Mutation.Put(Table.STATE, new byte[] {key}, new byte[1 << 20])));
      }

      assertThat(measureFreeBytes(store, directory, freeMebibytes << 20))
          .isCloseTo((freeMebibytes - 12) << 20, within(64L << 10));
    }
  }

  /**
   * Measures a disk of {@code capacityBytes} that holds only the SST files in {@code directory}.
   */
  private static long measureFreeBytes(KeyValueStore store, Path directory, long capacityBytes) {
    ShuffledLoop loop = new ShuffledLoop(new Random(1), TestShard.START_MS);
    List<Long> measurements = new ArrayList<>();
    new ShardContext(
            loop,
            store,
            loop.writeExecutor,
            loop.readExecutor,
            loop.readExecutor,
            ReplicaSettings.DEFAULT,
            () -> capacityBytes - sumTableFileBytes(directory))
        .measureFreeSpace(measurements::add);
    while (measurements.isEmpty()) {
      assertThat(loop.runStep()).isTrue();
    }
    return measurements.get(0);
  }

  private static long sumTableFileBytes(Path directory) {
    File[] files = directory.toFile().listFiles((parent, name) -> name.endsWith(".sst"));
    return files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
  }
}
