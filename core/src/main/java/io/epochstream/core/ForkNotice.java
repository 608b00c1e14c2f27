package io.epochstream.core;

import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;
import static io.epochstream.protocol.wire.ValueCodec.readList;
import static io.epochstream.protocol.wire.ValueCodec.writeList;

import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.OffsetRange;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.wire.ValueCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/**
 * The record that a conversation stores for a fork.
 *
 * @param conversationIncarnation the storage incarnation of the conversation that {@code discarded}
 *     refers to
 * @param generation the id of the generation that was replaced
 * @param next the id of its replacement
 * @param discarded the offsets in the conversation whose records the seed does not copy
 */
public record ForkNotice(
    long conversationIncarnation, String generation, String next, List<OffsetRange> discarded) {
  /** Stands for a {@link DataLoss} instead. */
  static final ForkNotice DATA_LOST = new ForkNotice(0, "", "", List.of());

  /** Returns the entry at {@code offset}, whose record is {@code record}. */
  public static ConversationEntry decodeEntry(long offset, byte[] record) {
    ForkNotice notice = readFrom(Unpooled.wrappedBuffer(record));
    return notice.equals(DATA_LOST)
        ? new ConversationEntry.DataLost(offset)
        : new ConversationEntry.Fork(offset, notice.generation, notice.next, notice.discarded);
  }

  RecordBatch toRecord() {
    ByteBuf output = Unpooled.buffer();
    writeTo(output);
    return RecordBatch.of(List.of(ByteBufUtil.getBytes(output)));
  }

  void writeTo(ByteBuf output) {
    writeVarLong(output, conversationIncarnation);
    writeString(output, generation);
    writeString(output, next);
    writeList(output, discarded, ValueCodec::writeOffsetRange);
  }

  static ForkNotice readFrom(ByteBuf input) {
    return new ForkNotice(
        readVarLong(input),
        readString(input),
        readString(input),
        readList(input, ValueCodec::readOffsetRange));
  }
}
