package io.epochstream.shard.state;

import static io.epochstream.core.StatePrefetcher.readReference;

import io.epochstream.core.StatePrefetcher;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.runtime.Cancellable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Extends {@link StatePrefetcher} to the objects of a {@link StreamCache}, and follows its rules.
 * Owned by the shard loop.
 */
public final class CachePrefetcher {
  /** The most requests or operations that one load may cover. */
  public static final int BATCH_SIZE = StatePrefetcher.BATCH_SIZE;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_ENTRY_BYTES = 256 << 10;

  private static final int MAX_RECORD_BYTES = 512;

  private final StatePrefetcher states = new StatePrefetcher();

  // Parallel arrays.
  private final AttemptHandle[] handles = new AttemptHandle[BATCH_SIZE];
  private final Request[] requests = new Request[BATCH_SIZE];
  private int handleCount;

  private final RecordBatch[] batches = new RecordBatch[BATCH_SIZE];

  private final ActiveAttempt[] attempts = new ActiveAttempt[BATCH_SIZE];
  private final long[] attemptNumbers = new long[BATCH_SIZE];
  private final StreamChanges[] changes = new StreamChanges[BATCH_SIZE];

  /** Streams of which only the object itself is needed. */
  private final StreamBatch pinnedStreams = new StreamBatch();

  /** Streams that a command finds by name. */
  private final StreamBatch namedStreams = new StreamBatch();

  /** Streams that are needed with their state, and those that also need the outcome history. */
  private final StreamBatch changingStreams = new StreamBatch();

  private final StreamBatch committingStreams = new StreamBatch();

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the reads.
  private long checksum;

  public void addRequest(
      StreamCache cache, Request request, long hash, @Nullable AttemptHandle handle) {
    if (handle == null || request instanceof Command.Open) {
      String name =
          request instanceof Command command
              ? command.stream()
              : request instanceof Query.StreamQuery query ? query.stream() : "";
      namedStreams.addBucket(cache, CachedStream.computeKey(name, hash));
    } else if (handleCount < BATCH_SIZE) {
      requests[handleCount] = request;
      handles[handleCount++] = handle;
    }
  }

  /** Loads the state of the requests that {@link ShardService#addToPrefetcher} has added. */
  public void loadRequestState() {
    long sum = 0;
    for (int i = 0; i < handleCount; i++) {
      sum += handles[i].deadlineMs + readReference(handles[i].stream);
    }
    sum += namedStreams.loadBuckets() + loadRecords();
    for (int i = 0; i < handleCount; i++) {
      AttemptHandle handle = handles[i];
      pinnedStreams.addStream(handle.stream);
      if (handle.stream != null && requests[i] instanceof Command.Append) {
        states.addAppend(handle.getView(), handle.getAttempt());
      } else if (handle.stream != null) {
        states.addStream(handle.getView(), requests[i] instanceof Command.Commit);
      }
    }
    Arrays.fill(handles, 0, handleCount, null);
    Arrays.fill(requests, 0, handleCount, null);
    handleCount = 0;
    namedStreams.addStates(/* needsHistory= */ true);
    checksum = sum + finishLoads(/* notifies= */ false);
  }

  /** The records of appends are in the cache of an I/O loop's CPU. */
  private long loadRecords() {
    int count = 0;
    for (int i = 0; i < handleCount; i++) {
      if (requests[i] instanceof Command.Append append) {
        batches[count++] = append.records();
      }
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      byte[] array = batches[i].getArray();
      int start = batches[i].getArrayOffset();
      int end = start + Math.min(batches[i].getSizeBytes(), MAX_RECORD_BYTES);
      for (int index = start; index < end; index += CACHE_LINE_BYTES) {
        sum += array[index];
      }
    }
    Arrays.fill(batches, 0, count, null);
    return sum;
  }

  /** Loads the applied state that {@code operations} will change. */
  void loadOperationState(StreamCache cache, List<Operation> operations, boolean hasSubscribers) {
    int attemptCount = 0;
    for (Operation operation : operations) {
      if (operation instanceof AttemptOperation numbered) {
        ActiveAttempt active = cache.getAttemptBucketHead(numbered.attemptNumber);
        if (active != null) {
          attemptNumbers[attemptCount] = numbered.attemptNumber;
          attempts[attemptCount++] = active;
        }
      } else {
        StreamOperation named = (StreamOperation) operation;
        namedStreams.addBucket(cache, CachedStream.computeKey(named.streamName, named.streamHash));
      }
    }
    long sum = loadAttemptBuckets(attemptCount) + namedStreams.loadBuckets();
    int commitCount = 0;
    for (Operation operation : operations) {
      if (operation instanceof AttemptOperation numbered) {
        ActiveAttempt active = cache.findAttempt(numbered.attemptNumber);
        if (active != null && numbered.isCommit()) {
          committingStreams.addStream(active.stream);
          attempts[commitCount++] = active;
        } else if (active != null && numbered.isAppend() && active.isAttached()) {
          states.addAppend(active.streamState, active.getAttempt());
          pinnedStreams.addStream(
              hasSubscribers && active.mayHaveSubscriber ? active.stream : operation.pinnedStream);
        } else if (active != null) {
          changingStreams.addStream(active.stream);
        }
      }
    }
    sum += changingStreams.loadStreams() + committingStreams.loadStreams();
    for (int i = 0; i < commitCount; i++) {
      sum += attempts[i].readLastFragment();
    }
    Arrays.fill(attempts, 0, attemptCount, null);
    namedStreams.addStates(/* needsHistory= */ false);
    changingStreams.addStates(/* needsHistory= */ false);
    committingStreams.addStates(/* needsHistory= */ true);
    sum += namedStreams.loadOpenChanges() + changingStreams.loadOpenChanges();
    checksum =
        sum + committingStreams.loadCommitRows(/* sealed= */ false) + finishLoads(hasSubscribers);
  }

