package io.epochstream.server.shard.store;

import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one shard between two applied indexes. The shard loop fills the batch, then hands
 * it to the write executor, which builds the chunks and stores everything atomically.
 */
public final class WriteBatch {
  /** A chunk ends with the record that takes it to this size. */
  private static final int CHUNK_BYTES = 64 << 10;

  private static final byte[] EMPTY_VALUE = new byte[0];

  private final ShardRoute route;
  private final List<Mutation> mutations = new ArrayList<>();

  /** Encodings of immutable inputs, which run on the write executor and add to the mutations. */
  private final List<Runnable> deferredEncodings = new ArrayList<>();

  private final ByteBuf chunk = Unpooled.buffer(0);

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

  public void putCommit(StreamId stream, CommitRow row) {
    deferredEncodings.add(() -> setRow(stream.getCommitKey(row.getEndOffset()), row.encode()));
  }

  public void putRecords(StreamId stream, long attemptNumber, BufferedRecords records) {
    deferredEncodings.add(() -> new ChunkWriter(stream, attemptNumber).writeRecords(records));
  }

  public void putGarbage(Garbage garbage) {
    mutations.add(garbage.toMutation());
  }

  /** Stores the batch and returns its mutation count. Blocks. */
  public int writeTo(KeyValueStore store) {
    deferredEncodings.forEach(Runnable::run);
    store.write(mutations);
    return mutations.size();
  }

  private void setRow(byte[] key, byte @Nullable [] value) {
    mutations.add(
        value == null
            ? new Mutation.Delete(Table.STATE, key)
            : new Mutation.Put(Table.STATE, key, value));
  }

  /** Cuts consecutive records of one attempt into chunks. */
  private final class ChunkWriter implements RecordBatch.RecordVisitor {
    private final StreamId stream;
    private final long attemptNumber;
    private long endSequence;

    ChunkWriter(StreamId stream, long attemptNumber) {
      this.stream = stream;
      this.attemptNumber = attemptNumber;
    }

    void writeRecords(BufferedRecords records) {
      endSequence = records.firstSequence();
      for (RecordBatch batch : records.batches()) {
        batch.forEachRecord(this);
      }
      if (chunk.isReadable()) {
        finishChunk();
      }
    }

    @Override
    public void visitRecord(byte[] array, int offset, int length) {
      Fields.writeVarLong(chunk, length);
      chunk.writeBytes(array, offset, length);
      endSequence++;
      if (chunk.readableBytes() >= CHUNK_BYTES) {
        finishChunk();
      }
    }

    private void finishChunk() {
      byte[] value =
          ValueFormat.encodeValue(
              chunk.readableBytes(),
              output -> {
                Fields.writeVarLong(output, chunk.readableBytes());
                output.writeBytes(chunk);
              });
      chunk.clear();
      mutations.add(
          new Mutation.Put(Table.CHUNKS, stream.getChunkKey(attemptNumber, endSequence), value));
    }
  }
}
