package io.epochstream.bench.backend.epochstream;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Searches in the range {@code [start, end)} of an array. */
final class ByteRanges {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private ByteRanges() {}

  static boolean hasPrefix(byte[] bytes, int start, int end, byte[] prefix) {
    return Arrays.equals(
        bytes, start, Math.min(end, start + prefix.length), prefix, 0, prefix.length);
  }

  /** Returns the first index of {@code value}, or {@code end}. Compares eight bytes at a time. */
  static int findByte(byte[] bytes, int start, int end, byte value) {
    long pattern = LOW_BITS * Byte.toUnsignedLong(value);
    int index = start;
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      long difference = (long) LONG_VIEW.get(bytes, index) ^ pattern;
      long matches = (difference - LOW_BITS) & ~difference & HIGH_BITS;
      if (matches != 0) {
        return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (index < end && bytes[index] != value) {
      index++;
    }
    return index;
  }
}
