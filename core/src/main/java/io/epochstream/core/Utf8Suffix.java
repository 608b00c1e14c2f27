package io.epochstream.core;

import io.epochstream.protocol.RecordBatch;

/**
 * The last four bytes of a text in an int, whose lowest byte is the last one. They determine which
 * byte may follow in UTF-8. The representation is part of the row format.
 */
final class Utf8Suffix {
  static final int EMPTY = 0;

  /** Four continuation bytes, which valid text never has. Any byte may follow them. */
  static final int UNKNOWN = 0x80808080;

  private Utf8Suffix() {}

  static int appendByte(int suffix, byte value) {
    return (suffix << Byte.SIZE) | Byte.toUnsignedInt(value);
  }

  static int appendRecords(int suffix, RecordBatch records) {
    int[] result = {suffix};
    records.forEachRecord(
        (array, offset, length) -> {
          for (int i = Math.max(0, length - Integer.BYTES); i < length; i++) {
            result[0] = appendByte(result[0], array[offset + i]);
          }
        });
    return result[0];
  }

  /** Returns whether the last character lacks a continuation byte. */
  static boolean isIncomplete(int suffix) {
    for (int byteCount = 1; byteCount < Integer.BYTES; byteCount++) {
      int value = (suffix >>> (Byte.SIZE * (byteCount - 1))) & 0xFF;
      if (!isContinuation(value)) {
        return getCharacterBytes(value) > byteCount;
      }
    }
    return false;
  }

  /**
   * Returns whether {@code value} is a continuation byte exactly if one is due, and in its range.
   */
  static boolean acceptsByte(int suffix, byte value) {
    int next = Byte.toUnsignedInt(value);
    if (!isIncomplete(suffix)) {
      return !isContinuation(next) || (suffix & 0xC0C0C0C0) == UNKNOWN;
    }
    // The narrower ranges exclude overlong forms, surrogates, and code points above U+10FFFF.
    return isContinuation(next)
        && switch (suffix & 0xFF) {
          case 0xE0 -> next >= 0xA0;
          case 0xED -> next < 0xA0;
          case 0xF0 -> next >= 0x90;
          case 0xF4 -> next < 0x90;
          default -> true;
        };
  }

  /** Returns the size of the character that starts with {@code firstByte}, or 1 if none does. */
  static int getCharacterBytes(int firstByte) {
    return firstByte < 0xC2 || firstByte > 0xF4
        ? 1
        : firstByte < 0xE0 ? 2 : firstByte < 0xF0 ? 3 : 4;
  }

  private static boolean isContinuation(int value) {
    return (value & 0xC0) == 0x80;
  }
}
