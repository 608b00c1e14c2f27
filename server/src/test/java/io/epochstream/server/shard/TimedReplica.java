package io.epochstream.server.shard;

import com.sun.management.ThreadMXBean;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.ReplicaGroup;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.MemoryKeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A replica for {@link ShardBenchmark}. Its loop and its blocking operations run on the calling
 * thread and are timed separately. Its store discards all writes, so no stream may be evicted.
 */
final class TimedReplica implements EventLoop, ReplicaGroup, BlockingExecutor {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The one shard stands for all shards of a cluster of three nodes. */
  private static final int SHARD_COUNT = 6;

  final ShardReplica replica;
  final ArrayDeque<byte[]> proposals = new ArrayDeque<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> blockingTasks = new ArrayDeque<>();
  private final List<Timer> timers = new ArrayList<>();
  private final RandomGenerator random = new SplittableRandom(1);
  private long nowNanos;
  long loopCpuNanos;
  long blockingCpuNanos;
  long loopAllocatedBytes;

  private record Timer(long dueNanos, Runnable task) {}

  TimedReplica() {
    ReplicaSettings defaults = ReplicaSettings.DEFAULT;
    ReplicaSettings settings =
        defaults
            .withMemoryBudgetBytes(2L << 30)
            .withWriteThresholds(
                SHARD_COUNT * defaults.writeBatchBytes(), defaults.writeIntervalMs());
    var context =
        new ShardContext(this, new DiscardingStore(), this, this, settings, () -> Long.MAX_VALUE);
    replica = ShardReplica.open(context, new ShardRoute(0, 0, StreamHash.END, List.of(1)));
    replica.attach(this);
  }

  /** Runs {@code action} on the loop, and then all the tasks that follow from it. */
  void runTimed(Runnable action) {
    tasks.add(action);
    while (!tasks.isEmpty()) {
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      loopCpuNanos += drainTasks(tasks);
      loopAllocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
      blockingCpuNanos += drainTasks(blockingTasks);
    }
  }

  void advanceTime(long nanos) {
    nowNanos += nanos;
    timers.removeIf(timer -> timer.dueNanos() <= nowNanos && tasks.add(timer.task()));
  }

  private static long drainTasks(ArrayDeque<Runnable> queue) {
    if (queue.isEmpty()) {
      return 0;
    }
    long startNanos = THREADS.getCurrentThreadCpuTime();
    while (!queue.isEmpty()) {
      queue.remove().run();
    }
    return THREADS.getCurrentThreadCpuTime() - startNanos;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Timer timer = new Timer(nowNanos + delayNanos, task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public long currentTimeMillis() {
    return TestShard.START_MS + TimeUnit.NANOSECONDS.toMillis(nowNanos);
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public <T> void submit(Callable<T> operation, Consumer<T> callback) {
    blockingTasks.add(
        () -> {
          try {
            T result = operation.call();
            tasks.add(() -> callback.accept(result));
          } catch (Exception e) {
            throw new IllegalStateException("a blocking operation failed", e);
          }
        });
  }

  @Override
  public void propose(byte[] entry) {
    proposals.add(entry);
  }

  @Override
  public long getMajorityWallClockMs() {
    return currentTimeMillis();
  }

  @Override
  public void whenBatchDue(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    tasks.add(callback);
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
