package io.epochstream.server.shard;

import static java.util.Objects.requireNonNull;

import io.epochstream.core.StreamState;
import io.epochstream.protocol.StreamHash;
import io.epochstream.server.shard.store.StreamId;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A stream name in memory: its applied state, and what the store lacks of it. */
final class CachedStream {
  final String name;
  final long hash;

  /** Null until the stream's rows are loaded. */
  @Nullable StreamState state;

  /**
   * The leader's view of {@link #state}, or null. An {@link AttemptHandle} is valid only for it.
   */
  @Nullable StreamState speculativeState;

  /** The changes since the latest write batch was sealed, or null if there is none. */
  @Nullable StreamChanges openChanges;

  /** The changes in the write batch that is on its way to the store, or null. */
  @Nullable StreamChanges sealedChanges;

  /** Whether the sealed write batch has yet to encode this stream, which must not change first. */
  boolean awaitsCapture;

  /** The stream's deadline row and active producer rows, as of its latest capture. */
  long indexedDeadlineMs = StreamState.NO_DEADLINE;

  final Set<String> activeProducerRows = new ObjectOpenHashSet<>(1);

  /** The number of unapplied operations in committed entries. */
  int applierPinCount;

  /** The number of the leader's requests and proposed operations. */
  int leaderPinCount;

  /** The leader's requests that wait for a row, or behind one that does; otherwise null. */
  @Nullable ArrayDeque<Leader.BlockedRequest> blockedRequests;

  /** The cached result of {@link Subscriptions#getSubscriptions}, or null if it is unknown. */
  @Nullable List<Subscriptions.Subscription> subscriptions;

  long lastUseMs;
  long accountedBytes;

  /** Rises when a producer row that is being read may have become stale. */
  int producerGeneration;

  CachedStream(String name) {
    this.name = name;
    this.hash = StreamHash.hashName(name);
  }

  StreamState getState() {
    return requireNonNull(state, "the stream is not loaded");
  }

  /** Returns the state that includes the leader's operations in flight. */
  StreamState getSpeculativeState() {
    if (speculativeState == null) {
      speculativeState = getState().getSpeculative();
    }
    return speculativeState;
  }

  void discardSpeculativeState() {
    if (speculativeState != null) {
      speculativeState = null;
      getState().discardSpeculative();
    }
  }

  StreamId getId() {
    return new StreamId(hash, getState().getIncarnation());
  }

  /** Returns the changes that the store may lack, oldest first. */
  List<StreamChanges> listUnwrittenChanges() {
    List<StreamChanges> changes = new ArrayList<>(2);
    if (sealedChanges != null) {
      changes.add(sealedChanges);
    }
    if (openChanges != null) {
      changes.add(openChanges);
    }
    return changes;
  }

  boolean isEvictable() {
    return state != null
        && applierPinCount == 0
        && leaderPinCount == 0
        && openChanges == null
        && sealedChanges == null;
  }
}
