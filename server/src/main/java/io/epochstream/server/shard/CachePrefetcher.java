package io.epochstream.server.shard;

import static io.epochstream.core.StatePrefetcher.readReference;
import static java.util.Objects.requireNonNull;

import io.epochstream.core.StatePrefetcher;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Extends {@link StatePrefetcher} to the objects of a {@link StreamCache}, and follows its rules.
 * Owned by the shard loop.
 */
public final class CachePrefetcher {
  /** The number of commands whose objects fit the CPU's cache and TLB together. */
  public static final int BATCH_SIZE = 256;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_ENTRY_BYTES = 256 << 10;

  private final StatePrefetcher states = new StatePrefetcher();
  private final List<AttemptHandle> appendHandles = new ArrayList<>();
  private final List<AttemptHandle> otherHandles = new ArrayList<>();
  private final List<ActiveAttempt> attempts = new ArrayList<>();
  private final List<UnwrittenCommits> commits = new ArrayList<>();

  /** Streams of which the object itself is needed, and streams that are needed with their state. */
  private final List<CachedStream> pinnedStreams = new ArrayList<>();

  private final List<CachedStream> streams = new ArrayList<>();

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the reads.
  private long checksum;

  /** Loads the state of the requests that {@link ShardService#addToPrefetcher} has added. */
  public void loadRequestState() {
    checksum = loadHandles(appendHandles) + loadHandles(otherHandles);
    for (AttemptHandle handle : appendHandles) {
      if (handle.stream != null) {
        pinnedStreams.add(handle.stream);
        states.addAppend(handle.getView(), handle.getAttempt());
      }
    }
    for (AttemptHandle handle : otherHandles) {
      if (handle.stream != null) {
        pinnedStreams.add(handle.stream);
        states.addStream(handle.getView());
      }
    }
    checksum += loadNames() + loadStreamState();
    appendHandles.clear();
    otherHandles.clear();
  }

  void addRequest(StreamCache cache, Request request, long hash, @Nullable AttemptHandle handle) {
    if (handle == null || request instanceof Command.Open) {
      addIfPresent(streams, cache.guessStream(hash));
    } else {
      (request instanceof Command.Append ? appendHandles : otherHandles).add(handle);
    }
  }

  /** Loads the applied state that {@code operations} will change. */
  void loadOperationState(StreamCache cache, List<Operation> operations) {
    for (Operation operation : operations) {
      if (operation instanceof AttemptOperation numbered) {
        addIfPresent(attempts, cache.guessAttempt(numbered.attemptNumber));
      } else {
        addIfPresent(streams, cache.guessStream(((StreamOperation) operation).streamHash));
      }
    }
    checksum = loadAttempts() + loadNames();
    for (Operation operation : operations) {
      ActiveAttempt active =
          operation instanceof AttemptOperation numbered
              ? cache.findAttempt(numbered.attemptNumber)
              : null;
      if (active != null && operation.isAppend() && active.isAttached()) {
        states.addAppend(active.streamState, active.getAttempt());
        addIfPresent(pinnedStreams, operation.pinnedStream);
      } else if (active != null) {
        streams.add(active.stream);
      }
    }
    checksum += loadStreamState();
  }

  /** Decoding skips from one operation to the next, and would wait for memory at each. */
  void loadEntryBytes(byte[] entry) {
    long sum = 0;
    for (int i = 0; i < Math.min(entry.length, MAX_ENTRY_BYTES); i += CACHE_LINE_BYTES) {
      sum += entry[i];
    }
    checksum = sum;
  }

  void loadCachedStreams(List<CachedStream> cachedStreams) {
    streams.addAll(cachedStreams);
    checksum = loadNames() + loadStreamState();
  }

  /** Loads the state and the sealed changes of {@code sealedStreams}. */
  void loadSealedChanges(List<CachedStream> sealedStreams) {
    streams.addAll(sealedStreams);
    long sum = loadNames();
    for (CachedStream stream : streams) {
      sum += readReference(requireNonNull(stream.sealedChanges).lastCommits);
    }
    for (CachedStream stream : streams) {
      addIfPresent(commits, requireNonNull(stream.sealedChanges).lastCommits);
    }
    checksum = sum + loadStreamState();
  }

  private static long loadHandles(List<AttemptHandle> handles) {
    long sum = 0;
    for (AttemptHandle handle : handles) {
      sum += readReference(handle.stream);
    }
    return sum;
  }

  private long loadAttempts() {
    long sum = 0;
    for (ActiveAttempt active : attempts) {
      sum += active.getSizeBytes() + readReference(active.getAttempt());
    }
    attempts.clear();
    return sum;
  }

  private static long loadStreams(List<CachedStream> cachedStreams) {
    long sum = 0;
    for (CachedStream stream : cachedStreams) {
      sum +=
          stream.leaderPinCount
              + readReference(stream.name)
              + readReference(stream.blockedRequests);
    }
    return sum;
  }

  private long loadNames() {
    long sum = loadStreams(streams);
    for (CachedStream stream : streams) {
      sum += stream.name.length();
    }
    return sum;
  }

  private long loadStreamState() {
    long sum = loadStreams(pinnedStreams) + loadStreams(streams);
    pinnedStreams.clear();
    for (CachedStream stream : streams) {
      sum += stream.openChanges == null ? 0 : readReference(stream.openChanges.lastCommits);
    }
    for (CachedStream stream : streams) {
      if (stream.openChanges != null) {
        addIfPresent(commits, stream.openChanges.lastCommits);
      }
    }
    for (UnwrittenCommits row : commits) {
      sum += row.endOffset;
    }
    commits.clear();
    for (CachedStream stream : streams) {
      if (stream.state != null) {
        states.addStream(stream.state);
      }
    }
    streams.clear();
    return sum + states.loadState();
  }

  private static <T> void addIfPresent(List<T> list, @Nullable T element) {
    if (element != null) {
      list.add(element);
    }
  }
}
