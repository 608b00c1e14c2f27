package io.epochstream.shard.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.core.ShardState;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.runtime.LoadMeter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed entries in order. An operation whose rows are cold suspends the applier, never
 * the loop. The rows of the following operations then load concurrently.
 */
public final class Applier {
  private static final int MAX_DECODED_OPERATIONS = 8192;

  /** Bounds one loop task, so that a backlog does not delay heartbeats and other shards. */
  private static final int OPERATIONS_PER_TASK = 4096;

  /** The records of a smaller entry miss the CPU's cache too rarely to pay for its other bytes. */
  private static final int MIN_COPIED_ENTRY_BYTES = 1024;

  private final ShardContext context;
  private final ShardState shard;
  private final ShardClock clock;
  private final StreamCache cache;
  private final StoreWriter writer;
  private final Subscriptions subscriptions;
  private final ChangeRecorder recorder;

  private final ArrayDeque<QueuedEntry> undecodedEntries = new ArrayDeque<>();
  private final ArrayDeque<QueuedEntry> decodedEntries = new ArrayDeque<>();
  private final Map<Long, StreamSearch> searchesByAttempt = new HashMap<>();
  private int decodedOperationCount;
  private long backlogBytes;
  private long appliedOperationCount;

  /** The next operation of the first decoded entry. */
  private int operationIndex;

  private boolean started;
  private boolean applying;
  private boolean continuationQueued;
  private LongSupplier provenIndexSource = () -> Long.MAX_VALUE;
  private boolean isRebuildSource;

  private static final class QueuedEntry {
    final long index;
    final byte[] encoded;
    final List<Runnable> callbacks = new ArrayList<>(1);
    @Nullable ShardEntry decoded;
    boolean loadsStarted;
    boolean begun;

    QueuedEntry(long index, byte[] encoded, @Nullable ShardEntry decoded) {
      this.index = index;
      this.encoded = encoded;
      this.decoded = decoded;
    }
  }

  Applier(
      ShardContext context,
      ShardState shard,
      ShardClock clock,
      StreamCache cache,
      StoreWriter writer,
      Subscriptions subscriptions) {
    this.context = context;
    this.shard = shard;
    this.clock = clock;
    this.cache = cache;
    this.writer = writer;
    this.subscriptions = subscriptions;
    this.recorder = new ChangeRecorder(shard, cache, writer, subscriptions, context.counters);
  }

  /** Until this call, entries are only queued and the store is not read. */
  void start() {
    started = true;
    applyEntries();
  }

  void close() {
    started = false;
  }

  /** See {@link ReplicaGroup#getProvenIndex}. */
  public void setProvenIndexSource(LongSupplier source) {
    provenIndexSource = source;
  }

  /** Keeps the shard's unproven entries marked, because a restore among them may be one too. */
  public void markRebuildSource() {
    isRebuildSource = true;
  }

  /** Queues an entry. {@code decoded} is its content if this replica has just proposed it. */
  public void addEntry(long index, byte[] encoded, @Nullable ShardEntry decoded) {
    undecodedEntries.add(new QueuedEntry(index, encoded, decoded));
    backlogBytes += encoded.length;
  }

  public long getOperationCount() {
    return appliedOperationCount;
  }

  /** While the store is behind, the result is so large that the caller adds no entry. */
  public long getBacklogBytes() {
    return writer.isBacklogged(clock.isLeading()) ? Integer.MAX_VALUE : backlogBytes;
  }

  /** Runs {@code callback} once all entries added so far are applied. */
  public void whenApplied(Runnable callback) {
    QueuedEntry last =
        undecodedEntries.isEmpty() ? decodedEntries.peekLast() : undecodedEntries.peekLast();
    if (last == null) {
      callback.run();
    } else {
      last.callbacks.add(callback);
    }
  }

