package io.epochstream.shard.tier;

import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeVarLong;

import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.wire.ValueCodec;
import io.netty.buffer.ByteBuf;

/**
 * The records of {@code commit} from {@code offset} on, possibly without its last ones. Records
 * that a rollback has withdrawn are not included.
 *
 * @param records empty for a segment of a conversation, which then extends to the commit's end
 */
public record CommitPart(
    CommitInfo commit, long offset, boolean hasRollbacks, RecordBatch records) {
  /** About the encoded size of a part without its records and its producer. */
  private static final int HEADER_BYTES = 24;

  public long getEndOffset() {
    return records.getRecordCount() == 0
        ? commit.getEndOffset()
        : offset + records.getRecordCount();
  }

  long estimateBytes() {
    return HEADER_BYTES + (long) commit.producer().length() + records.getSizeBytes();
  }

  /** Returns this part without the offsets before {@code firstOffset}, which precedes its end. */
  public CommitPart trimTo(long firstOffset) {
    if (firstOffset <= offset) {
      return this;
    }
    int recordCount = records.getRecordCount();
    return new CommitPart(
        commit,
        firstOffset,
        hasRollbacks,
        recordCount == 0 ? records : records.slice((int) (firstOffset - offset), recordCount));
  }

  void writeTo(ByteBuf output) {
    ValueCodec.writeCommitInfo(output, commit);
    writeVarLong(output, offset - commit.offset());
    records.writeTo(output.writeBoolean(hasRollbacks));
  }

  static CommitPart readFrom(ByteBuf input) {
    CommitInfo commit = ValueCodec.readCommitInfo(input);
    return new CommitPart(
        commit,
        commit.offset() + readVarLong(input),
        Fields.readBoolean(input),
        RecordBatch.readFrom(input));
  }
}
