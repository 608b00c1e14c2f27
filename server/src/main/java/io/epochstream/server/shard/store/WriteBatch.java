package io.epochstream.server.shard.store;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one shard between two applied indexes. The shard loop fills the batch, then hands
 * it to the write executor, which builds the chunks and stores everything atomically.
 */
public final class WriteBatch {

  private static final int INDEX_BITS = Long.SIZE - RowKind.PREFIX_BYTES * Byte.SIZE;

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
    store.write(sortByKeyPrefix());
    return mutations.size();
  }

  /**
   * Returns the mutations by kind and hash, and otherwise in their order. They are then cheaper to
   * insert, and a snapshot reads each batch sequentially. Sorting numbers avoids a cache miss for
   * each comparison.
   */
  private List<Mutation> sortByKeyPrefix() {
    checkState(mutations.size() < 1 << INDEX_BITS, "a batch has %s rows", mutations.size());
    long[] sortKeys = new long[mutations.size()];
    for (int i = 0; i < sortKeys.length; i++) {
      byte[] key = mutations.get(i).key();
      sortKeys[i] = ((((long) key[0] << Integer.SIZE) | RowKind.getHash(key)) << INDEX_BITS) | i;
    }
    Arrays.sort(sortKeys);
    List<Mutation> sorted = new ArrayList<>(sortKeys.length);
    for (long sortKey : sortKeys) {
      sorted.add(mutations.get((int) sortKey & ((1 << INDEX_BITS) - 1)));
    }
    return sorted;
  }

  private void setRow(byte[] key, byte @Nullable [] value) {
    mutations.add(
        value == null
            ? new Mutation.Delete(Table.STATE, key)
            : new Mutation.Put(Table.STATE, key, value));
  }
}
