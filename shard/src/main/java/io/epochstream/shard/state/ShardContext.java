package io.epochstream.shard.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.core.DataLoss;
import io.epochstream.core.MachineClockReading;
import io.epochstream.core.ShardState;
import io.epochstream.core.tier.BlockLocation;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.LoadMeter;
import io.epochstream.runtime.ObjectPool;
import io.epochstream.shard.memory.MemoryAccount;
import io.epochstream.shard.memory.SlabPool;
import io.epochstream.shard.schedule.BackgroundTaskQueue;
import io.epochstream.shard.schedule.ReadScheduler;
import io.epochstream.shard.tier.Block;
import io.epochstream.shard.tier.BlockFetcher;
import io.epochstream.shard.tier.ObjectTier;
import io.epochstream.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the shard replicas of one node share: threads, the store, the memory budget and one timer.
 * Its methods must be called on the shard loop.
 */
public final class ShardContext {
  /** The threads of the {@link ObjectTier} that uploads can occupy. */
  public static final int MAX_PACKED_OBJECTS = 2;

  public static final long TICK_MS = 100;
  private static final int DISK_POLL_TICKS = 5;
  private static final int RECLAIM_TICKS = 20;
  private static final int MAX_SPARE_OPERATIONS = 4096;
  private static final long MIN_EARLY_FLUSH_BYTES = 1 << 20;

  public final EventLoop loop;
  public final BackgroundTaskQueue backgroundTasks;
  public final KeyValueStore store;
  public final BlockingExecutor writeExecutor;
  public final BlockingExecutor readExecutor;

  /** Reads history and snapshots, which thus do not delay the rows that commands wait for. */
  public final BlockingExecutor bulkReadExecutor;

  public final ReplicaSettings settings;
  public final CpuPressure cpuPressure;
  public final CachePrefetcher prefetcher = new CachePrefetcher();
  public final ObjectPool<AttemptOperation> operationPool =
      new ObjectPool<>(AttemptOperation::new, MAX_SPARE_OPERATIONS);
  final SlabPool slabPool = new SlabPool();
  public final DeleteBudget deleteBudget = new DeleteBudget();
  public final ShardCounters counters = new ShardCounters();

  /** Limits the record objects that leaders hold in memory. */
  public final ReadScheduler packSlots = new ReadScheduler(MAX_PACKED_OBJECTS);

  public @Nullable ObjectTier objectTier;

  /** Reads the machine's clock, if the node has one. */
  public @Nullable Supplier<MachineClockReading> machineClock;

  private @Nullable BlockFetcher blockFetcher;

  /** The memory of cached streams. */
  public final MemoryAccount cacheMemory = new MemoryAccount(null);

  /**
   * The part of {@link #cacheMemory} that {@link AttemptMemoryLimit} bounds instead of eviction.
   */
  final MemoryAccount residentMemory = new MemoryAccount(cacheMemory);

  /** The size that the resident streams which are not loaded would have. It takes no heap. */
  final MemoryAccount unloadedResidentMemory = new MemoryAccount(null);

  final ResidentLoadQueue residentLoads;

  /** Requests in progress and changes that are not in the store yet. Admission bounds it. */
  final MemoryAccount pendingMemory = new MemoryAccount(null);

  /** The applied changes that no write batch has captured yet. */
  final MemoryAccount unwrittenMemory = new MemoryAccount(pendingMemory);

  /** The write batches that are on their way to the store. */
  final MemoryAccount sealedMemory = new MemoryAccount(pendingMemory);

  /** Counts the operations that all replicas of the node apply. */
  final LoadMeter operations;

  private final LongSupplier freeDiskBytes;
  private final SpaceReclaimer spaceReclaimer;
  private final List<AttachedReplica> replicas = new ArrayList<>();
  private @Nullable Cancellable timer;
  private Runnable tickListener = () -> {};
  private int tickCount;
  private long tickTimeMs;
  private volatile double delayShare;
  private boolean pollingDisk;
  private long spareDiskBytes = Long.MAX_VALUE;
  private long restoreId;
  private String clusterId = "";
  private boolean nameLimitLowered;
  private int clusterFeatureLevel = Feature.SUPPORTED_LEVELS.highest();
  private int maxFeatureLevel = Feature.SUPPORTED_LEVELS.highest();

  /**
   * Creates the context, on any thread.
   *
   * @param writeExecutor a serial executor
   * @param freeDiskBytes polled on {@code readExecutor}, so it may block
   */
  public ShardContext(
      EventLoop loop,
      KeyValueStore store,
      BlockingExecutor writeExecutor,
      BlockingExecutor readExecutor,
      BlockingExecutor bulkReadExecutor,
      ReplicaSettings settings,
      LongSupplier freeDiskBytes) {
    this.loop = loop;
    backgroundTasks = new BackgroundTaskQueue(loop);
    operations = new LoadMeter(loop.nanoTime());
    this.store = store;
    this.writeExecutor = writeExecutor;
    this.readExecutor = readExecutor;
    this.bulkReadExecutor = bulkReadExecutor;
    this.settings = settings;
    cpuPressure = new CpuPressure(loop.nanoTime());
    cpuPressure.monitorLoop(loop);
    this.freeDiskBytes = freeDiskBytes;
    residentLoads = new ResidentLoadQueue(loop, readExecutor, this::hasExcessResidentMemory);
    spaceReclaimer = new SpaceReclaimer(loop, store, readExecutor);
  }

