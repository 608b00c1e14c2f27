package io.epochstream.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads and writes the encodings of {@link Fields} in an array, for fields that every append or
 * commit has. A {@code ByteBuf} checks its reference count and capacity behind a virtual call for
 * each byte, and a cursor that stays within one method needs no allocation. An access beyond the
 * array throws {@link IndexOutOfBoundsException}.
 */
@InternalApi
public final class ArrayCursor {
  public static final int MAX_VAR_LONG_BYTES = 10;

  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] array;
  private int index;

  public ArrayCursor(byte[] array, int index) {
    this.array = array;
    this.index = index;
  }

  public byte[] getArray() {
    return array;
  }

  public int getIndex() {
    return index;
  }

  public void setIndex(int index) {
    this.index = index;
  }

  public boolean isReadable() {
    return index < array.length;
  }

  public int readByte() {
    return array[index++];
  }

  public int readUnsignedShort() {
    return (readByte() & 0xFF) << Byte.SIZE | (readByte() & 0xFF);
  }

  public int readInt() {
    int value = (int) INT_VIEW.get(array, index);
    index += Integer.BYTES;
    return value;
  }

  public long readVarLong() {
    long value = 0;
    int position = index;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = array[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        index = position;
        return value;
      }
    }
    throw new MalformedDataException("unterminated varint at byte " + index);
  }

  public void writeByte(int value) {
    array[index++] = (byte) value;
  }

  public void writeInt(int value) {
    INT_VIEW.set(array, index, value);
    index += Integer.BYTES;
  }

  public void writeLong(long value) {
    LONG_VIEW.set(array, index, value);
    index += Long.BYTES;
  }

  public void writeVarLong(long value) {
    int position = index;
    long remaining = value;
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      array[position++] = (byte) (remaining | 0x80);
    }
    array[position] = (byte) remaining;
    index = position + 1;
  }

  /** Writes the length and the contents of {@code value}. */
  public void writeBytes(byte[] value) {
    writeVarLong(value.length);
    System.arraycopy(value, 0, array, index, value.length);
    index += value.length;
  }

  public void writeZigZag(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }
}
