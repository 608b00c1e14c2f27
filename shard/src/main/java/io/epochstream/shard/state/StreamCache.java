package io.epochstream.shard.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochstream.core.Attempt;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.memory.ChainedTable;
import io.epochstream.shard.memory.MemoryAccount;
import io.epochstream.shard.store.StoredAttempts;
import io.epochstream.shard.store.StoredStream;
import io.epochstream.shard.store.StreamId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The streams of one shard that are in memory. Rows that are not in the {@link StreamRowCache} are
 * loaded in batches on the read executor. Streams that the store has in full are evicted when idle
 * without an undecided attempt, or when the node's cache is full, but only between loop tasks or
 * after a write batch, so a caller may pin a stream after getting it.
 */
public final class StreamCache {
  private static final int LOADS_PER_TASK = 64;
  private static final long MAX_IDLE_MS = 30_000;

  /** The number of ticks that one sweep for idle streams takes. */
  private static final int SWEEP_TICKS = 100;

  private static final int STREAMS_PER_SWEEP_TASK = 64;
  private static final int MAX_EVICTION_CANDIDATES = 4096;
  private static final int MAX_IDLE_PRODUCERS = 8;

  /** Bounds the loop task of {@link #listAttempts} to a few milliseconds. */
  private static final int MAX_SCANNED_ATTEMPTS = 32_768;

  private static final long NO_CUTOFF = Long.MIN_VALUE;

  private final ShardContext context;
  private final BlockingExecutor readExecutor;
  private final Consumer<CachedStream> loadListener;
  private final MemoryAccount memory;
  private final MemoryAccount residentMemory;
  private final MemoryAccount unloadedResidentMemory;

  /** The parts of {@link #unloadedResidentMemory}, by stream name. */
  private final Map<String, Long> unloadedResidentBytes = new HashMap<>();

  private final StreamRowCache evictedRows;
  private final ChainedTable<CachedStream> streams = new ChainedTable<>(CachedStream[]::new);

  /** The undecided attempts of all loaded streams, by number. */
  private final ChainedTable<ActiveAttempt> attempts = new ChainedTable<>(ActiveAttempt[]::new);

  /** All cached streams, in the order in which eviction considers them. */
  private final ArrayDeque<CachedStream> evictionQueue = new ArrayDeque<>();

  private final Set<ProducerLoad> producerLoads = new HashSet<>();

  /** Each load reads off the loop, and returns the action that installs its result. */
  private List<Supplier<Runnable>> queuedLoads = new ArrayList<>();

  /** The undecided attempts of streams that are not loaded. Valid once the store's are counted. */
  private long coldAttemptCount;

  /**
   * The numbers of all loaded attempts whose last write precedes {@link #idleCutoffMs}. Some of
   * them may have been written or removed since.
   */
  private long[] idleAttemptNumbers = {};

  private long idleCutoffMs = NO_CUTOFF;

  /** The number of streams that this replica has archived since the cache was created. */
  long archivedStreamCount;

  private boolean storedAttemptsCounted;
  private int remainingSweepCount;
  private boolean closed;

  private record ProducerLoad(CachedStream stream, String producer, int generation) {}

  StreamCache(
      ShardContext context, BlockingExecutor readExecutor, Consumer<CachedStream> loadListener) {
    this.context = context;
    this.readExecutor = readExecutor;
    this.loadListener = loadListener;
    this.memory = new MemoryAccount(context.cacheMemory);
    residentMemory = new MemoryAccount(context.residentMemory);
    unloadedResidentMemory = new MemoryAccount(context.unloadedResidentMemory);
    evictedRows = new StreamRowCache(context);
  }

  /**
   * Returns the stream. A cold one starts to load, with the producer that {@code command} needs.
   */
  public CachedStream getStream(String name, @Nullable Command command) {
    return getStream(name, StreamHash.hashName(name), command);
  }

  CachedStream getStream(String name, long hash, @Nullable Command command) {
    CachedStream stream = findStream(name, hash);
    if (stream == null) {
      stream = new CachedStream(name, hash);
      streams.addEntry(stream);
      evictionQueue.add(stream);
      StreamState evicted = evictedRows.pollStream(name, stream.key);
      if (evicted == null) {
        loadStream(stream, command);
      } else {
        installStream(stream, new StoredStream(evicted, List.of()));
      }
    }
    stream.lastUseMs = context.getTickTimeMs();
    return stream;
  }