  /** Decoding skips from one operation to the next, and would wait for memory at each. */
  void loadEntryBytes(byte[] entry) {
    long sum = 0;
    for (int i = 0; i < Math.min(entry.length, MAX_ENTRY_BYTES); i += CACHE_LINE_BYTES) {
      sum += entry[i];
    }
    checksum = sum;
  }

  /** Loads the state of {@code cachedStreams}, and any sealed changes. */
  public void loadCachedStreams(List<CachedStream> cachedStreams) {
    cachedStreams.forEach(namedStreams::addStream);
    long sum = namedStreams.loadStreams();
    namedStreams.addStates(/* needsHistory= */ true);
    checksum =
        sum + namedStreams.loadCommitRows(/* sealed= */ true) + finishLoads(/* notifies= */ false);
  }

  /** Replaces each bucket's head by its successor if that is the attempt sought, and loads them. */
  private long loadAttemptBuckets(int count) {
    long sum = loadAttempts(count);
    for (int i = 0; i < count; i++) {
      ActiveAttempt next = attempts[i].nextInBucket;
      if (attempts[i].key != attemptNumbers[i] && next != null) {
        attempts[i] = next;
      }
    }
    sum += loadAttempts(count);
    for (int i = 0; i < count; i++) {
      sum += attempts[i].readNextSlot();
    }
    return sum;
  }

  private long loadAttempts(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      ActiveAttempt active = attempts[i];
      sum += active.key + active.getSizeBytes() + readReference(active.getAttempt());
    }
    return sum;
  }

  private long finishLoads(boolean notifies) {
    long sum = pinnedStreams.loadStreams() + namedStreams.loadNames() + states.loadState();
    if (notifies) {
      sum += pinnedStreams.loadSubscriptions() + committingStreams.loadSubscriptions();
    }
    pinnedStreams.clear();
    namedStreams.clear();
    changingStreams.clear();
    committingStreams.clear();
    return sum;
  }

  /** Up to {@link #BATCH_SIZE} streams. {@link #loadStreams} must precede the other loads. */
  private final class StreamBatch {
    private final CachedStream[] streams = new CachedStream[BATCH_SIZE];
    private final long[] keys = new long[BATCH_SIZE];
    private int count;

    /** Adds the first stream in the bucket of {@code key}, for {@link #loadBuckets}. */
    void addBucket(StreamCache cache, long key) {
      if (count < BATCH_SIZE) {
        keys[count] = key;
        addStream(cache.getStreamBucketHead(key));
      }
    }

    /** Like {@link #loadStreams}. Up to a fifth of the streams are second in their bucket. */
    long loadBuckets() {
      long sum = loadStreams();
      for (int i = 0; i < count; i++) {
        CachedStream next = streams[i].nextInBucket;
        if (streams[i].key != keys[i] && next != null) {
          streams[i] = next;
        }
      }
      return sum + loadStreams();
    }

    void addStream(@Nullable CachedStream stream) {
      if (stream != null && count < BATCH_SIZE) {
        streams[count++] = stream;
      }
    }

    long loadStreams() {
      long sum = 0;
      for (int i = 0; i < count; i++) {
        CachedStream stream = streams[i];
        sum += stream.key + readReference(stream.name) + readReference(stream.firstSubscription);
        sum += stream.pinCount + stream.residentBytes + (stream.firstSubscriptionKnown ? 1 : 0);
      }
      return sum;
    }

    long loadSubscriptions() {
      long sum = 0;
      for (int i = 0; i < count; i++) {
        Subscriptions.Subscription first = streams[i].firstSubscription;
        sum += first == null ? 0 : readReference(first.subscriber);
      }
      for (int i = 0; i < count; i++) {
        Subscriptions.Subscription first = streams[i].firstSubscription;
        sum += first != null && first.subscriber instanceof Cancellable ? 1 : 0;
      }
      return sum;
    }

    long loadNames() {
      long sum = 0;
      for (int i = 0; i < count; i++) {
        sum += streams[i].name.length();
      }
      return sum;
    }

    void addStates(boolean needsHistory) {
      for (int i = 0; i < count; i++) {
        StreamState state = streams[i].state;
        if (state != null) {
          states.addStream(state, needsHistory);
        }
      }
    }

    long loadOpenChanges() {
      long sum = 0;
      for (int i = 0; i < count; i++) {
        StreamChanges openChanges = streams[i].openChanges;
        sum +=
            openChanges == null
                ? 0
                : openChanges.queuedDeadlineMs + readReference(openChanges.evictedProducerRows);
      }
      return sum;
    }

    long loadCommitRows(boolean sealed) {
      int changeCount = 0;
      for (int i = 0; i < count; i++) {
        StreamChanges streamChanges = sealed ? streams[i].sealedChanges : streams[i].openChanges;
        if (streamChanges != null) {
          changes[changeCount++] = streamChanges;
        }
      }
      long sum = 0;
      for (int i = 0; i < changeCount; i++) {
        sum += changes[i].queuedDeadlineMs + readReference(changes[i].evictedProducerRows);
      }
      for (int i = 0; i < changeCount; i++) {
        UnwrittenCommits row = changes[i].lastCommits;
        sum += row == null ? 0 : row.endOffset + row.getSizeBytes();
      }
      for (int i = 0; i < changeCount && !sealed; i++) {
        UnwrittenCommits row = changes[i].lastCommits;
        sum += row == null ? 0 : row.readLastFragment();
      }
      Arrays.fill(changes, 0, changeCount, null);
      return sum;
    }

    void clear() {
      Arrays.fill(streams, 0, count, null);
      count = 0;
    }
  }
}
