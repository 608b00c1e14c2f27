package io.epochstream.core;

import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;
import static io.epochstream.protocol.wire.ValueCodec.readOptional;
import static io.epochstream.protocol.wire.ValueCodec.writeOptional;

import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.wire.ValueCodec;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * What the generations of one name share. It is part of the row of the name's conversation, and its
 * size does not depend on their number.
 *
 * @param generationCount the number of existing generations that are part of the conversation. The
 *     conversation exists while it is positive
 * @param aliases the alias, and those before it
 * @param expiry the expiry of new generations, which a create of the plain name has set in advance
 * @param openSegment the generation that committed last, from the first record of its current run
 *     of commits. It starts at the conversation row's next offset
 */
public record NameDirectory(
    long generationCount, AliasHistory aliases, Expiry expiry, @Nullable Position openSegment) {
  static final NameDirectory EMPTY = new NameDirectory(0, AliasHistory.EMPTY, Expiry.NEVER, null);

  /**
   * An offset in the generation with the id {@code generation} and the {@linkplain
   * StreamState#getStorageIncarnation storage incarnation} {@code incarnation}.
   */
  public record Position(String generation, long incarnation, long offset) {
    /**
     * Returns the position that a commit row of a conversation refers to, or null for a fork's row.
     */
    public static @Nullable Position ofSegmentRow(CommitInfo row) {
      return row.epoch().run() == 0
          ? null
          : new Position(row.producer(), row.epoch().run(), row.epoch().task());
    }

    /** Returns the commit row of a segment that starts here. It has no records of its own. */
    CommitInfo toSegmentRow(long conversationOffset, long recordCount) {
      return new CommitInfo(
          conversationOffset,
          recordCount,
          generation,
          new Epoch(incarnation, offset, 0),
          0,
          CommitInfo.NO_OFFSET);
    }

    /**
     * Returns the number of records that {@code stream}, the state of the generation, has from here
     * on.
     */
    public long countRecords(StreamState stream) {
      return stream.getStorageIncarnation() == incarnation ? stream.getNextOffset() - offset : 0;
    }
  }

  long estimateBytes() {
    return aliases.estimateBytes()
        + (openSegment == null ? 0 : 2L * openSegment.generation().length());
  }

  void writeTo(ByteBuf output) {
    writeVarLong(output, generationCount);
    aliases.writeTo(output);
    ValueCodec.writeExpiry(output, expiry);
    writeOptional(
        output,
        openSegment,
        (buffer, position) -> {
          writeString(buffer, position.generation());
          writeVarLong(buffer, position.incarnation());
          writeVarLong(buffer, position.offset());
        });
  }

  static NameDirectory readFrom(ByteBuf input) {
    return new NameDirectory(
        readVarLong(input),
        AliasHistory.readFrom(input),
        ValueCodec.readExpiry(input),
        readOptional(
            input,
            buffer -> new Position(readString(buffer), readVarLong(buffer), readVarLong(buffer))));
  }
}
