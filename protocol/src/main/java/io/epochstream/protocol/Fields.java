package io.epochstream.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;

/**
 * The field encodings that all wire and disk formats share. Readers check each length before they
 * allocate, and throw {@link MalformedDataException}.
 */
@InternalApi
public final class Fields {
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private Fields() {}

  /** Reads the version that starts {@code subject}, and throws unless it is {@code expected}. */
  public static void checkFormatVersion(ByteBuf input, String subject, int expected) {
    readFormatVersion(input, subject, expected, expected);
  }

  /** Reads a format version, which must be from {@code oldest} to {@code newest}. */
  public static int readFormatVersion(ByteBuf input, String subject, int oldest, int newest) {
    long version = readVarLong(input);
    if (version < oldest || version > newest) {
      String expected = oldest == newest ? Integer.toString(newest) : oldest + " to " + newest;
      throw new MalformedDataException(
          subject + " format version is " + version + ", expected " + expected);
    }
    return (int) version;
  }

  /** Writes {@code value} as unsigned LEB128. A negative value takes ten bytes. */
  public static void writeVarLong(ByteBuf output, long value) {
    int size = getVarLongSize(value);
    if (size > 1 && size <= Long.BYTES && output.writableBytes() >= Long.BYTES) {
      // One checked store instead of one per byte. It also zeroes bytes after the writer index.
      long continuationBits = 0x8080808080808080L >>> (Byte.SIZE * (Long.BYTES + 1 - size));
      int index = output.writerIndex();
      output
          .setLongLE(index, spreadSevenBitGroups(value) | continuationBits)
          .writerIndex(index + size);
      return;
    }
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      output.writeByte((int) remaining | 0x80);
      remaining >>>= 7;
    }
    output.writeByte((int) remaining);
  }

  /** Moves each group of seven bits of a 56-bit {@code value} into a byte of its own. */
  private static long spreadSevenBitGroups(long value) {
    long halves = (value & 0x0FFFFFFFL) | ((value & 0x00FFFFFFF0000000L) << 4);
    long quarters = (halves & 0x00003FFF00003FFFL) | ((halves & 0x0FFFC0000FFFC000L) << 2);
    return (quarters & 0x007F007F007F007FL) | ((quarters & 0x3F803F803F803F80L) << 1);
  }

  /** Returns the number of bytes that {@link #writeVarLong} writes for {@code value}. */
  public static int getVarLongSize(long value) {
    return (70 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  public static long readVarLong(ByteBuf input) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && input.isReadable(); shift += 7) {
      byte next = input.readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedDataException("unterminated varint at byte " + input.readerIndex());
  }

  /** Writes a signed value in a size that follows its magnitude. */
  public static void writeZigZag(ByteBuf output, long value) {
    writeVarLong(output, (value << 1) ^ (value >> 63));
  }

  public static long readZigZag(ByteBuf input) {
    long encoded = readVarLong(input);
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  /** Reads a varint between 0 and {@link Integer#MAX_VALUE}. */
  public static int readVarInt(ByteBuf input) {
    long value = readVarLong(input);
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("varint " + value + " is not a non-negative int");
    }
    return (int) value;
  }

  /** Reads a byte or element count, which cannot exceed the number of remaining bytes. */
  public static int readLength(ByteBuf input) {
    int length = readVarInt(input);
    if (length > input.readableBytes()) {
      throw new MalformedDataException(
          "length " + length + " exceeds the remaining " + input.readableBytes() + " bytes");
    }
    return length;
  }

  public static boolean readBoolean(ByteBuf input) {
    return readVarLong(input) != 0;
  }

  public static void writeBytes(ByteBuf output, byte[] value) {
    writeVarLong(output, value.length);
    output.writeBytes(value);
  }

  public static byte[] readBytes(ByteBuf input) {
    byte[] value = new byte[readLength(input)];
    input.readBytes(value);
    return value;
  }

  public static void writeString(ByteBuf output, String value) {
    writeBytes(output, value.getBytes(UTF_8));
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code text} has no UTF-8 form. Encoding it would
   * replace each unpaired surrogate with '?'.
   */
  public static void checkUnicode(String field, String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        if (Character.isBmpCodePoint(text.codePointAt(index))) {
          throw new IllegalArgumentException(
              field + " contains an unpaired surrogate at index " + index);
        }
        index++;
      }
    }
  }

  /** Refuses invalid UTF-8, because different bytes would decode to the same string. */
  public static String readString(ByteBuf input) {
    int length = readLength(input);
    int start = input.readerIndex();
    String value = length == 0 ? "" : decodeUtf8(input, start, length);
    input.readerIndex(start + length);
    if (value.indexOf(REPLACEMENT_CHARACTER) >= 0
        && !Utf8.isWellFormed(ByteBufUtil.getBytes(input, start, length))) {
      throw new MalformedDataException("the string at byte " + start + " is not valid UTF-8");
    }
    return value;
  }

  private static String decodeUtf8(ByteBuf input, int start, int length) {
    return input.hasArray()
        ? new String(input.array(), input.arrayOffset() + start, length, UTF_8)
        : input.toString(start, length, UTF_8);
  }

  /**
   * Like {@link #readString(ByteBuf)}, but allocates nothing if the result is {@code usualAscii}.
   */
  public static String readString(ByteBuf input, String usualAscii) {
    int start = input.readerIndex();
    int length = readLength(input);
    int matchCount = 0;
    while (length == usualAscii.length()
        && matchCount < length
        && input.getByte(input.readerIndex() + matchCount) == usualAscii.charAt(matchCount)) {
      matchCount++;
    }
    if (length != usualAscii.length() || matchCount < length) {
      return readString(input.readerIndex(start));
    }
    input.skipBytes(length);
    return usualAscii;
  }

  public static void writeEpoch(ByteBuf output, Epoch epoch) {
    writeVarLong(output, epoch.run());
    writeVarLong(output, epoch.task());
    writeVarLong(output, epoch.attempt());
  }

  public static Epoch readEpoch(ByteBuf input) {
    return new Epoch(
        readEpochComponent(input), readEpochComponent(input), readEpochComponent(input));
  }

  private static long readEpochComponent(ByteBuf input) {
    long value = readVarLong(input);
    if (value < 0 || value > Epoch.MAX_COMPONENT) {
      throw new MalformedDataException("epoch component " + value + " is out of range");
    }
    return value;
  }
}