  /** Applies queued entries until one needs a cold row. */
  public void applyEntries() {
    if (applying || continuationQueued) {
      return;
    }
    applying = true;
    int operationCount = 0;
    while (started && operationCount < OPERATIONS_PER_TASK) {
      // Only the next entry, so that its bytes are still in the CPU's cache when it is applied.
      decodeEntries(1);
      QueuedEntry entry = decodedEntries.peek();
      if (entry == null || !applyOperations(entry)) {
        break;
      }
      operationCount += operationIndex;
      finishEntry(decodedEntries.remove());
    }
    applying = false;
    if (operationCount >= OPERATIONS_PER_TASK) {
      continuationQueued = true;
      context.loop.execute(
          () -> {
            continuationQueued = false;
            applyEntries();
          });
    }
  }

  private void decodeEntries(int operationCount) {
    while (!undecodedEntries.isEmpty() && decodedOperationCount < operationCount) {
      QueuedEntry entry = undecodedEntries.remove();
      context.prefetcher.loadEntryBytes(entry.encoded);
      if (entry.decoded == null) {
        entry.decoded = ShardEntry.decode(entry.encoded, context.operationPool);
      }

      decodedOperationCount += entry.decoded.operations().size();
      decodedEntries.add(entry);
    }
  }

  /**
   * Until the shard has logged a restore, notes the first entry that the source cluster may have
   * discarded. The leader that logs the restore takes that time from its own replica.
   */
  private void applyHeader(QueuedEntry queued, ShardEntry entry) {
    boolean precedesRestore = context.precedesRestore(shard);
    if (precedesRestore
        && queued.encoded.length > 0
        && !shard.hasUnprovenEntries()
        && queued.index > provenIndexSource.getAsLong()) {
      shard.recordUnprovenEntries(entry.timeMs());
    }
    entry.applyHeader(shard);
    if (precedesRestore && !context.precedesRestore(shard) && !isRebuildSource) {
      shard.clearUnprovenEntries();
    }
  }

  /** Returns false if an operation has to wait for a row. */
  private boolean applyOperations(QueuedEntry queued) {
    ShardEntry entry = requireNonNull(queued.decoded);
    if (!queued.begun) {
      queued.begun = true;
      writer.beginEntry();
      if (consistsOfSmallAppends(entry, queued.encoded.length)) {
        writer.getFragments().storeEntry(queued.encoded);
      }
      applyHeader(queued, entry);
      context.checkFeatureLevel(shard);
      clock.followEntry(entry.timeMs());
    }
    for (; operationIndex < entry.operations().size(); operationIndex++) {
      if (operationIndex % CachePrefetcher.BATCH_SIZE == 0) {
        prefetchOperations(entry.operations());
      }
      Operation operation = entry.operations().get(operationIndex);
      if (operation.newTimeMs != Operation.UNCHANGED_TIME) {
        shard.advanceTime(operation.newTimeMs);
        clock.followEntry(operation.newTimeMs);
      }
      if ((operation.groupSize > 1
              && !requireGroup(
                  entry.operations().subList(operationIndex, operationIndex + operation.groupSize)))
          || !applyOperation(operation)) {
        startLoads();
        return false;
      }
    }
    return true;
  }

  /** Returns whether a copy of the whole entry takes at most a quarter more than its records. */
  private static boolean consistsOfSmallAppends(ShardEntry entry, int entryBytes) {
    long recordBytes = 0;
    for (Operation operation : entry.operations()) {
      if (operation instanceof AttemptOperation append
          && append.records.getSizeBytes() < AttemptBuffer.RUN_BYTES) {
        recordBytes += append.records.getSizeBytes();
      }
    }
    return entryBytes >= MIN_COPIED_ENTRY_BYTES && recordBytes + recordBytes / 4 >= entryBytes;
  }

  /** Returns whether no operation of {@code group} will wait, so that no read sees a part of it. */
  private boolean requireGroup(List<Operation> group) {
    for (Operation operation : group) {
      writer.captureStream(pinStream((StreamOperation) operation));
      if (!requireRows((StreamOperation) operation)) {
        return false;
      }
    }
    return true;
  }

  private void prefetchOperations(List<Operation> operations) {
    int endIndex = Math.min(operations.size(), operationIndex + CachePrefetcher.BATCH_SIZE);
    context.prefetcher.loadOperationState(
        cache, operations.subList(operationIndex, endIndex), !subscriptions.isEmpty());
  }