  /**
   * Returns the share of the batching delays that the rate of operations calls for. May be called
   * on any thread.
   */
  public double getDelayShare() {
    return delayShare;
  }

  /** May be called on any thread. */
  public CpuPressure getCpuPressure() {
    return cpuPressure;
  }

  public long getAppliedOperationCount() {
    return operations.getTotalEventCount();
  }

  public void setUndelayedOperationRate(int operationsPerSecond) {
    operations.setUndelayedRate(operationsPerSecond);
  }

  /**
   * Declares the cluster's latest restore, before any replica is attached. Each shard logs a {@link
   * DataLoss} with {@code id} before it answers a request.
   */
  public void setRestoreId(long id) {
    restoreId = id;
  }

  /** Makes the replicas refuse the feed cursors of other clusters. */
  public void setClusterId(String id) {
    clusterId = id;
  }

  public String getClusterId() {
    return clusterId;
  }

  public long getRestoreId() {
    return restoreId;
  }

  /** Returns whether {@code shard} has yet to log the cluster's latest restore. */
  public boolean precedesRestore(ShardState shard) {
    return restoreId != 0 && shard.getDataLoss().restoreId() != restoreId;
  }

  /** Sets the level to which this node raises the shards that it leads, and its own limit. */
  public void setFeatureLevels(int clusterLevel, int maxLevel) {
    clusterFeatureLevel = clusterLevel;
    maxFeatureLevel = maxLevel;
  }

  public int getClusterFeatureLevel() {
    return clusterFeatureLevel;
  }

  /** Throws unless this node knows the formats and rules of {@code shard}. */
  void checkFeatureLevel(ShardState shard) {
    checkState(
        shard.getFeatureLevel() <= maxFeatureLevel,
        "a shard is at feature level %s, but this node supports at most %s",
        shard.getFeatureLevel(),
        maxFeatureLevel);
  }

  /** Declares that connections admit longer names than the settings, so leaders must check them. */
  public void setNameLimitLowered(boolean lowered) {
    nameLimitLowered = lowered;
  }

  public boolean isNameLimitLowered() {
    return nameLimitLowered;
  }

  /** Gives the replicas access to record objects, before any of them serves a request. */
  public void setObjectTier(ObjectTier tier) {
    objectTier = tier;
    blockFetcher =
        new BlockFetcher(
            loop,
            tier,
            settings.memoryBudgetBytes() / 32,
            () -> counters.addCount(ShardCounters.Counter.OBJECT_READS, 1));
  }

  public BlockFetcher getBlockFetcher() {
    return requireNonNull(blockFetcher, "the node has no object tier");
  }

  /** See {@link BlockFetcher#fetchBlock}. */
  public void fetchBlock(
      BlockLocation location, Consumer<Block> callback, Consumer<Response> refusalHandler) {
    getBlockFetcher()
        .fetchBlock(
            location,
            callback,
            refusal -> {
              counters.addCount(ShardCounters.Counter.OBJECT_READ_FAILURES, 1);
              refusalHandler.accept(refusal);
            });
  }

  /** Starts to rewrite the rows that have both trimmed and live records. */
  public void eraseTrimmedRecords() {
    List.copyOf(replicas).forEach(AttachedReplica::eraseTrimmedRecords);
  }

  /** Lets the backup of each shard that this node leads follow {@link #eraseTrimmedRecords}. */
  public void logErasure() {
    List.copyOf(replicas).forEach(AttachedReplica::logErasure);
  }

  public ShardCounters getCounters() {
    return counters;
  }

  /** Returns the estimated heap usage of cached streams. */
  public long getCacheBytes() {
    return cacheMemory.getBytes();
  }

  /** Returns the estimated heap usage of requests in progress and of unwritten changes. */
  public long getPendingBytes() {
    return pendingMemory.getBytes();
  }

