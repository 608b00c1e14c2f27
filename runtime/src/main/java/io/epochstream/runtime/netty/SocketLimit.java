package io.epochstream.runtime.netty;

import com.sun.management.UnixOperatingSystemMXBean;
import io.epochstream.runtime.Service;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps accepted sockets from exhausting the file descriptors, because a node that cannot open a
 * file stops. HTTP is refused first, then binary clients, so that nodes can still connect.
 * Thread-safe.
 */
final class SocketLimit {
  /** For the store's open files, the log, the JVM and outgoing connections. */
  private static final long MIN_RESERVED_DESCRIPTORS = 1400;

  static final SocketLimit PROCESS = new SocketLimit(computeMaxSocketCount());

  private final long maxSocketCount;
  private final AtomicLong socketCount = new AtomicLong();

  SocketLimit(long maxSocketCount) {
    this.maxSocketCount = maxSocketCount;
  }

  private static long computeMaxSocketCount() {
    long limit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : -1;
    return limit <= 0
        ? Integer.MAX_VALUE
        : limit - Math.min(limit / 2, Math.max(MIN_RESERVED_DESCRIPTORS, limit / 16));
  }

  /** Counts {@code channel} until it closes, and returns whether it is within the limit. */
  boolean addSocket(Channel channel) {
    long count = socketCount.incrementAndGet();
    channel.closeFuture().addListener(closed -> socketCount.decrementAndGet());
    return count <= maxSocketCount;
  }

  /** Returns whether {@link #admitsService} is about to refuse HTTP, with one more socket. */
  boolean isNearlyReached() {
    return socketCount.get() + 1 > 0.97 * maxSocketCount;
  }

  /** Returns whether a counted socket may stay open for {@code service}, which is null for HTTP. */
  boolean admitsService(@Nullable Service service) {
    double share = service == null ? 0.98 : service == Service.CLIENT ? 0.995 : 1;
    return socketCount.get() <= share * maxSocketCount;
  }
}