  /** Returns the stream if it is cached, and otherwise null. */
  public @Nullable CachedStream findStream(String name) {
    return findStream(name, StreamHash.hashName(name));
  }

  private @Nullable CachedStream findStream(String name, long hash) {
    CachedStream stream = streams.findEntry(CachedStream.computeKey(name, hash));
    while (stream != null && !stream.name.equals(name)) {
      stream = streams.findNextEntry(stream);
    }
    return stream;
  }

  /** Returns the first stream in the bucket of {@code key}, without reading it. */
  @Nullable CachedStream getStreamBucketHead(long key) {
    return streams.getBuckets()[streams.getIndex(key)];
  }

  /** Returns the first attempt in the bucket of {@code attemptNumber}, without reading it. */
  @Nullable ActiveAttempt getAttemptBucketHead(long attemptNumber) {
    return attempts.getBuckets()[attempts.getIndex(attemptNumber)];
  }

  /**
   * Passes the names of the stored streams with {@code hash} and an undecided attempt to {@code
   * callback}.
   */
  void readNames(long hash, Consumer<List<String>> callback) {
    queueLoad(
        () -> {
          List<String> names = StoredStream.readActiveNames(context.store, hash);
          return () -> callback.accept(names);
        });
  }

  /** Passes the name of the stored generation {@code id}, if there is one, to {@code callback}. */
  void readGenerationName(StreamId id, Consumer<Optional<String>> callback) {
    queueLoad(
        () -> {
          Optional<String> name = StoredStream.findGenerationName(context.store, id);
          return () -> callback.accept(name);
        });
  }

  /** Returns null if the attempt is not undecided, or if its stream is not loaded. */
  public @Nullable ActiveAttempt findAttempt(long attemptNumber) {
    return attempts.findEntry(attemptNumber);
  }

  /** Declares the undecided attempts that the store had before this cache's first write batch. */
  void addStoredAttempts(StoredAttempts stored) {
    coldAttemptCount += stored.attemptCount();
    storedAttemptsCounted = true;
    stored
        .largeStreamBytes()
        .forEach(
            (name, bytes) -> {
              CachedStream stream = findStream(name);
              if (stream == null || stream.state == null) {
                setUnloadedResidentBytes(name, bytes);
              }
            });
  }

  private void setUnloadedResidentBytes(String name, long bytes) {
    Long previousBytes =
        bytes == 0 ? unloadedResidentBytes.remove(name) : unloadedResidentBytes.put(name, bytes);
    unloadedResidentMemory.addBytes(bytes - (previousBytes == null ? 0 : previousBytes));
  }

  /**
   * Returns a superset of the shard's undecided attempts that have been idle for {@code minIdleMs},
   * or null if the caller must scan the store. One pass over all attempts serves the calls during
   * the next three quarters of {@code minIdleMs}.
   */
  public @Nullable List<ActiveAttempt> listAttempts(long nowMs, long minIdleMs) {
    if (!storedAttemptsCounted
        || coldAttemptCount > 0
        || attempts.getSize() > MAX_SCANNED_ATTEMPTS) {
      return null;
    }
    if (minIdleMs <= 0) {
      return attempts.listEntries();
    }
    if (nowMs - minIdleMs >= idleCutoffMs) {
      idleCutoffMs = nowMs - minIdleMs / 4;
      idleAttemptNumbers =
          attempts.listEntries().stream()
              .filter(active -> precedesIdleCutoff(active.getAttempt()))
              .mapToLong(ActiveAttempt::getAttemptNumber)
              .toArray();
    }
    return LongStream.of(idleAttemptNumbers)
        .mapToObj(this::findAttempt)
        .filter(Objects::nonNull)
        .toList();
  }

  private boolean precedesIdleCutoff(Attempt attempt) {
    return idleCutoffMs != NO_CUTOFF && attempt.getIdleMs(idleCutoffMs) > 0;
  }

  ActiveAttempt addAttempt(CachedStream stream, Attempt attempt) {
    ActiveAttempt active = new ActiveAttempt(stream, attempt);
    attempts.addEntry(active);
    if (precedesIdleCutoff(attempt)) {
      idleCutoffMs = NO_CUTOFF;
    }
    return active;
  }

