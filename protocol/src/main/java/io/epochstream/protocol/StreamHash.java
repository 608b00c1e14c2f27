package io.epochstream.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/**
 * Maps stream names into the hash space {@code [0, END)}. The function is part of the disk and wire
 * formats.
 */
@InternalApi
public final class StreamHash {
  public static final long END = 1L << 32;

  private StreamHash() {}

  public static long hashName(String name) {
    return Integer.toUnsignedLong(
        Hashing.murmur3_32_fixed().hashBytes(name.getBytes(UTF_8)).asInt());
  }
}