  /** Closes all attached replicas, and stops the timer. */
  public void close() {
    List.copyOf(replicas).forEach(AttachedReplica::close);
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  /** Runs {@code listener} at each tick of the timer, so that an idle node needs no other. */
  public void setTickListener(Runnable listener) {
    tickListener = listener;
  }

  public void addReplica(AttachedReplica replica) {
    replicas.add(replica);
    startTimer();
  }

  /** Starts the timer unless it runs. A node without replicas still reclaims and polls its disk. */
  public void startTimer() {
    if (timer == null) {
      runTick();
    }
  }

  public void removeReplica(AttachedReplica replica) {
    replicas.remove(replica);
  }

  /** Returns the monotonic time of the latest tick, which is cheaper than reading the clock. */
  public long getTickTimeMs() {
    return tickTimeMs;
  }

  public boolean isDiskFull() {
    return spareDiskBytes < 0;
  }

  /** Returns whether less than half of the minimum free space remains. */
  public boolean isDiskExhausted() {
    return spareDiskBytes < -settings.minFreeDiskBytes() / 2;
  }

  /**
   * Passes {@code callback} the free space that remains once all changes applied so far are
   * durable. It may be negative.
   */
  public void measureFreeSpace(LongConsumer callback) {
    // The terms are read in the order in which a change passes them, so that none is missed.
    long unwrittenBytes = getUnwrittenBytes();
    readExecutor.submit(
        () -> {
          flushIfEstimateMatters();
          long pendingBytes = unwrittenBytes + store.getUnflushedBytes();
          return readFreeBytes() - pendingBytes;
        },
        callback::accept);
  }

  /**
   * The estimate of a flush includes overwritten rows, and only the flush shows its size. Blocks.
   */
  private void flushIfEstimateMatters() {
    long unflushedBytes = store.getUnflushedBytes();
    long freeBytes = readFreeBytes();
    if (unflushedBytes > Math.max(MIN_EARLY_FLUSH_BYTES, freeBytes / 4)
        && unflushedBytes <= freeBytes) {
      store.flush();
    }
  }

  /** Blocks. The store may be on a file system of its own. */
  private long readFreeBytes() {
    return Math.min(freeDiskBytes.getAsLong(), store.getFreeBytes());
  }

  /** Returns the free space above {@code minFreeDiskBytes}, as of the latest poll. */
  public long getSpareDiskBytes() {
    return spareDiskBytes;
  }

  /** Returns the most memory that one replica's {@link StreamRowCache} may take. */
  long getRowCacheShareBytes() {
    return settings.memoryBudgetBytes() / 16 / Math.max(1, replicas.size());
  }

  /** Returns the memory that one leader may use for its shard although others fill the budget. */
  public long getLeaderReserveBytes() {
    return settings.memoryBudgetBytes() / 8 / Math.max(1, replicas.size());
  }

  boolean hasManyUnwrittenChanges() {
    return unwrittenMemory.getBytes() > settings.memoryBudgetBytes() / 8;
  }

  public boolean isCacheFull() {
    return cacheMemory.getBytes() > settings.memoryBudgetBytes() / 2;
  }

  boolean hasExcessResidentMemory() {
    return residentMemory.getBytes() > AttemptMemoryLimit.getMaxLoadedBytes(settings);
  }

  /** Returns whether unwritten changes fill the budget, and a running write will free some. */
  boolean isStoreBacklogged() {
    return sealedMemory.getBytes() > 0 && getUnwrittenBytes() > settings.memoryBudgetBytes();
  }

  private long getUnwrittenBytes() {
    return unwrittenMemory.getBytes() + sealedMemory.getBytes();
  }

  /**
   * A batch costs about the same for each of its streams, however much they changed, so batches
   * should be large. Shards that fill at equal rates and write in turn reach twice the average
   * size. Under memory pressure the largest shards write first, and then all those above the
   * average.
   */
  boolean isWriteDue(long unwrittenBytes) {
    long nodeBytes = unwrittenMemory.getBytes();
    long scaledBytes = unwrittenBytes * replicas.size();
    return unwrittenBytes >= settings.writeBatchBytes()
        || (nodeBytes > settings.memoryBudgetBytes() / 4 && scaledBytes >= 2 * nodeBytes)
        || (nodeBytes > settings.memoryBudgetBytes() / 3 && scaledBytes >= nodeBytes);
  }

  private void runTick() {
    timer = loop.schedule(TimeUnit.MILLISECONDS.toNanos(TICK_MS), this::runTick);
    tickTimeMs = TimeUnit.NANOSECONDS.toMillis(loop.nanoTime());
    delayShare = operations.getDelayShare(loop.nanoTime());
    if (tickCount % RECLAIM_TICKS == 0) {
      spaceReclaimer.ensureRunning();
    }
    if ((tickCount++ % DISK_POLL_TICKS == 0 || isDiskFull()) && !pollingDisk) {
      pollingDisk = true;
      readExecutor.submit(
          this::readFreeBytes,
          bytes -> {
            pollingDisk = false;
            deleteBudget.resetBudget(bytes - getUnwrittenBytes());
            // A quarter of the minimum is for unwritten changes. A large budget may need more.
            long minBytes = settings.minFreeDiskBytes();
            spareDiskBytes = bytes - minBytes - Math.max(0, getUnwrittenBytes() - minBytes / 4);
          });
    }
    slabPool.runTick();
    tickListener.run();
    List.copyOf(replicas).forEach(AttachedReplica::runTick);
  }
}
