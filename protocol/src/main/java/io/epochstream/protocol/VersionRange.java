package io.epochstream.protocol;

import io.netty.buffer.ByteBuf;

/** The protocol versions or feature levels from {@code lowest} to {@code highest}, inclusive. */
@InternalApi
public record VersionRange(int lowest, int highest) {
  public static final int NO_VERSION = 0;

  public boolean contains(int version) {
    return lowest <= version && version <= highest;
  }

  /** Returns the highest version in both ranges, or {@link #NO_VERSION}. */
  public int findHighestCommon(VersionRange other) {
    int version = Math.min(highest, other.highest);
    return contains(version) && other.contains(version) ? version : NO_VERSION;
  }

  public void writeTo(ByteBuf output) {
    Fields.writeVarLong(output, lowest);
    Fields.writeVarLong(output, highest);
  }

  public static VersionRange readFrom(ByteBuf input) {
    return new VersionRange(Fields.readVarInt(input), Fields.readVarInt(input));
  }

  @Override
  public String toString() {
    return lowest == highest ? String.valueOf(lowest) : lowest + "-" + highest;
  }
}
