package io.epochstream.core.tier;

import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeVarLong;

import io.netty.buffer.ByteBuf;

/**
 * The offsets {@code [offset, endOffset)} of one stream, whose records are in {@code block}. The
 * extents of a stream do not overlap.
 *
 * @param sizeBytes the size of those records, with their length prefixes
 * @param firstCommitMs the {@code committedAtMs} of the first
 */
public record Extent(
    long offset, long endOffset, long sizeBytes, long firstCommitMs, BlockLocation block) {
  /** Returns the number of offsets that a trim to {@code firstOffset} leaves. */
  public long countOffsetsFrom(long firstOffset) {
    return Math.max(0, endOffset - Math.max(offset, firstOffset));
  }

  public boolean containsOffset(long value) {
    return offset <= value && value < endOffset;
  }

  public void writeTo(ByteBuf output) {
    writeVarLong(output, offset);
    writeVarLong(output, endOffset);
    writeVarLong(output, sizeBytes);
    writeVarLong(output, firstCommitMs);
    block.writeTo(output);
  }

  public static Extent readFrom(ByteBuf input) {
    return new Extent(
        readVarLong(input),
        readVarLong(input),
        readVarLong(input),
        readVarLong(input),
        BlockLocation.readFrom(input));
  }
}
