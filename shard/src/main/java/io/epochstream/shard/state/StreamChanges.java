package io.epochstream.shard.state;

import io.epochstream.core.Attempt;
import io.epochstream.core.ProducerState;
import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.core.tier.Extent;
import io.epochstream.shard.store.CommitRow;
import io.epochstream.shard.store.StreamId;
import io.epochstream.shard.store.WriteBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one write batch stores for one stream, besides the stream's row. */
public final class StreamChanges {
  private @Nullable ProducerState owner;
  private @Nullable Map<String, ProducerState> otherProducers;

  /** The stream's earliest entry in {@link UnwrittenDeadlines}. */
  long queuedDeadlineMs = StreamState.NO_DEADLINE;

  /** The part of the stream's size that the batch has counted as unwritten bytes. */
  long pinnedBytes;

  /** The latest commit row. Most streams have no other. */
  @Nullable UnwrittenCommits lastCommits;

  private @Nullable List<UnwrittenCommits> earlierCommits;

  /** The captured rows of evicted producers. They serve loads until the batch is in the store. */
  @Nullable Map<String, byte[]> evictedProducerRows;

  /** The extents of a recalled stream. They serve reads until the batch is in the store. */
  public List<Extent> recalledExtents = List.of();

  /** Returns whether {@code commit} starts a new row. */
  boolean addCommit(FragmentTable fragments, CommitRow commit, AttemptBuffer buffer) {
    if (lastCommits != null) {
      if (lastCommits.tryAddCommit(commit, buffer)) {
        return false;
      }
      if (earlierCommits == null) {
        earlierCommits = new ArrayList<>(2);
      }
      earlierCommits.add(lastCommits);
    }
    lastCommits = new UnwrittenCommits(fragments, commit, buffer);
    return true;
  }

  /** Passes the commit rows to {@code action} in offset order. */
  public void forEachCommitRow(Consumer<UnwrittenCommits> action) {
    if (earlierCommits != null) {
      earlierCommits.forEach(action);
    }
    if (lastCommits != null) {
      action.accept(lastCommits);
    }
  }

  /** Returns whether {@code producer} is new in this batch, and needs memory of its own. */
  boolean addProducer(ProducerState producer) {
    if (producer.isOwner()) {
      owner = producer;
      return false;
    }
    if (otherProducers == null) {
      otherProducers = new LinkedHashMap<>(2);
    }
    return otherProducers.put(producer.getName(), producer) == null;
  }

  /**
   * Encodes these changes, and the current rows of {@code stream}, into {@code rows}.
   *
   * @param attemptListener gets the undecided attempts of the changed producers
   */
  void capture(CachedStream stream, WriteBatch rows, Consumer<Attempt> attemptListener) {
    StreamState state = stream.getState();
    StreamId id = stream.getId();
    rows.putStream(stream.getHash(), state, stream.indexedDeadlineMs);
    stream.indexedDeadlineMs = state.getNextDeadlineMs();
    if ((state.exists() && !state.hasEnded()) || state.getProducerRowCount() > 0) {
      captureProducers(stream, id, rows);
    }
    forEachCommitRow(commits -> commits.captureRows(id, rows));
    forEachProducer(producer -> producer.getAttempts().forEach(attemptListener));
    owner = null;
    otherProducers = null;
  }

  private void forEachProducer(Consumer<ProducerState> action) {
    if (owner != null) {
      action.accept(owner);
    }
    if (otherProducers != null) {
      otherProducers.values().forEach(action);
    }
  }

  private void captureProducers(CachedStream stream, StreamId id, WriteBatch rows) {
    if (StreamCache.hasManyIdleProducers(stream.getState())) {
      evictedProducerRows = new HashMap<>();
      StreamCache.evictIdleProducers(stream);
    }
    forEachProducer(producer -> captureProducer(stream, id, producer, rows));
  }

  private void captureProducer(
      CachedStream stream, StreamId id, ProducerState producer, WriteBatch rows) {
    String name = producer.getName();
    if (producer.isActive()) {
      rows.putActiveProducer(id, stream.name, name, RowCodec.encodeProducer(producer));
      stream.addActiveProducerRow(name);
      return;
    }
    if (stream.removeActiveProducerRow(name)) {
      rows.deleteActiveProducer(id, name);
    }
    if (!producer.isOwner()) {
      byte[] row = RowCodec.encodeProducer(producer);
      rows.putIdleProducer(stream.getProducersId(), name, row);
      if (evictedProducerRows != null) {
        evictedProducerRows.put(name, row);
      }
    }
  }

  void discardProducers() {
    owner = null;
    otherProducers = null;
    evictedProducerRows = null;
  }

  void discardRecords() {
    lastCommits = null;
    earlierCommits = null;
    recalledExtents = List.of();
  }
}
