package io.epochstream.runtime.netty;

import io.epochstream.runtime.Service;
import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps sockets from exhausting the file descriptors, because a node that cannot open a file stops.
 * HTTP is refused first, then binary clients, so that nodes can still connect. Thread-safe.
 */
public final class SocketLimit {
  public static final SocketLimit PROCESS =
      new SocketLimit(DescriptorBudget.PROCESS.getMaxSocketCount());

  static final double HTTP_SHARE = 0.9925;
  private static final double CLIENT_SHARE = 0.998;

  private final long maxSocketCount;
  private final AtomicLong socketCount = new AtomicLong();

  SocketLimit(long maxSocketCount) {
    this.maxSocketCount = maxSocketCount;
  }

  /** Counts {@code channel} until it closes, and returns whether it is within the limit. */
  boolean addSocket(Channel channel) {
    long count = socketCount.incrementAndGet();
    channel.closeFuture().addListener(closed -> socketCount.decrementAndGet());
    return count <= maxSocketCount;
  }

  /** Returns whether {@link #admitsService} is about to refuse HTTP, with one more socket. */
  boolean isNearlyReached() {
    return socketCount.get() + 1 > (HTTP_SHARE - 0.01) * maxSocketCount;
  }

  /** Returns the open sockets as a share of the number at which HTTP is refused. */
  public double getUsedShare() {
    return socketCount.get() / (HTTP_SHARE * maxSocketCount);
  }

  /** Returns whether a counted socket may stay open for {@code service}, which is null for HTTP. */
  boolean admitsService(@Nullable Service service) {
    double share = service == null ? HTTP_SHARE : service == Service.CLIENT ? CLIENT_SHARE : 1;
    return socketCount.get() <= share * maxSocketCount;
  }
}