  ActiveAttempt removeAttempt(Attempt attempt) {
    ActiveAttempt active = requireNonNull(findAttempt(attempt.getNumber()));
    attempts.removeEntry(active);
    setRetainedBytes(active, 0);

    return active;
  }

  void setRetainedBytes(ActiveAttempt attempt, long bytes) {
    memory.addBytes(bytes - attempt.retainedBytes);
    attempt.retainedBytes = bytes;
  }

  /**
   * Returns whether {@code command} can run on {@code view}, the stream's applied or speculative
   * state. If not, the load listener is called when it is worth asking again.
   */
  public boolean requireProducer(CachedStream stream, StreamState view, @Nullable Command command) {
    String producer = command == null ? null : view.findMissingProducer(command);
    if (producer == null) {
      return true;
    }
    StreamChanges sealed = stream.sealedChanges;
    byte[] unwrittenRow =
        sealed == null || sealed.evictedProducerRows == null
            ? null
            : sealed.evictedProducerRows.get(producer);
    if (unwrittenRow != null) {
      stream.getState().loadProducer(producer, unwrittenRow);
      return true;
    }
    ProducerLoad load = new ProducerLoad(stream, producer, stream.producerGeneration);
    if (producerLoads.add(load)) {
      loadProducer(load);
    }
    return false;
  }

  static boolean hasManyIdleProducers(StreamState state) {
    return state.getLoadedProducerCount() - state.getActiveProducerCount() > MAX_IDLE_PRODUCERS;
  }

  /** The rows of the idle producers must be in the store or in the stream's sealed changes. */
  static void evictIdleProducers(CachedStream stream) {
    StreamState state = stream.getState();
    int loadedCount = state.getLoadedProducerCount();
    state.evictIdleProducers();
    if (state.getLoadedProducerCount() < loadedCount) {
      stream.producerGeneration++;
    }
  }

  void updateSizeEstimate(CachedStream stream) {
    StreamState state = stream.getState();
    long residentBytes = AttemptMemoryLimit.getResidentBytes(state);
    residentMemory.addBytes(residentBytes - stream.residentBytes);
    stream.residentBytes = residentBytes;
    long bytes = state.estimateBytes() - residentBytes;

    memory.addBytes(bytes - stream.accountedBytes);
    stream.accountedBytes = bytes;
  }

  public int getStreamCount() {
    return streams.getSize();
  }

  public void runTick() {
    // The memory of evicted rows follows the shard's activity, and not its number of idle streams.
    evictedRows.setCapacityBytes(
        closed ? 0 : Math.min(memory.getBytes(), context.getRowCacheShareBytes()));
    if (remainingSweepCount == 0 && !evictionQueue.isEmpty()) {
      remainingSweepCount = evictionQueue.size() / SWEEP_TICKS + 16;
      sweepIdleStreams();
    }
    evictWhileFull(MAX_EVICTION_CANDIDATES);
  }

  private void sweepIdleStreams() {
    remainingSweepCount = closed ? 0 : Math.min(remainingSweepCount, evictionQueue.size());
    for (int i = 0; i < STREAMS_PER_SWEEP_TASK && remainingSweepCount > 0; i++) {
      remainingSweepCount--;
      considerNextStream(MAX_IDLE_MS);
    }
    if (remainingSweepCount > 0) {
      context.backgroundTasks.execute(this::sweepIdleStreams);
    }
  }

  /** Considers up to {@code candidateCount} streams. Those used in the current tick stay. */
  void evictWhileFull(int candidateCount) {
    for (int i = Math.min(evictionQueue.size(), candidateCount);
        i > 0 && context.isCacheFull();
        i--) {
      considerNextStream(1);
    }
  }

  public void discardLeaderState() {
    for (CachedStream stream : evictionQueue) {
      stream.leaderPinCount = 0;
      stream.blockedRequests = null;
      stream.discardSpeculativeState();
    }
  }

  void close() {
    closed = true;
    memory.releaseAll();
    residentMemory.releaseAll();
    unloadedResidentMemory.releaseAll();
    evictedRows.setCapacityBytes(0);
  }

