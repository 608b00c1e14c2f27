package io.epochstream.shard.store;

import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;

/**
 * Maps the offsets from {@code offset} on to all the records of one attempt. {@link CommitInfo}
 * describes the other components.
 */
public record CommitRow(
    long offset,
    long recordCount,
    long attemptNumber,
    String producer,
    Epoch epoch,
    long committedAtMs,
    long conversationOffset) {
  public static CommitRow of(CommitInfo commit, long attemptNumber) {
    return new CommitRow(
        commit.offset(),
        commit.recordCount(),
        attemptNumber,
        commit.producer(),
        commit.epoch(),
        commit.committedAtMs(),
        commit.conversationOffset());
  }

  public long getEndOffset() {
    return offset + recordCount;
  }

  CommitInfo toInfo() {
    return new CommitInfo(offset, recordCount, producer, epoch, committedAtMs, conversationOffset);
  }

  void writeTo(ByteBuf output) {
    Fields.writeVarLong(output, offset);
    Fields.writeVarLong(output, recordCount);
    Fields.writeVarLong(output, attemptNumber);
    Fields.writeString(output, producer);
    Fields.writeEpoch(output, epoch);
    Fields.writeVarLong(output, committedAtMs);
    Fields.writeVarLong(output, conversationOffset - CommitInfo.NO_OFFSET);
  }

  /** {@code version} is that of the row. Version 2 ends a commit with its epoch. */
  static CommitRow readFrom(ByteBuf input, int version) {
    boolean hasTime = version >= ValueFormat.COMMIT_ROW_VERSION;
    return new CommitRow(
        Fields.readVarLong(input),
        Fields.readVarLong(input),
        Fields.readVarLong(input),
        Fields.readString(input),
        Fields.readEpoch(input),
        hasTime ? Fields.readVarLong(input) : 0,
        (hasTime ? Fields.readVarLong(input) : 0) + CommitInfo.NO_OFFSET);
  }
}
