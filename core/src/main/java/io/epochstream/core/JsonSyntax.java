package io.epochstream.core;

import com.google.common.base.Utf8;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;

/**
 * Recognizes one JSON value (RFC 8259) in UTF-8, without allocating. See
 * journal/json-record-check.md for the comparison with a general parser.
 *
 * <p>Each {@code skip} method returns the index after what it matched, or the bitwise complement of
 * the index of an error.
 */
final class JsonSyntax {
  static final int VALID = -1;

  /** Leaves room for the envelope of an event below the 1,000 levels that common parsers accept. */
  static final int MAX_DEPTH = 512;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;

  private JsonSyntax() {}

  /**
   * Returns {@link #VALID} if {@code [start, end)} is one value with optional whitespace, and
   * otherwise the index of the error.
   */
  static int findError(byte[] bytes, int start, int end) {
    int index = skipElement(bytes, start, end, 0);
    if (index < 0) {
      return ~index;
    }
    return index == end ? VALID : index;
  }

  /** Skips a value and the whitespace around it. */
  static int skipElement(byte[] bytes, int start, int end, int depth) {
    int index = skipWhitespace(bytes, start, end);
    index =
        switch (peekByte(bytes, index, end)) {
          case '"' -> skipString(bytes, index, end);
          case '{' -> skipContainer(bytes, index, end, depth + 1, '}');
          case '[' -> skipContainer(bytes, index, end, depth + 1, ']');
          case 't' -> skipLiteral(bytes, index, end, "true");
          case 'f' -> skipLiteral(bytes, index, end, "false");
          case 'n' -> skipLiteral(bytes, index, end, "null");
          default -> skipNumber(bytes, index, end);
        };
    return index < 0 ? index : skipWhitespace(bytes, index, end);
  }

  private static int skipContainer(byte[] bytes, int start, int end, int depth, char terminator) {
    if (depth > MAX_DEPTH) {
      return ~start;
    }
    int index = skipWhitespace(bytes, start + 1, end);
    if (peekByte(bytes, index, end) == terminator) {
      return index + 1;
    }
    while (true) {
      if (terminator == '}') {
        index = skipMemberName(bytes, index, end);
      }
      if (index >= 0) {
        index = skipElement(bytes, index, end, depth);
      }
      if (index < 0) {
        return index;
      }
      int separator = peekByte(bytes, index, end);
      if (separator != ',') {
        return separator == terminator ? index + 1 : ~index;
      }
      index++;
    }
  }

  /** Skips a string and the colon after it. */
  private static int skipMemberName(byte[] bytes, int start, int end) {
    int index = skipWhitespace(bytes, start, end);
    index = peekByte(bytes, index, end) == '"' ? skipString(bytes, index, end) : ~index;
    if (index < 0) {
      return index;
    }
    index = skipWhitespace(bytes, index, end);
    return peekByte(bytes, index, end) == ':' ? index + 1 : ~index;
  }

  private static int skipString(byte[] bytes, int start, int end) {
    boolean isAscii = true;
    int index = start + 1;
    while ((index = skipPlainWords(bytes, index, end)) < end) {
      byte next = bytes[index];
      if (next == '"') {
        return isAscii || Utf8.isWellFormed(bytes, start, index - start) ? index + 1 : ~start;
      }
      if (next == '\\') {
        index = skipEscape(bytes, index, end);
        if (index < 0) {
          return index;
        }
        continue;
      }
      if (next < ' ') {
        if (next >= 0) {
          return ~index;
        }
        isAscii = false;
        while (index + 1 < end && bytes[index + 1] < 0) {
          index++;
        }
      }
      index++;
    }
    return ~end;
  }

  /**
   * Skips ASCII characters that need no escape, eight at a time. May stop up to seven bytes before
   * {@code end}.
   */
  private static int skipPlainWords(byte[] bytes, int start, int end) {
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      long word = (long) WORDS.get(bytes, index);
      // A subtraction sets a byte's high bit if it borrows. The first such byte is exact.
      long quotes = (word ^ (LOW_BITS * '"')) - LOW_BITS;
      long backslashes = (word ^ (LOW_BITS * '\\')) - LOW_BITS;
      long controls = word - LOW_BITS * ' ';
      long matches = (quotes | backslashes | controls | word) & HIGH_BITS;
      if (matches != 0) {
        return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    return index;
  }

  private static int skipEscape(byte[] bytes, int start, int end) {
    return switch (peekByte(bytes, start + 1, end)) {
      case '"', '\\', '/', 'b', 'f', 'n', 'r', 't' -> start + 2;
      case 'u' -> skipCodeUnit(bytes, start + 2, end);
      default -> ~start;
    };
  }

  private static int skipCodeUnit(byte[] bytes, int start, int end) {
    for (int index = start; index < start + 4; index++) {
      if (!HexFormat.isHexDigit(peekByte(bytes, index, end))) {
        return ~index;
      }
    }
    return start + 4;
  }

  private static int skipNumber(byte[] bytes, int start, int end) {
    int index = peekByte(bytes, start, end) == '-' ? start + 1 : start;
    index = peekByte(bytes, index, end) == '0' ? index + 1 : skipDigits(bytes, index, end);
    if (index >= 0 && peekByte(bytes, index, end) == '.') {
      index = skipDigits(bytes, index + 1, end);
    }
    if (index >= 0 && (peekByte(bytes, index, end) == 'e' || peekByte(bytes, index, end) == 'E')) {
      int sign = peekByte(bytes, index + 1, end);
      index = skipDigits(bytes, index + (sign == '+' || sign == '-' ? 2 : 1), end);
    }
    return index;
  }

  /** Skips at least one digit. */
  private static int skipDigits(byte[] bytes, int start, int end) {
    int index = start;
    while (index < end && bytes[index] >= '0' && bytes[index] <= '9') {
      index++;
    }
    return index > start ? index : ~start;
  }

  private static int skipLiteral(byte[] bytes, int start, int end, String literal) {
    for (int i = 0; i < literal.length(); i++) {
      if (peekByte(bytes, start + i, end) != literal.charAt(i)) {
        return ~(start + i);
      }
    }
    return start + literal.length();
  }

  private static int skipWhitespace(byte[] bytes, int start, int end) {
    int index = start;
    while (index < end && isWhitespace(bytes[index])) {
      index++;
    }
    return index;
  }

  private static boolean isWhitespace(byte value) {
    return value <= ' ' && (value == ' ' || value == '\n' || value == '\r' || value == '\t');
  }

  /** Returns the unsigned byte at {@code index}, or -1 at the end. */
  private static int peekByte(byte[] bytes, int index, int end) {
    return index < end ? bytes[index] & 0xFF : -1;
  }
}
