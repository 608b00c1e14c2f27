package io.epochstream.core;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** One reusable buffer per thread, for encodings whose size is not known in advance. */
public final class ScratchBuffer {
  private static final int CAPACITY_BYTES = 4096;
  private static final ThreadLocal<ByteBuf> BUFFERS =
      ThreadLocal.withInitial(() -> Unpooled.buffer(CAPACITY_BYTES));

  private ScratchBuffer() {}

  /** Returns an empty buffer that is valid until the thread's next call. */
  public static ByteBuf acquire() {
    return BUFFERS.get().clear().capacity(CAPACITY_BYTES);
  }
}
