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
import java.util.stream.Stream;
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
    /**
     * Returns a last part, which ends the generation with {@code data-lost} instead of copying.
     *
     * @param isInConversation whether the conversation shows the gap already
     */
    public static Part ofGap(String continuation, boolean isInConversation) {
      return new Part(new SeedRange(continuation, 0, 0, 0), isInConversation);
    }

    public boolean isGap() {
      return range.incarnation() == 0;
    }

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

  long countCopiedRecords() {
    return parts.subList(0, partIndex).stream()
            .mapToLong(part -> part.range().toOffset() - part.range().fromOffset())
            .sum()
        + offset
        - getPart().range().fromOffset();
  }

  /** Returns a plan that ends with a gap, which leads to {@code continuation} if it is new. */
  SeedPlan withGap(String continuation) {
    Part gap = Part.ofGap(continuation, /* isInConversation= */ false);
    return parts.get(parts.size() - 1).isGap()
        ? this
        : new SeedPlan(Stream.concat(parts.stream(), Stream.of(gap)).toList(), partIndex, offset);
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
