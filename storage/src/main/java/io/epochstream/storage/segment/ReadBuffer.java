package io.epochstream.storage.segment;

import com.google.common.math.IntMath;
import java.nio.ByteBuffer;

/** One reusable heap buffer per thread, for one stage of reading a block. */
final class ReadBuffer {
  /** Only a block with a very large record exceeds this size. */
  private static final int MAX_RETAINED_BYTES = 256 << 10;

  private static final ThreadLocal<ReadBuffer> STORED = ThreadLocal.withInitial(ReadBuffer::new);
  private static final ThreadLocal<ReadBuffer> DECODED = ThreadLocal.withInitial(ReadBuffer::new);

  private byte[] array = {};

  private ReadBuffer() {}

  /** Returns a buffer for a block as it is on disk. It is valid until the thread's next call. */
  static ByteBuffer acquireStored(int sizeBytes) {
    return STORED.get().acquireBytes(sizeBytes);
  }

  /** Like {@link #acquireStored}, for the block's decompressed rows. */
  static ByteBuffer acquireDecoded(int sizeBytes) {
    return DECODED.get().acquireBytes(sizeBytes);
  }

  private ByteBuffer acquireBytes(int sizeBytes) {
    if (sizeBytes > MAX_RETAINED_BYTES) {
      return ByteBuffer.allocate(sizeBytes);
    }
    if (array.length < sizeBytes) {
      array = new byte[IntMath.ceilingPowerOfTwo(sizeBytes)];
    }
    return ByteBuffer.wrap(array, 0, sizeBytes);
  }
}
