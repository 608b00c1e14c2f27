package io.epochstream.shard;

import static com.google.common.base.Preconditions.checkState;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeVarLong;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.shard.store.PackedRecords;
import io.epochstream.shard.store.PrefixCodec;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * An append, prepare or commit that identifies its undecided attempt by {@link Attempt#getNumber}.
 * A replica therefore decodes, hashes and compares no name. The stream's hash lets a replica find
 * the attempt in the store if it is not in memory.
 */
final class AttemptOperation extends Operation {
  private static final int APPEND_TAG = 3;
  private static final int PREPARE_TAG = 4;
  private static final int PREPARE_AND_CLOSE_TAG = 5;
  private static final int COMMIT_TAG = 6;

  private final int tag;
  private final int streamHash;
  final long attemptNumber;

  /** The number of records that the attempt has before this operation. */
  final long sequence;

  /** Empty except in an append. Once the entry is encoded, a view of the entry's array. */
  PackedRecords records;

  // The range of the records in the entry, on the leader that encoded it.
  private int recordsOffset;
  private int packedBytes;

  /** The applier's search for the attempt's stream, if the attempt was not in memory. */
  @Nullable StreamSearch search;

  private AttemptOperation(
      int tag, int streamHash, long attemptNumber, long sequence, PackedRecords records) {
    this.tag = tag;
    this.streamHash = streamHash;
    this.attemptNumber = attemptNumber;
    this.sequence = sequence;
    this.records = records;
  }

  /**
   * Returns the operation for a command that has changed an attempt, or null if the command must be
   * logged with its names.
   *
   * @param sequence the attempt's record count before the command
   */
  static @Nullable AttemptOperation of(
      Command command, long streamHash, long attemptNumber, long sequence) {
    int tag;
    PackedRecords records = PackedRecords.EMPTY;
    if (command instanceof Command.Append append) {
      tag = APPEND_TAG;
      int storedCount = (int) (sequence - append.sequence());
      records =
          PackedRecords.of(append.records().slice(storedCount, append.records().getRecordCount()));
    } else if (command instanceof Command.Prepare prepare) {
      tag = prepare.close() ? PREPARE_AND_CLOSE_TAG : PREPARE_TAG;
    } else if (command instanceof Command.Commit) {
      tag = COMMIT_TAG;
    } else {
      return null;
    }
    return new AttemptOperation(tag, (int) streamHash, attemptNumber, sequence, records);
  }

  /** {@code input} must wrap the whole array of an entry. */
  static AttemptOperation readFrom(int tag, ByteBuf input) {
    checkState(tag >= APPEND_TAG && tag <= COMMIT_TAG, "unknown operation tag %s", tag);
    int streamHash = input.readInt();
    long attemptNumber = readVarLong(input);
    long sequence = readVarLong(input);
    PackedRecords records = PackedRecords.EMPTY;
    if (tag == APPEND_TAG) {
      int recordCount = readVarInt(input);
      int unpackedBytes = readVarInt(input);
      int sizeBytes =
          unpackedBytes - (isPackable(recordCount, unpackedBytes) ? input.readUnsignedShort() : 0);
      records =
          new PackedRecords(
              input.array(), input.readerIndex(), sizeBytes, recordCount, unpackedBytes);
      input.skipBytes(sizeBytes);
    }
    return new AttemptOperation(tag, streamHash, attemptNumber, sequence, records);
  }

  @Override
  void writeTo(ByteBuf output, boolean packsRecords) {
    output.writeByte(tag).writeInt(streamHash);
    writeVarLong(output, attemptNumber);
    writeVarLong(output, sequence);
    if (isAppend()) {
      writeRecords(output, packsRecords);
    }
  }

  /**
   * Writes the count, the unpacked size, the bytes saved if the append is packable, and the
   * records.
   */
  private void writeRecords(ByteBuf output, boolean packsRecords) {
    int sizeBytes = records.unpackedBytes();
    writeVarLong(output, records.recordCount());
    writeVarLong(output, sizeBytes);
    boolean packable = isPackable(records.recordCount(), sizeBytes);
    if (packable) {
      output.writeShort(0);
    }
    recordsOffset = output.writerIndex();
    if (sizeBytes > Proposer.MAX_BUFFER_BYTES) {
      // The exact size, so that the proposer can take the array as the entry.
      output.capacity(recordsOffset + sizeBytes);
    }
    if (packable && packsRecords) {
      packedBytes =
          PrefixCodec.packRecords(
              records.unpack(), output.ensureWritable(sizeBytes).array(), recordsOffset);
      output.setShort(recordsOffset - Short.BYTES, sizeBytes - packedBytes);
      output.writerIndex(recordsOffset + packedBytes);
    } else {
      packedBytes = sizeBytes;
      output.writeBytes(records.array(), records.arrayOffset(), sizeBytes);
    }
  }

  /** A larger append stays in its entry, where reads use it without a copy. */
  private static boolean isPackable(int recordCount, int unpackedBytes) {
    return recordCount > 1 && unpackedBytes < AttemptBuffer.RUN_BYTES;
  }

  /** Replaces the request's records with their copy in the entry that {@link #writeTo} wrote. */
  void moveRecordsTo(byte[] entry) {
    if (isAppend()) {
      records =
          new PackedRecords(
              entry, recordsOffset, packedBytes, records.recordCount(), records.unpackedBytes());
    }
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

  Command toCommand(AttemptId id) {
    return switch (tag) {
      case APPEND_TAG -> new Command.Append(id, sequence, records.unpack());
      case COMMIT_TAG -> new Command.Commit(id);
      default -> new Command.Prepare(id, sequence, tag == PREPARE_AND_CLOSE_TAG);
    };
  }
}
