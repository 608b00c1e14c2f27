package io.epochstream.runtime.netty;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs failed handshakes and undecodable input at most once in ten seconds, since the other end
 * keeps retrying.
 */
final class ConnectionLog {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLog.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final AtomicLong nextLogNanos = new AtomicLong(System.nanoTime());

  private ConnectionLog() {}

  static void logFailure(Object remoteAddress, @Nullable String reason) {
    long next = nextLogNanos.get();
    long now = System.nanoTime();
    if (now - next >= 0 && nextLogNanos.compareAndSet(next, now + INTERVAL_NANOS)) {
      LOG.warn("Closing the connection with {}: {}", remoteAddress, reason);
    }
  }
}
