package io.epochstream.server.shard;

import io.epochstream.core.ProducerState;
import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.server.shard.store.CommitRow;
import io.epochstream.server.shard.store.StreamId;
import io.epochstream.server.shard.store.WriteBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one write batch stores for one stream, besides the stream's row. */
final class StreamChanges {
  private @Nullable ProducerState owner;
  private @Nullable Map<String, ProducerState> otherProducers;
  final List<AttemptBuffer> buffers = new ArrayList<>(1);

  /** Consecutive commits in offset order. */
  final List<Commit> commits = new ArrayList<>(0);

  /** The captured rows of evicted producers. They serve loads until the batch is in the store. */
  @Nullable Map<String, byte[]> evictedProducerRows;

  /** A commit, with those of its records that were in memory. */
  record Commit(CommitRow row, AttemptBuffer buffer) {}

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

  /** Encodes these changes, and the current rows of {@code stream}, into {@code rows}. */
  void capture(CachedStream stream, WriteBatch rows) {
    StreamState state = stream.getState();
    StreamId id = stream.getId();
    rows.putStream(stream.getHash(), state, stream.indexedDeadlineMs);
    stream.indexedDeadlineMs = state.getNextDeadlineMs();
    if (state.exists() && !state.hasEnded()) {
      captureProducers(stream, id, rows);
    }
    owner = null;
    otherProducers = null;
    for (Commit commit : commits) {
      rows.putCommit(id, commit.row());
    }
    for (AttemptBuffer buffer : buffers) {
      if (buffer.hasUncapturedRecords()) {
        rows.putRecords(id, buffer.getAttemptNumber(), buffer.captureRecords());
      }
    }
  }

  private void captureProducers(CachedStream stream, StreamId id, WriteBatch rows) {
    if (StreamCache.hasManyIdleProducers(stream.getState())) {
      evictedProducerRows = new HashMap<>();
      StreamCache.evictIdleProducers(stream);
    }
    if (owner != null) {
      captureProducer(stream, id, owner, rows);
    }
    if (otherProducers != null) {
      otherProducers.values().forEach(producer -> captureProducer(stream, id, producer, rows));
    }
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
      rows.putIdleProducer(id, name, row);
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
    buffers.clear();
    commits.clear();
  }
}
