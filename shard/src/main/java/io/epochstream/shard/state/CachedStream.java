package io.epochstream.shard.state;

import static java.util.Objects.requireNonNull;

import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.memory.ChainedTable;
import io.epochstream.shard.store.StreamId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A stream name in memory: its applied state, and what the store lacks of it. */
public final class CachedStream extends ChainedTable.Entry<CachedStream> {
  public final String name;
  private final int hash;

  /** The applied state, or null until the stream's rows are loaded. */
  public @Nullable StreamState state;

  /**
   * The leader's view of {@link #state}, or null. An {@link AttemptHandle} is valid only for it.
   */
  public @Nullable StreamState speculativeState;

  /** The changes since the latest write batch was sealed, or null if there is none. */
  @Nullable StreamChanges openChanges;

  /** The changes in the write batch that is on its way to the store, or null. */
  @Nullable StreamChanges sealedChanges;

  /** Whether the sealed write batch has yet to encode this stream, which must not change first. */
  boolean awaitsCapture;

  /** The stream's deadline row and active producer rows, as of its latest capture. */
  long indexedDeadlineMs = StreamState.NO_DEADLINE;

  private boolean hasActiveOwnerRow;
  private @Nullable Set<String> otherActiveProducerRows;

  /** The number of unapplied operations in committed entries, and of a follower's reads. */
  public int pinCount;

  /** The number of the leader's requests and proposed operations. */
  public int leaderPinCount;

  /** The leader's requests that wait for a row, or behind one that does; otherwise null. */
  public @Nullable ArrayDeque<BlockedRequest> blockedRequests;

  /** The cached result of {@link Subscriptions#findFirst}, if {@link #firstSubscriptionKnown}. */
  Subscriptions.@Nullable Subscription firstSubscription;

  boolean firstSubscriptionKnown;

  long lastUseMs;

  /** The stream's estimated size, without {@link #residentBytes}. */
  long accountedBytes;

  /** The size of the active producers if it keeps the stream in memory, and otherwise 0. */
  long residentBytes;

  /** Whether a producer row was loaded since eviction last considered the stream. */
  boolean hasLoadedProducer;

  /** Rises when a producer row that is being read may have become stale. */
  int producerGeneration;

  /** The stream's row while it is archived, if this entry has applied that. */
  byte @Nullable [] archivedRow;

  /** Rises when the stream is archived or recalled, which invalidates a running read's miss. */
  public int archiveVersion;

  CachedStream(String name, long hash) {
    super(computeKey(name, hash));
    this.hash = (int) hash;
    this.name = name;
  }

  /**
   * Returns the key of a stream in the caches. The generations of a name share their hash, and must
   * not share a bucket.
   */
  static long computeKey(String name, long hash) {
    return StreamNames.isPlain(name)
        ? hash
        : hash ^ Integer.toUnsignedLong(HashCommon.mix(name.hashCode()));
  }

  public long getHash() {
    return Integer.toUnsignedLong(hash);
  }

  public StreamState getState() {
    return requireNonNull(state, "the stream is not loaded");
  }

  /** Returns the state that a listing shows, which archiving does not change. */
  public StreamState getListedState() {
    return archivedRow == null ? getState() : RowCodec.decodeStream(name, archivedRow);
  }

  /** Returns the state that includes the leader's operations in flight. */
  public StreamState getSpeculativeState() {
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

  public StreamId getId() {
    return new StreamId(getHash(), getState().getStorageIncarnation());
  }

  /** Returns the id in the keys of the idle producers' rows. */
  StreamId getProducersId() {
    return new StreamId(getHash(), getState().getProducersIncarnation());
  }

  void addActiveProducerRow(String producer) {
    if (producer.equals(AttemptId.DEFAULT_PRODUCER)) {
      hasActiveOwnerRow = true;
      return;
    }
    if (otherActiveProducerRows == null) {
      otherActiveProducerRows = new ObjectOpenHashSet<>(1);
    }
    otherActiveProducerRows.add(producer);
  }

  /** Returns whether {@code producer} had an active row. */
  boolean removeActiveProducerRow(String producer) {
    if (hasActiveOwnerRow && producer.equals(AttemptId.DEFAULT_PRODUCER)) {
      hasActiveOwnerRow = false;
      return true;
    }
    return otherActiveProducerRows != null && otherActiveProducerRows.remove(producer);
  }

  /** Removes all active producer rows, and passes the name of each to {@code action}. */
  void drainActiveProducerRows(Consumer<String> action) {
    if (removeActiveProducerRow(AttemptId.DEFAULT_PRODUCER)) {
      action.accept(AttemptId.DEFAULT_PRODUCER);
    }
    if (otherActiveProducerRows != null) {
      otherActiveProducerRows.forEach(action);
      otherActiveProducerRows = null;
    }
  }

  /** Returns the changes that the store may lack, oldest first. */
  public List<StreamChanges> listUnwrittenChanges() {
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
        && pinCount == 0
        && leaderPinCount == 0
        && openChanges == null
        && sealedChanges == null;
  }
}
