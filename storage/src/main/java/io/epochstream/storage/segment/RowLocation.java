package io.epochstream.storage.segment;

import io.epochstream.storage.KeyValueReader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Where a row is stored: {@code sizeBytes} at {@code offset} of a decoded block. */
record RowLocation(BlockAddress block, int offset, int sizeBytes) {
  byte[] encode() {
    return ByteBuffer.allocate(5 * Integer.BYTES)
        .putInt(block.segmentId())
        .putInt(block.offset())
        .putInt(block.sizeBytes())
        .putInt(offset)
        .putInt(sizeBytes)
        .array();
  }

  /** Returns the prefix of the encoded locations in the block at {@code offset}. */
  static byte[] encodePrefix(int segmentId, int offset) {
    return ByteBuffer.allocate(2 * Integer.BYTES).putInt(segmentId).putInt(offset).array();
  }

  /** Returns where {@code index} locates the row {@code key}, if it has that row. */
  static @Nullable RowLocation find(KeyValueReader index, byte[] key) {
    byte[] value = IndexSpace.LOCATIONS.get(index, key);
    return value == null ? null : decode(value);
  }

  static RowLocation decode(byte[] value) {
    ByteBuffer input = ByteBuffer.wrap(value);
    return new RowLocation(
        new BlockAddress(input.getInt(), input.getInt(), input.getInt()),
        input.getInt(),
        input.getInt());
  }
}
