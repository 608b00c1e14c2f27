package io.epochstream.server.shard.store;

import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one shard between two applied indexes. The shard loop fills the batch, then hands
 * it to the write executor, which builds the chunks and stores everything atomically.
 */
public final class WriteBatch {

  private static final Comparator<Mutation> KEY_ORDER =
      (left, right) -> Arrays.compareUnsigned(left.key(), right.key());

  private static final byte[] EMPTY_VALUE = new byte[0];

  private final ShardRoute route;
  private final List<Mutation> mutations = new ArrayList<>();

  /** Encodings of immutable inputs, which run on the write executor and add to the mutations. */
  private final List<Runnable> deferredEncodings = new ArrayList<>();

  private final RecordRows recordRows = new RecordRows(mutations);

  public WriteBatch(ShardRoute route) {
    this.route = route;
  }

  public void putShard(ShardRow row) {
    mutations.add(row.toMutation());
  }

  /** Stores the stream's row, and moves its deadline row from {@code indexedDeadlineMs}. */
  public void putStream(long hash, StreamState stream, long indexedDeadlineMs) {
    String name = stream.getName();
    setRow(RowKind.STREAM.createNamedKey(name, hash), RowCodec.encodeStream(stream));
    long deadlineMs = stream.getNextDeadlineMs();
    if (deadlineMs != indexedDeadlineMs) {
      setDeadlineRow(name, indexedDeadlineMs, null);
      setDeadlineRow(name, deadlineMs, EMPTY_VALUE);
    }
  }

  private void setDeadlineRow(String name, long deadlineMs, byte @Nullable [] value) {
    if (deadlineMs != StreamState.NO_DEADLINE) {
      setRow(new Deadline(deadlineMs, name).getKey(route), value);
    }
  }

  public void putActiveProducer(StreamId stream, String streamName, String producer, byte[] row) {
    setRow(
        stream.getProducerKey(RowKind.ACTIVE_PRODUCER, producer),
        new ActiveProducerRow(streamName, row).encode());
  }

  public void deleteActiveProducer(StreamId stream, String producer) {
    setRow(stream.getProducerKey(RowKind.ACTIVE_PRODUCER, producer), null);
  }

  public void putIdleProducer(StreamId stream, String producer, byte[] row) {
    setRow(stream.getProducerKey(RowKind.IDLE_PRODUCER, producer), row);
  }

  /** Stores a commit with its attempt's unwritten records. Call it in the order of the offsets. */
  public void putCommit(StreamId stream, CommitRow row, BufferedRecords records) {
    deferredEncodings.add(() -> recordRows.addCommit(stream, row, records));
  }

  public void putRecords(StreamId stream, long attemptNumber, BufferedRecords records) {
    deferredEncodings.add(() -> recordRows.addChunks(stream, attemptNumber, records));
  }

  public void putGarbage(Garbage garbage) {
    mutations.add(garbage.toMutation());
  }

  /** Stores the batch and returns its mutation count. Blocks. */
  public int writeTo(KeyValueStore store) {
    deferredEncodings.forEach(Runnable::run);
    recordRows.finishCommitRow();
    // Sorted rows are cheaper to insert, and keep a snapshot's reads sequential.
    mutations.sort(KEY_ORDER);
    store.write(mutations);
    return mutations.size();
  }

  private void setRow(byte[] key, byte @Nullable [] value) {
    mutations.add(
        value == null
            ? new Mutation.Delete(Table.STATE, key)
            : new Mutation.Put(Table.STATE, key, value));
  }
}
