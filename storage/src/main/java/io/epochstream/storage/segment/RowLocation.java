package io.epochstream.storage.segment;

import java.nio.ByteBuffer;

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

  static RowLocation decode(byte[] value) {
    ByteBuffer input = ByteBuffer.wrap(value);
    return new RowLocation(
        new BlockAddress(input.getInt(), input.getInt(), input.getInt()),
        input.getInt(),
        input.getInt());
  }
}
