package io.epochstream.shard.store;

import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;

/** Maps the offsets from {@code offset} on to all the records of one attempt. */
public record CommitRow(
    long offset, long recordCount, long attemptNumber, String producer, Epoch epoch) {
  public long getEndOffset() {
    return offset + recordCount;
  }

  void writeTo(ByteBuf output) {
    Fields.writeVarLong(output, offset);
    Fields.writeVarLong(output, recordCount);
    Fields.writeVarLong(output, attemptNumber);
    Fields.writeString(output, producer);
    Fields.writeEpoch(output, epoch);
  }

  static CommitRow readFrom(ByteBuf input) {
    return new CommitRow(
        Fields.readVarLong(input),
        Fields.readVarLong(input),
        Fields.readVarLong(input),
        Fields.readString(input),
        Fields.readEpoch(input));
  }
}
