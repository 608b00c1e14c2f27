package io.epochstream.gateway.http.sse;

import io.epochstream.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the bytes that one loop compresses. Sending a byte is several times cheaper, so readers
 * that catch up together would otherwise fall further behind. Owned by the loop.
 */
public final class CompressionBudget {
  /** 20 MB/s, which takes about a seventh of the loop's time. */
  private static final long NANOS_PER_BYTE = 50;

  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final EventLoop loop;

  /** When the rate has paid for all compressed bytes. */
  private long paidUntilNanos;

  CompressionBudget(EventLoop loop) {
    this.loop = loop;
    paidUntilNanos = loop.nanoTime();
  }

  /** Returns whether {@code byteCount} bytes may be compressed now, and counts them if so. */
  public boolean tryCompress(int byteCount) {
    long nowNanos = loop.nanoTime();
    long debtNanos = Math.max(0, paidUntilNanos - nowNanos);
    if (debtNanos >= MAX_CREDIT_NANOS) {
      return false;
    }
    paidUntilNanos = nowNanos + debtNanos + NANOS_PER_BYTE * byteCount;
    return true;
  }
}
