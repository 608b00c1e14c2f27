package io.epochstream.shard;

import com.sun.management.ThreadMXBean;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import io.epochstream.testsupport.ManualLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.List;

/**
 * A replica for {@link ShardBenchmark}. Its loop and its blocking operations run on the calling
 * thread and are timed separately. Its store discards all writes, so no stream may be evicted.
 */
final class TimedReplica implements ReplicaGroup {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The one shard stands for all shards of a cluster of three nodes. */
  private static final int SHARD_COUNT = 6;

  final ShardReplica replica;
  final ArrayDeque<byte[]> proposals = new ArrayDeque<>();
  final ManualLoop loop = new ManualLoop();
  private final ManualLoop blockingThread = new ManualLoop();
  long loopCpuNanos;
  long blockingCpuNanos;
  long loopAllocatedBytes;

  TimedReplica() {
    ReplicaSettings defaults = ReplicaSettings.DEFAULT;
    ReplicaSettings settings =
        defaults
            .withMemoryBudgetBytes(2L << 30)
            .withWriteThresholds(
                SHARD_COUNT * defaults.writeBatchBytes(), defaults.writeIntervalMs());
    loop.stepWallClock(TestShard.START_MS);
    BlockingExecutor executor = loop.createExecutor(blockingThread);
    var context =
        new ShardContext(
            loop,
            new DiscardingStore(),
            executor,
            executor,
            executor,
            settings,
            () -> Long.MAX_VALUE);
    replica = ShardReplica.open(context, new ShardRoute(0, 0, StreamHash.END, List.of(1)));
    replica.attach(this);
  }

  /** Runs {@code action} on the loop, and then all the tasks that follow from it. */
  void runTimed(Runnable action) {
    loop.execute(action);
    while (loop.hasTasks()) {
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      loopCpuNanos += drainTasks(loop);
      loopAllocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
      blockingCpuNanos += drainTasks(blockingThread);
    }
  }

  void advanceTime(long nanos) {
    loop.advanceClocks(nanos);
    loop.queueDueTimers();
  }

  private static long drainTasks(ManualLoop queue) {
    if (!queue.hasTasks()) {
      return 0;
    }
    long startNanos = THREADS.getCurrentThreadCpuTime();
    queue.runUntilIdle();
    return THREADS.getCurrentThreadCpuTime() - startNanos;
  }

  @Override
  public void propose(byte[] entry) {
    proposals.add(entry);
  }

  @Override
  public long getMajorityWallClockMs() {
    return loop.currentTimeMillis();
  }

  @Override
  public boolean isCurrentFollower() {
    return false;
  }

  @Override
  public void awaitReadIndex(Runnable callback) {
    throw new IllegalStateException("the replica is no current follower");
  }

  @Override
  public void whenBatchDue(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    loop.execute(callback);
  }

  private static final class DiscardingStore implements KeyValueStore {
    @Override
    public byte[] get(Table table, byte[] key) {
      return null;
    }

    @Override
    public void scan(Table table, byte[] fromKey, byte[] toKey, RowVisitor visitor) {}

    @Override
    public void write(List<Mutation> mutations) {
      ByteBuf value = Unpooled.buffer();
      for (Mutation mutation : mutations) {
        if (mutation instanceof Mutation.LazyPut put) {
          put.encoder().accept(value.clear());
        }
      }
    }

    @Override
    public void flush() {}

    @Override
    public Snapshot openSnapshot() {
      return new MemoryKeyValueStore().openSnapshot();
    }

    @Override
    public void close() {}
  }
}