  private void considerNextStream(long minIdleMs) {
    CachedStream stream = evictionQueue.remove();
    if (stream.isEvictable()
        && (stream.residentBytes == 0 || isExcessResident(stream))
        && context.getTickTimeMs() - stream.lastUseMs >= minIdleMs
        && (context.isCacheFull() || stream.getState().getUndecidedAttemptCount() == 0)) {
      streams.removeEntry(stream);
      if (stream.getState().getUndecidedAttemptCount() > 0) {
        stream.getState().listAttempts().forEach(this::removeAttempt);
        coldAttemptCount += stream.getState().getUndecidedAttemptCount();
      } else {
        evictedRows.addStream(stream.key, stream.getState());
      }
      stream.discardSpeculativeState();
      memory.addBytes(-stream.accountedBytes);
      if (stream.residentBytes > 0) {
        residentMemory.addBytes(-stream.residentBytes);
        setUnloadedResidentBytes(stream.name, stream.residentBytes);
      }
      stream.producerGeneration++;
      return;
    }
    evictionQueue.add(stream);
    // Refused commands load producers without causing a write batch.
    if (stream.hasLoadedProducer && stream.openChanges == null && stream.sealedChanges == null) {
      stream.hasLoadedProducer = false;
      if (hasManyIdleProducers(stream.getState())) {
        evictIdleProducers(stream);
        updateSizeEstimate(stream);
      }
    }
  }

  /** The node's only resident stream stays, because its next request needs the same memory. */
  private boolean isExcessResident(CachedStream stream) {
    return context.hasExcessResidentMemory()
        && context.residentMemory.getBytes() > stream.residentBytes;
  }

  private void loadStream(CachedStream stream, @Nullable Command command) {
    queueLoad(
        () -> {
          StoredStream stored =
              StoredStream.readWithin(
                  context.store,
                  stream.name,
                  stream.getHash(),
                  command,
                  AttemptMemoryLimit.MAX_EVICTABLE_BYTES);
          return stored == null
              ? () -> loadResidentStream(stream, command)
              : () -> finishLoad(stream, stored);
        });
  }

  private void loadResidentStream(CachedStream stream, @Nullable Command command) {
    context.residentLoads.addLoad(
        () -> closed,
        () -> StoredStream.read(context.store, stream.name, stream.getHash(), command),
        stored -> {
          finishLoad(stream, stored);
          evictWhileFull(MAX_EVICTION_CANDIDATES);
        });
  }

  private void finishLoad(CachedStream stream, StoredStream stored) {
    installStream(stream, stored);
    loadListener.accept(stream);
  }

  private void installStream(CachedStream stream, StoredStream stored) {
    StreamState state = stored.state();
    stream.state = state;
    stream.indexedDeadlineMs = state.getNextDeadlineMs();
    if (state.getUndecidedAttemptCount() > 0) {
      coldAttemptCount -= state.getUndecidedAttemptCount();
      setUnloadedResidentBytes(stream.name, 0);
      state.listAttempts().forEach(attempt -> addAttempt(stream, attempt));
      stored.activeProducers().forEach(stream::addActiveProducerRow);
    }
    updateSizeEstimate(stream);
  }

  private void loadProducer(ProducerLoad load) {
    CachedStream stream = load.stream();
    StreamId id = stream.getProducersId();
    queueLoad(
        () -> {
          byte[] row = StoredStream.readIdleProducer(context.store, id, load.producer());
          return () -> {
            producerLoads.remove(load);
            if (stream.producerGeneration == load.generation()) {
              stream.getState().loadProducer(load.producer(), row);
              stream.hasLoadedProducer = true;
              updateSizeEstimate(stream);
            }
            loadListener.accept(stream);
          };
        });
  }

  private void queueLoad(Supplier<Runnable> load) {
    if (queuedLoads.isEmpty()) {
      context.loop.execute(this::submitLoads);
    }
    queuedLoads.add(load);
  }

  private void submitLoads() {
    List<Supplier<Runnable>> loads = queuedLoads;
    queuedLoads = new ArrayList<>();
    context.counters.addCount(ShardCounters.Counter.ROW_LOADS, loads.size());
    for (List<Supplier<Runnable>> group : Lists.partition(loads, LOADS_PER_TASK)) {
      readExecutor.submit(
          () -> group.stream().map(Supplier::get).toList(),
          installations -> {
            installations.forEach(Runnable::run);
            evictWhileFull(4 * installations.size());
          });
    }
  }
}
