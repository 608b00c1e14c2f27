package io.epochstream.core;

import static io.epochstream.protocol.Fields.readBoolean;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeVarLong;
import static io.epochstream.protocol.wire.ValueCodec.readList;
import static io.epochstream.protocol.wire.ValueCodec.writeList;

import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.wire.ValueCodec;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records that a seed has yet to copy. The plan is replicated, so any leader can continue it.
 *
 * @param partIndex the index of the part that is being copied
 * @param offset the source offset of the next record
 */
public record SeedPlan(List<Part> parts, int partIndex, long offset) {
  private static final int PART_BYTES = 112;

  /**
   * A range to copy. If {@code isInConversation}, its records keep their offsets there, and are not
   * added again.
   */
  public record Part(SeedRange range, boolean isInConversation) {
    void writeTo(ByteBuf output) {
      ValueCodec.writeSeedRange(output, range);
      output.writeBoolean(isInConversation);
    }

    static Part readFrom(ByteBuf input) {
      return new Part(ValueCodec.readSeedRange(input), readBoolean(input));
    }
  }

  /**
   * Returns the plan from the start of {@code parts.get(partIndex)}, or null after the last part.
   */
  static @Nullable SeedPlan startPart(List<Part> parts, int partIndex) {
    return partIndex == parts.size()
        ? null
        : new SeedPlan(parts, partIndex, parts.get(partIndex).range().fromOffset());
  }

  public Part getPart() {
    return parts.get(partIndex);
  }

  /**
   * Returns the plan after the next {@code recordCount} records of the part, or null if it is
   * complete.
   */
  public @Nullable SeedPlan skipRecords(long recordCount) {
    return offset + recordCount < getPart().range().toOffset()
        ? new SeedPlan(parts, partIndex, offset + recordCount)
        : startPart(parts, partIndex + 1);
  }

  long estimateBytes() {
    return parts.size() * (PART_BYTES + 2L * getPart().range().stream().length());
  }

  void writeTo(ByteBuf output) {
    writeList(output, parts, (buffer, part) -> part.writeTo(buffer));
    writeVarLong(output, partIndex);
    writeVarLong(output, offset);
  }

  static SeedPlan readFrom(ByteBuf input) {
    return new SeedPlan(readList(input, Part::readFrom), readVarInt(input), readVarLong(input));
  }
}
