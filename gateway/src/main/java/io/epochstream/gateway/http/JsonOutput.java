package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import com.google.common.base.Utf8;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A growing array of JSON text. Jackson's generator cannot embed raw UTF-8 without decoding it, and
 * the checks of a {@code ByteBuf} cost more than the few bytes that each call writes.
 */
final class JsonOutput {
  private static final int MAX_LONG_BYTES = 20;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** The form of each ASCII character inside a JSON string. */
  private static final byte[][] ESCAPES =
      IntStream.range(0, 128)
          .mapToObj(value -> JsonStringEncoder.getInstance().quoteAsUTF8(Character.toString(value)))
          .toArray(byte[][]::new);

  private byte[] bytes;
  private int size;

  JsonOutput(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  int getSize() {
    return size;
  }

  JsonOutput writeAscii(char character) {
    ensureSpace(1);
    bytes[size++] = (byte) character;
    return this;
  }

  JsonOutput writeRaw(byte[] text) {
    return writeRaw(text, 0, text.length);
  }

  JsonOutput writeRaw(byte[] text, int offset, int length) {
    ensureSpace(length);
    System.arraycopy(text, offset, bytes, size, length);
    size += length;
    return this;
  }

  JsonOutput writeNumber(long value) {
    ensureSpace(MAX_LONG_BYTES);
    size = NumberOutput.outputLong(value, bytes, size);
    return this;
  }

  JsonOutput writeString(String value) {
    return writeAscii('"')
        .writeRaw(JsonStringEncoder.getInstance().quoteAsUTF8(value))
        .writeAscii('"');
  }

  /** Writes UTF-8 {@code text} as a JSON string, with U+FFFD for malformed bytes. */
  JsonOutput writeString(byte[] text, int offset, int length) {
    if (!Utf8.isWellFormed(text, offset, length)) {
      byte[] wellFormed = new String(text, offset, length, UTF_8).getBytes(UTF_8);
      return writeString(wellFormed, 0, wellFormed.length);
    }
    writeAscii('"');
    int startIndex = offset;
    for (int index = offset; index < offset + length; index++) {
      if (getEscapedSize(text[index]) > 1) {
        writeRaw(text, startIndex, index - startIndex).writeRaw(ESCAPES[text[index]]);
        startIndex = index + 1;
      }
    }
    return writeRaw(text, startIndex, offset + length - startIndex).writeAscii('"');
  }

  /** Returns the number of bytes that {@link #writeString(byte[], int, int)} writes. */
  static int computeStringSize(byte[] text, int offset, int length) {
    if (!Utf8.isWellFormed(text, offset, length)) {
      byte[] wellFormed = new String(text, offset, length, UTF_8).getBytes(UTF_8);
      return computeStringSize(wellFormed, 0, wellFormed.length);
    }
    int byteCount = 2;
    for (int index = offset; index < offset + length; index++) {
      byteCount += getEscapedSize(text[index]);
    }
    return byteCount;
  }

  private static int getEscapedSize(byte value) {
    return value < 0 ? 1 : ESCAPES[value].length;
  }

  /** Valid JSON has a raw line break only as whitespace, so a space means the same. */
  void replaceLineBreaks(int startIndex) {
    int index = startIndex;
    while (index + Long.BYTES <= size && !hasControlByte((long) WORDS.get(bytes, index))) {
      index += Long.BYTES;
    }
    for (; index < size; index++) {
      if (bytes[index] == '\n' || bytes[index] == '\r') {
        bytes[index] = ' ';
      }
    }
  }

  /** Returns whether any of the eight bytes is below 0x20. */
  private static boolean hasControlByte(long word) {
    return ((word - 0x2020202020202020L) & ~word & 0x8080808080808080L) != 0;
  }

  /** Returns the array whose first {@link #getSize} bytes are the text. */
  byte[] getArray() {
    return bytes;
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Returns the text and empties this output. A full array is returned without a copy. */
  byte[] removeBytes() {
    boolean isFull = size == bytes.length;
    byte[] text = isFull ? bytes : toByteArray();
    if (isFull) {
      bytes = new byte[0];
    }
    size = 0;
    return text;
  }

  /** Makes room for {@code byteCount} more bytes. If the array grows, they fill it exactly. */
  void reserveBytes(int byteCount) {
    if (byteCount > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, size + byteCount);
    }
  }

  void clear() {
    size = 0;
  }

  private void ensureSpace(int byteCount) {
    if (byteCount > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(size + byteCount + MAX_LONG_BYTES, 2 * size));
    }
  }
}
