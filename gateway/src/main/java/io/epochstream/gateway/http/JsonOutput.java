package io.epochstream.gateway.http;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A growing array of JSON text. Jackson's generator cannot embed raw UTF-8 without decoding it, and
 * the checks of a {@code ByteBuf} cost more than the few bytes that each call writes.
 */
final class JsonOutput {
  private static final int MAX_LONG_BYTES = 20;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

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

  void clear() {
    size = 0;
  }

  private void ensureSpace(int byteCount) {
    if (byteCount > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(size + byteCount + MAX_LONG_BYTES, 2 * size));
    }
  }
}
