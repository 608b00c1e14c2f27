package io.epochstream.shard.store;

import static java.util.Objects.requireNonNullElseGet;

import io.epochstream.protocol.Fields;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.storage.DamagedBlockException;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * The format of commit rows and chunks.
 *
 * <pre>
 * chunk:      version records
 * commit row: version (commit records)...
 * records:    recordCount sizeBytes bytes
 * </pre>
 *
 * <p>The bytes are in the format of {@link PrefixCodec}. A commit row holds consecutive commits of
 * one stream, each with the last records of its attempt. Only the records before those are in
 * chunks: the ones that an earlier batch stored, and most of a large attempt. A short attempt
 * therefore needs no row of its own.
 */
public final class RecordRows {
  /** A row ends once it reaches this size. */
  public static final int ROW_BYTES = 64 << 10;

  private RecordRows() {}

  /**
   * Replaces the unreadable rows {@code keys} with markers, which snapshots copy and at which a
   * {@link RecordReader} stops. Blocks.
   */
  public static void markLostRows(KeyValueStore store, List<byte[]> keys) {
    store.write(
        keys.stream().<Mutation>map(key -> new Mutation.Delete(Table.CHUNKS, key)).toList());
    store.write(
        keys.stream()
            .<Mutation>map(key -> new Mutation.Put(Table.CHUNKS, key, ValueFormat.encodeLostRow()))
            .toList());
  }

  /** Returns the keys that {@link #markLostRows} has marked. Reads all records, and blocks. */
  public static List<byte[]> listLostRows(KeyValueReader store) {
    List<byte[]> keys = new ArrayList<>();
    store.scan(
        Table.CHUNKS,
        RowKind.COMMIT.createKey(0),
        RowKind.CHUNK.createKey(StreamHash.END),
        (key, value) -> !ValueFormat.isLostRow(value) || keys.add(key));
    return keys;
  }

  /** Returns the keys of the rows of {@code route} whose blocks are damaged. Blocks. */
  public static List<byte[]> listDamagedRows(KeyValueReader reader, ShardRoute route) {
    List<byte[]> keys = new ArrayList<>();
    for (KeyRange range : RowKind.listShardRanges(Table.CHUNKS, route)) {
      if (!isReadable(() -> range.scan(reader, (key, value) -> true))) {
        reader.scanSizes(
            range.toBounds(), row -> !isDamagedRow(reader, row.key()) || keys.add(row.key()));
      }
    }
    return keys;
  }

  /** Returns whether the block of the commit row or chunk {@code key} is damaged. Blocks. */
  public static boolean isDamagedRow(KeyValueReader reader, byte[] key) {
    return !isReadable(() -> reader.get(Table.CHUNKS, key));
  }

  private static boolean isReadable(Runnable read) {
    try {
      read.run();
      return true;
    } catch (DamagedBlockException e) {
      return false;
    }
  }

  /** Returns the marker of a lost row for a damaged or deleted one. Blocks. */
  static byte[] readValueOrLostRow(KeyValueReader reader, byte[] key) {
    try {
      return requireNonNullElseGet(reader.get(Table.CHUNKS, key), ValueFormat::encodeLostRow);
    } catch (DamagedBlockException e) {
      return ValueFormat.encodeLostRow();
    }
  }

  /**
   * Returns the size of the commit rows and chunks of {@code stream}, without reading them. Blocks.
   */
  public static long sumRowBytes(KeyValueReader reader, StreamId stream) {
    LongAdder bytes = new LongAdder();
    for (RowKind kind : List.of(RowKind.COMMIT, RowKind.CHUNK)) {
      reader.scanSizes(
          kind.getStreamRange(stream).toBounds(),
          row -> {
            bytes.add(row.valueBytes());
            return true;
          });
    }
    return bytes.sum();
  }

  /** The result is a view of the array that {@code input} wraps. */
  static RecordRun readRecords(ByteBuf input) {
    int recordCount = Fields.readVarInt(input);
    int sizeBytes = Fields.readLength(input);
    input.skipBytes(sizeBytes);
    return RecordRun.wrap(input.array(), input.readerIndex() - sizeBytes, sizeBytes, recordCount);
  }

  /** Writes the part of a commit row that precedes the bytes of {@code commit}'s last records. */
  public static void writeCommitHeader(
      CommitRow commit, int recordCount, int sizeBytes, ByteBuf output) {
    commit.writeTo(output);
    writeRecordsHeader(recordCount, sizeBytes, output);
  }

  static Mutation createCommitRow(StreamId stream, long endOffset, ScatteredBytes commits) {
    return new Mutation.LazyPut(
        Table.CHUNKS,
        stream.getCommitKey(endOffset),
        output -> commits.writeTo(output.writeByte(ValueFormat.COMMIT_ROW_VERSION)));
  }

  static void addChunks(
      StreamId stream, long attemptNumber, BufferedRecords records, Consumer<Mutation> rows) {
    List<RecordRun> runs = new ArrayList<>(records.runs().size());
    for (RecordRun run : records.runs()) {
      if (run.getSizeBytes() <= 2 * ROW_BYTES) {
        runs.add(run);
      } else {
        RecordBatch batch = run.toBatch();
        batch.forEachRecord(new RunSplitter(batch, runs));
      }
    }
    long endSequence = records.firstSequence();
    int firstIndex = 0;
    long sizeBytes = 0;
    for (int i = 0; i < runs.size(); i++) {
      sizeBytes += runs.get(i).getSizeBytes();
      endSequence += runs.get(i).recordCount();
      if (sizeBytes >= ROW_BYTES || i == runs.size() - 1) {
        List<RecordRun> chunk = runs.subList(firstIndex, i + 1);
        rows.accept(
            new Mutation.LazyPut(
                Table.CHUNKS,
                stream.getChunkKey(attemptNumber, endSequence),
                output -> writeRecords(chunk, ValueFormat.startValue(output))));
        firstIndex = i + 1;
        sizeBytes = 0;
      }
    }
  }

  private static void writeRecordsHeader(int recordCount, int sizeBytes, ByteBuf output) {
    Fields.writeVarLong(output, recordCount);
    Fields.writeVarLong(output, sizeBytes);
  }

  static void writeRecords(List<RecordRun> runs, ByteBuf output) {
    int recordCount = 0;
    int sizeBytes = 0;
    for (int i = 0; i < runs.size(); i++) {
      recordCount += runs.get(i).recordCount();
      sizeBytes += runs.get(i).getSizeBytes();
    }
    writeRecordsHeader(recordCount, sizeBytes, output);
    for (int i = 0; i < runs.size(); i++) {
      runs.get(i).bytes().writeTo(output);
    }
  }

  /** Cuts a large batch into runs of about {@link #ROW_BYTES}. */
  private static final class RunSplitter implements RecordBatch.RecordVisitor {
    private final List<RecordRun> runs;
    private final int batchEndOffset;
    private int startOffset;
    private int recordCount;

    RunSplitter(RecordBatch batch, List<RecordRun> runs) {
      this.runs = runs;
      startOffset = batch.getArrayOffset();
      batchEndOffset = startOffset + batch.getSizeBytes();
    }

    @Override
    public void visitRecord(byte[] array, int offset, int length) {
      int endOffset = offset + length;
      recordCount++;
      if (endOffset - startOffset >= ROW_BYTES || endOffset == batchEndOffset) {
        runs.add(
            RecordRun.of(
                RecordBatch.wrap(array, startOffset, endOffset - startOffset, recordCount)));
        startOffset = endOffset;
        recordCount = 0;
      }
    }
  }
}
