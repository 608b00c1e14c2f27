package io.epochstream.shard.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.protocol.ArrayCursor;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.SequenceRanges;
import io.netty.buffer.ByteBuf;

/**
 * Maps the offsets from {@code offset} on to the stored records of one attempt that are not {@code
 * withdrawn}. {@link CommitInfo} describes the other components.
 */
public record CommitRow(
    long offset,
    long recordCount,
    long attemptNumber,
    String producer,
    Epoch epoch,
    long committedAtMs,
    long conversationOffset,
    SequenceRanges withdrawn) {
  /** Precedes the withdrawn sequences, if there are any. No stored commit has this record count. */
  private static final int ROLLBACKS_MARKER = 0;

  /** The number of varints after the withdrawn sequences. */
  private static final int VAR_LONG_COUNT = 8;

  public static CommitRow of(CommitInfo commit, long attemptNumber) {
    return new CommitRow(
        commit.offset(),
        commit.recordCount(),
        attemptNumber,
        commit.producer(),
        commit.epoch(),
        commit.committedAtMs(),
        commit.conversationOffset(),
        SequenceRanges.EMPTY);
  }

  public long getEndOffset() {
    return offset + recordCount;
  }

  /** Returns the number of stored records, including the withdrawn ones. */
  long getEndSequence() {
    return recordCount + withdrawn.getSequenceCount();
  }

  CommitInfo toInfo() {
    return new CommitInfo(offset, recordCount, producer, epoch, committedAtMs, conversationOffset);
  }

  /** {@code output} must be an unpooled heap buffer. */
  void writeTo(ByteBuf output) {
    Fields.writeVarLong(output, offset);
    if (!withdrawn.isEmpty()) {
      withdrawn.writeTo(output.writeByte(ROLLBACKS_MARKER));
    }
    byte[] name = producer.getBytes(UTF_8);
    output.ensureWritable(name.length + VAR_LONG_COUNT * ArrayCursor.MAX_VAR_LONG_BYTES);
    ArrayCursor cursor = new ArrayCursor(output.array(), output.writerIndex());
    cursor.writeVarLong(recordCount);
    cursor.writeVarLong(attemptNumber);
    cursor.writeBytes(name);
    cursor.writeVarLong(epoch.run());
    cursor.writeVarLong(epoch.task());
    cursor.writeVarLong(epoch.attempt());
    cursor.writeVarLong(committedAtMs);
    cursor.writeVarLong(conversationOffset - CommitInfo.NO_OFFSET);
    output.writerIndex(cursor.getIndex());
  }

  /** {@code version} is that of the row. Version 2 ends a commit with its epoch. */
  static CommitRow readFrom(ByteBuf input, int version) {
    boolean hasTime = version >= ValueFormat.COMMIT_ROW_VERSION;
    long offset = Fields.readVarLong(input);
    long recordCount = Fields.readVarLong(input);
    SequenceRanges withdrawn = SequenceRanges.EMPTY;
    if (recordCount == ROLLBACKS_MARKER) {
      withdrawn = SequenceRanges.readFrom(input);
      recordCount = Fields.readVarLong(input);
    }
    return new CommitRow(
        offset,
        recordCount,
        Fields.readVarLong(input),
        Fields.readString(input),
        Fields.readEpoch(input),
        hasTime ? Fields.readVarLong(input) : 0,
        (hasTime ? Fields.readVarLong(input) : 0) + CommitInfo.NO_OFFSET,
        withdrawn);
  }
}
