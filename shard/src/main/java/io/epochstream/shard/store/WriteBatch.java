package io.epochstream.shard.store;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.core.tier.Extent;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

  /** The key prefix and the index of each mutation. */
  private final LongArrayList sortKeys = new LongArrayList();

  private List<FeedRows.TimedEntry> feedEntries = List.of();
  private long firstFeedSequence;

  public WriteBatch(ShardRoute route) {
    this.route = route;
  }

  public void putShard(ShardRow row) {
    addMutation(row.toMutation());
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

  /**
   * Indexes the generation {@code name} by its incarnation, or removes the index row if {@code
   * name} is null.
   */
  public void setGeneration(StreamId stream, @Nullable String name) {
    setRow(
        RowKind.GENERATION.createKey(stream.hash(), stream.incarnation()),
        name == null
            ? null
            : ValueFormat.encodeValue(name.length(), output -> Fields.writeString(output, name)));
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

  /** Stores consecutive {@code commits}, which are encoded as {@link RecordRows} describes. */
  public void putCommits(StreamId stream, long endOffset, ScatteredBytes commits) {
    addMutation(RecordRows.createCommitRow(stream, endOffset, commits));
  }

  public void putRecords(StreamId stream, long attemptNumber, BufferedRecords records) {
    if (!records.runs().isEmpty()) {
      deferredEncodings.add(
          () -> RecordRows.addChunks(stream, attemptNumber, records, this::addMutation));
    }
  }

  public void putExtent(StreamId stream, Extent extent) {
    setRow(stream.getExtentKey(extent.endOffset()), ExtentRows.encodeExtent(extent));
  }

  public void deleteExtent(StreamId stream, long endOffset) {
    setRow(stream.getExtentKey(endOffset), null);
  }

  /** Stores the feed {@code entries} that precede {@code endSequence}. They must not change. */
  public void putFeedEntries(List<FeedRows.TimedEntry> entries, long endSequence) {
    feedEntries = entries;
    firstFeedSequence = endSequence - entries.size();
  }

  public void putGarbage(Garbage garbage) {
    addMutation(garbage.toMutation());
  }

  /** Stores the batch and returns its mutation count. Blocks. */
  public int writeTo(KeyValueStore store) {
    deferredEncodings.forEach(Runnable::run);
    if (!feedEntries.isEmpty()) {
      FeedRows.appendEntries(
          store, route.startHash(), firstFeedSequence, feedEntries, this::addMutation);
    }

    store.write(sortByKeyPrefix());
    return mutations.size();
  }

  /**
   * Returns the mutations by kind and hash, and otherwise in their order. They are then cheaper to
   * insert, and a snapshot reads each batch sequentially. Sorting numbers avoids a cache miss for
   * each comparison.
   */
  private List<Mutation> sortByKeyPrefix() {
    long[] order = sortKeys.toLongArray();
    Arrays.sort(order);
    List<Mutation> sorted = new ArrayList<>(order.length);
    for (long sortKey : order) {
      sorted.add(mutations.get((int) sortKey & ((1 << INDEX_BITS) - 1)));
    }
    return sorted;
  }

  private void addMutation(Mutation mutation) {
    checkState(mutations.size() < 1 << INDEX_BITS, "a batch has %s rows", mutations.size());
    byte[] key = mutation.key();
    sortKeys.add(
        ((((long) key[0] << Integer.SIZE) | RowKind.getHash(key)) << INDEX_BITS)
            | mutations.size());
    mutations.add(mutation);
  }

  private void setRow(byte[] key, byte @Nullable [] value) {
    addMutation(
        value == null
            ? new Mutation.Delete(Table.STATE, key)
            : new Mutation.Put(Table.STATE, key, value));
  }
}
