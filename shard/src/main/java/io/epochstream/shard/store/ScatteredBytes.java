package io.epochstream.shard.store;

import io.netty.buffer.ByteBuf;

/**
 * Immutable bytes that need not be contiguous in memory. The thread that needs them gathers them.
 */
public interface ScatteredBytes {
  int getSizeBytes();

  void copyTo(byte[] target, int targetOffset);

  /** Appends the bytes to {@code output}, an unpooled heap buffer, and returns that. */
  default ByteBuf writeTo(ByteBuf output) {
    copyTo(output.ensureWritable(getSizeBytes()).array(), output.writerIndex());
    return output.writerIndex(output.writerIndex() + getSizeBytes());
  }
}
