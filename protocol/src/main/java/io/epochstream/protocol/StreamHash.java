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

  /** Ignores the generation, so that all generations of a name are on one shard. */
  public static long hashName(String name) {
    byte[] plainName = StreamNames.getPlainName(name).getBytes(UTF_8);
    return Integer.toUnsignedLong(Hashing.murmur3_32_fixed().hashBytes(plainName).asInt());
  }
}
