package io.epochstream.gateway.http.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.IntStream;

/**
 * A growing array of JSON text. Jackson's generator cannot embed raw UTF-8 without decoding it, and
 * the checks of a {@code ByteBuf} cost more than the few bytes that each call writes.
 */
public final class JsonOutput {
  private static final int MAX_LONG_BYTES = 20;
  private static final int ESCAPE_BYTES = 6;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** The form of each ASCII character inside a JSON string. */
  private static final byte[][] ESCAPES =
      IntStream.range(0, 128)
          .mapToObj(value -> JsonStringEncoder.getInstance().quoteAsUTF8(Character.toString(value)))
          .toArray(byte[][]::new);

  private byte[] bytes;
  private int size;

  public JsonOutput(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  public int getSize() {
    return size;
  }

  public JsonOutput writeAscii(char character) {
    ensureSpace(1);
    bytes[size++] = (byte) character;
    return this;
  }

  public JsonOutput writeRaw(byte[] text) {
    return writeRaw(text, 0, text.length);
  }

  JsonOutput writeRaw(byte[] text, int offset, int length) {
    ensureSpace(length);
    System.arraycopy(text, offset, bytes, size, length);
    size += length;
    return this;
  }

  public JsonOutput writeNumber(long value) {
    ensureSpace(MAX_LONG_BYTES);
    size = NumberOutput.outputLong(value, bytes, size);
    return this;
  }

  JsonOutput writeString(String value) {
    return writeAscii('"')
        .writeRaw(JsonStringEncoder.getInstance().quoteAsUTF8(value))
        .writeAscii('"');
  }

  /** Writes well-formed UTF-8 {@code text} as a JSON string. */
  JsonOutput writeString(byte[] text, int offset, int length) {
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

  public JsonOutput writeSingleLineString(String value) {
    int startIndex = size;
    writeString(value).replaceLineBreaks(startIndex);
    return this;
  }

  /** Returns the number of bytes that {@link #writeString(byte[], int, int)} writes. */
  static int computeStringSize(byte[] text, int offset, int length) {
    int byteCount = 2;
    for (int index = offset; index < offset + length; index++) {
      byteCount += getEscapedSize(text[index]);
    }
    return byteCount;
  }

  private static int getEscapedSize(byte value) {
    return value < 0 ? 1 : ESCAPES[value].length;
  }

  /**
   * Removes all that a client may take for a line break, and keeps the value. Valid JSON has CR and
   * LF only as whitespace, which become spaces. It has U+0085, U+2028 and U+2029 only in strings.
   * They become escapes, because Python's line iterators split at them.
   */
  void replaceLineBreaks(int startIndex) {
    int index = startIndex;
    while (index + Long.BYTES <= size && isPrintableAscii((long) WORDS.get(bytes, index))) {
      index += Long.BYTES;
    }
    int addedBytes = 0;
    for (; index < size; index++) {
      if (bytes[index] == '\n' || bytes[index] == '\r') {
        bytes[index] = ' ';
      } else if (bytes[index] < 0 && getSeparatorBytes(startIndex, index) > 0) {
        addedBytes += ESCAPE_BYTES - getSeparatorBytes(startIndex, index);
      }
    }
    if (addedBytes > 0) {
      escapeSeparators(startIndex, addedBytes);
    }
  }

  /** Moves the text from its end, so that it needs no second array. */
  private void escapeSeparators(int startIndex, int addedBytes) {
    reserveBytes(addedBytes);
    int targetIndex = size + addedBytes;
    for (int endIndex = size; endIndex < targetIndex; ) {
      int separatorBytes = getSeparatorBytes(startIndex, endIndex - 1);
      if (separatorBytes == 0) {
        bytes[--targetIndex] = bytes[--endIndex];
      } else {
        endIndex -= separatorBytes;
        char separator = new String(bytes, endIndex, separatorBytes, UTF_8).charAt(0);
        byte[] escape = ("\\u" + HexFormat.of().toHexDigits(separator)).getBytes(UTF_8);
        targetIndex -= ESCAPE_BYTES;
        System.arraycopy(escape, 0, bytes, targetIndex, ESCAPE_BYTES);
      }
    }
    size += addedBytes;
  }

  /** Returns the size of the U+0085, U+2028 or U+2029 that ends at {@code lastIndex}, or 0. */
  private int getSeparatorBytes(int startIndex, int lastIndex) {
    byte last = bytes[lastIndex];
    if (last == (byte) 0x85) {
      return lastIndex > startIndex && bytes[lastIndex - 1] == (byte) 0xC2 ? 2 : 0;
    }
    return (last == (byte) 0xA8 || last == (byte) 0xA9)
            && lastIndex > startIndex + 1
            && bytes[lastIndex - 1] == (byte) 0x80
            && bytes[lastIndex - 2] == (byte) 0xE2
        ? 3
        : 0;
  }

  /** Returns whether all eight bytes are from 0x20 to 0x7F. */
  private static boolean isPrintableAscii(long word) {
    return (((word - 0x2020202020202020L) | word) & 0x8080808080808080L) == 0;
  }

  /** Returns the array whose first {@link #getSize} bytes are the text. */
  public byte[] getArray() {
    return bytes;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Returns the text and empties this output. A full array is returned without a copy. */
  public byte[] removeBytes() {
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

  public void clear() {
    size = 0;
  }

  private void ensureSpace(int byteCount) {
    if (byteCount > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(size + byteCount + MAX_LONG_BYTES, 2 * size));
    }
  }
}