  /** Starts to load the cold rows of all decoded operations that are not applied yet. */
  private void startLoads() {
    decodeEntries(MAX_DECODED_OPERATIONS);
    int firstIndex = operationIndex;
    for (QueuedEntry entry : decodedEntries) {
      if (!entry.loadsStarted) {
        entry.loadsStarted = true;
        List<Operation> operations = requireNonNull(entry.decoded).operations();
        operations.subList(firstIndex, operations.size()).forEach(this::startLoads);
      }
      firstIndex = 0;
    }
  }

  private void startLoads(Operation operation) {
    if (operation instanceof StreamOperation streamOperation) {
      requireRows(streamOperation);
    } else if (operation instanceof AttemptOperation attemptOperation
        // A higher number belongs to an unapplied open, which has pinned the stream.
        && attemptOperation.attemptNumber <= shard.getLastAttemptNumber()) {
      requireAttempt(attemptOperation);
    }
  }

  private boolean applyOperation(Operation operation) {
    if (operation instanceof AttemptOperation attemptOperation) {
      return applyAttemptOperation(attemptOperation);
    }
    StreamOperation streamOperation = (StreamOperation) operation;
    CachedStream stream = pinStream(streamOperation);
    // First, because a capture evicts idle producers.
    writer.captureStream(stream);
    if (!requireRows(streamOperation)) {
      return false;
    }
    recorder.applyCommand(operation, stream, streamOperation.command);
    stream.pinCount--;
    context.operations.addEvents(1);
    return true;
  }

  private boolean applyAttemptOperation(AttemptOperation operation) {
    ActiveAttempt attempt = requireAttempt(operation);
    if (attempt == null) {
      return false;
    }
    recorder.applyOperation(operation, attempt);
    context.operations.addEvents(LoadMeter.computeAppendWeight(operation.records.getRecordCount()));
    if (operation.search != null && operation.search.removeOperation()) {
      searchesByAttempt.remove(operation.attemptNumber);
    }
    return true;
  }

  /**
   * Returns the operation's attempt, whose open must be applied, or null while its stream loads. A
   * stream that is not loaded has no unwritten change, so the store knows its name.
   */
  private @Nullable ActiveAttempt requireAttempt(AttemptOperation operation) {
    ActiveAttempt attempt = cache.findAttempt(operation.attemptNumber);
    if (attempt == null) {
      if (operation.search == null) {
        operation.search =
            searchesByAttempt.computeIfAbsent(
                operation.attemptNumber, number -> startSearch(operation.getStreamHash()));
        operation.search.addOperation();
      }
      checkState(
          !operation.search.isComplete(),
          "no stream with hash %s has the logged attempt %s",
          operation.getStreamHash(),
          operation.attemptNumber);
    }
    return attempt;
  }

  private StreamSearch startSearch(long streamHash) {
    StreamSearch search = new StreamSearch();
    cache.readNames(
        streamHash,
        names -> {
          search.loadStreams(names, cache);
          applyEntries();
        });
    return search;
  }

  private CachedStream pinStream(StreamOperation operation) {
    CachedStream stream = operation.stream;
    if (stream == null) {
      stream = cache.getStream(operation.streamName, operation.streamHash, operation.command);
      stream.pinCount++;
      operation.stream = stream;
    }
    return stream;
  }

  private boolean requireRows(StreamOperation operation) {
    CachedStream stream = pinStream(operation);
    return stream.state != null && cache.requireProducer(stream, stream.state, operation.command);
  }

  private void finishEntry(QueuedEntry entry) {
    context.counters.addCount(ShardCounters.Counter.APPLIED_ENTRIES, 1);
    context.counters.addCount(ShardCounters.Counter.APPLIED_OPERATIONS, operationIndex);

    decodedOperationCount -= operationIndex;
    appliedOperationCount += operationIndex;
    operationIndex = 0;
    backlogBytes -= entry.encoded.length;
    writer.endEntry(entry.index);
    entry.callbacks.forEach(Runnable::run);
    for (Operation operation : requireNonNull(entry.decoded).operations()) {
      operation.releaseTo(context.operationPool);
    }
  }
}
