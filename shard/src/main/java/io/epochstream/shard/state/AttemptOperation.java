package io.epochstream.shard.state;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.protocol.ArrayCursor;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.runtime.ObjectPool;
import io.epochstream.shard.store.PackedRecords;
import io.epochstream.shard.store.PrefixCodec;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An append, prepare or commit that identifies its undecided attempt by {@link Attempt#getNumber}.
 * A replica therefore decodes, hashes and compares no name. The stream's hash lets a replica find
 * the attempt in the store if it is not in memory.
 */
public final class AttemptOperation extends Operation {
  private static final int APPEND_TAG = 3;
  private static final int PREPARE_TAG = 4;
  private static final int PREPARE_AND_CLOSE_TAG = 5;
  private static final int COMMIT_TAG = 6;

  /** The tag, the hash, four varints, and the bytes that packing has saved. */
  private static final int MAX_HEADER_BYTES =
      1 + Integer.BYTES + 4 * ArrayCursor.MAX_VAR_LONG_BYTES + Short.BYTES;

  private int tag;
  private int streamHash;
  public long attemptNumber;

  /** The attempt's next sequence before this operation. */
  long sequence;

  /** Empty except in an append. Once the entry is encoded, a view of the entry's array. */
  final PackedRecords records = new PackedRecords();

  /** The applier's search for the attempt's stream, if the attempt was not in memory. */
  @Nullable StreamSearch search;

  private AttemptOperation setHeader(int tag, int streamHash, long attemptNumber, long sequence) {
    this.tag = tag;
    this.streamHash = streamHash;
    this.attemptNumber = attemptNumber;
    this.sequence = sequence;
    return this;
  }

  /**
   * Returns the operation for a command that has changed an attempt, or null if the command must be
   * logged with its names.
   *
   * @param sequence the attempt's next sequence before the command
   */
  public static @Nullable AttemptOperation of(
      ObjectPool<AttemptOperation> pool,
      Command command,
      long streamHash,
      long attemptNumber,
      long sequence) {
    int tag;
    RecordBatch records = RecordBatch.EMPTY;
    if (command instanceof Command.Append append) {
      tag = APPEND_TAG;
      int storedCount = (int) (sequence - append.sequence());
      records = append.records().slice(storedCount, append.records().getRecordCount());
    } else if (command instanceof Command.Prepare prepare) {
      tag = prepare.close() ? PREPARE_AND_CLOSE_TAG : PREPARE_TAG;
    } else if (command instanceof Command.Commit) {
      tag = COMMIT_TAG;
    } else {
      return null;
    }
    AttemptOperation operation = pool.acquireObject();
    operation.records.setRecords(records);
    return operation.setHeader(tag, (int) streamHash, attemptNumber, sequence);
  }

  static AttemptOperation readFrom(ObjectPool<AttemptOperation> pool, int tag, ArrayCursor input) {
    checkState(tag >= APPEND_TAG && tag <= COMMIT_TAG, "unknown operation tag %s", tag);
    AttemptOperation operation =
        pool.acquireObject()
            .setHeader(tag, input.readInt(), input.readVarLong(), input.readVarLong());
    if (tag == APPEND_TAG) {
      int recordCount = Math.toIntExact(input.readVarLong());
      int unpackedBytes = Math.toIntExact(input.readVarLong());
      int sizeBytes =
          unpackedBytes - (isPackable(recordCount, unpackedBytes) ? input.readUnsignedShort() : 0);
      Objects.checkFromIndexSize(input.getIndex(), sizeBytes, input.getArray().length);
      operation.records.setContent(recordCount, unpackedBytes);
      operation.records.setRange(input.getArray(), input.getIndex(), sizeBytes);
      input.setIndex(input.getIndex() + sizeBytes);
    }
    return operation;
  }

  @Override
  void releaseTo(ObjectPool<AttemptOperation> pool) {
    callback = null;
    pinnedStream = null;
    response = null;
    search = null;
    records.setRecords(RecordBatch.EMPTY);
    pool.releaseObject(this);
  }

  @Override
  void writeTo(ByteBuf output, boolean packsRecords) {
    int sizeBytes = records.getUnpackedBytes();
    boolean isLarge = sizeBytes > ShardEntry.MAX_BUFFER_BYTES;
    output.ensureWritable(MAX_HEADER_BYTES + (isLarge ? 0 : sizeBytes));
    ArrayCursor cursor = new ArrayCursor(output.array(), output.writerIndex());
    cursor.writeByte(tag);
    cursor.writeInt(streamHash);
    cursor.writeVarLong(attemptNumber);
    cursor.writeVarLong(sequence);
    if (!isAppend()) {
      output.writerIndex(cursor.getIndex());
      return;
    }
    cursor.writeVarLong(records.getRecordCount());
    cursor.writeVarLong(sizeBytes);
    if (isLarge) {
      // The exact size, so that the proposer can take the array as the entry.
      output.writerIndex(cursor.getIndex()).capacity(cursor.getIndex() + sizeBytes);
    }
    output.writerIndex(writeRecords(output.array(), cursor.getIndex(), packsRecords));
  }

  /** Writes the bytes saved if the append is packable, and the records. Returns their end. */
  private int writeRecords(byte[] output, int index, boolean packsRecords) {
    int sizeBytes = records.getUnpackedBytes();
    boolean packable = isPackable(records.getRecordCount(), sizeBytes);
    int recordsOffset = index + (packable ? Short.BYTES : 0);
    int packedBytes = sizeBytes;
    if (packable && packsRecords) {
      packedBytes = PrefixCodec.packRecords(records.unpack(), output, recordsOffset);
    } else {
      System.arraycopy(
          records.getArray(), records.getArrayOffset(), output, recordsOffset, sizeBytes);
    }
    if (packable) {
      output[index] = (byte) ((sizeBytes - packedBytes) >> Byte.SIZE);
      output[index + 1] = (byte) (sizeBytes - packedBytes);
    }
    records.setRange(output, recordsOffset, packedBytes);
    return recordsOffset + packedBytes;
  }

  /** A larger append stays in its entry, where reads use it without a copy. */
  private static boolean isPackable(int recordCount, int unpackedBytes) {
    return recordCount > 1 && unpackedBytes < AttemptBuffer.RUN_BYTES;
  }

  /** Refers to {@code entry}, which is a copy of the buffer that {@link #writeTo} wrote to. */
  void moveRecordsTo(byte[] entry) {
    records.setRange(entry, records.getArrayOffset(), records.getSizeBytes());
  }

  @Override
  boolean isAppend() {
    return tag == APPEND_TAG;
  }

  boolean isCommit() {
    return tag == COMMIT_TAG;
  }

  long getStreamHash() {
    return Integer.toUnsignedLong(streamHash);
  }

  public Command toCommand(AttemptId id) {
    return switch (tag) {
      case APPEND_TAG -> new Command.Append(id, sequence, records.unpack());
      case COMMIT_TAG -> new Command.Commit(id);
      default -> new Command.Prepare(id, sequence, tag == PREPARE_AND_CLOSE_TAG);
    };
  }
}
