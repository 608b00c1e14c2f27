package io.epochstream.gateway.http.output;

import io.epochstream.client.tail.OutputMemory;
import io.epochstream.client.tail.PageScheduler;
import io.epochstream.protocol.wire.ResponseSize;
import io.epochstream.runtime.EventLoop;
import io.netty.channel.Channel;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accounts for the unsent output of one loop's HTTP responses. Owned by that loop.
 *
 * <p>The {@link PageScheduler} keeps the total within the limit. Only while reads wait for memory,
 * or above the hard limit, are stalled connections closed.
 */
public final class OutputBudget implements OutputMemory {
  /** A response may hold this much without being accounted for. */
  public static final int EXEMPT_BYTES = ResponseSize.MAX_SMALL_BYTES;

  /** The most content bytes of one socket write. */
  public static final int MAX_WRITE_BYTES = 64 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(OutputBudget.class);
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long OVERRUN_EVICTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long LOG_INTERVAL_SECONDS = 5;

  /** A response with more than {@link #EXEMPT_BYTES}, which it releases when its channel closes. */
  public interface Holder {
    Channel getChannel();

    long getUnsentBytes();

    /** Returns for how long the socket has not accepted the current write, or 0 without one. */
    long getStallNanos(long nowNanos);
  }

  private final EventLoop loop;
  private final long limitBytes;
  private final PageScheduler pageScheduler;
  private final Set<Holder> holders = new LinkedHashSet<>();

  /** The readers of one event share its encoding, which counts once. */
  private final IdentityHashMap<byte[], Integer> referenceCounts = new IdentityHashMap<>();

  private long usedBytes;

  /** Not part of {@link #usedBytes}, because such a page may wait for a read that those delay. */
  private long partialPageBytes;

  private int unloggedEvictionCount;
  private boolean overrunEvictionScheduled;

  public OutputBudget(EventLoop loop, long limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
    this.pageScheduler = new PageScheduler(loop, this);
  }

  public PageScheduler getPageScheduler() {
    return pageScheduler;
  }

  @Override
  public long getLimitBytes() {
    return limitBytes;
  }

  @Override
  public long getUsedBytes() {
    return usedBytes;
  }

  /** Returns whether responses should buffer as little as they can. */
  public boolean isHalfUsed() {
    return usedBytes >= limitBytes / 2;
  }

  /**
   * Returns whether a response may hold {@code unsentBytes}, of which {@code countedBytes} are
   * already counted as used. This is the hard limit for output that the {@link PageScheduler} took
   * for small, because escapes and error details can make an encoding many times as large as its
   * source.
   */
  public boolean tryAdmitEncoding(long unsentBytes, long countedBytes) {
    return unsentBytes <= 2 * EXEMPT_BYTES || checkHardLimit(countedBytes);
  }

  /**
   * Returns whether the used memory, less {@code countedBytes}, is below the hard limit. If not, it
   * schedules an eviction of stalled connections.
   */
  public boolean checkHardLimit(long countedBytes) {
    if (Math.max(0, usedBytes - countedBytes) - limitBytes < limitBytes / 4) {
      return true;
    }
    if (!overrunEvictionScheduled) {
      overrunEvictionScheduled = true;
      loop.schedule(
          OVERRUN_EVICTION_INTERVAL_NANOS,
          () -> {
            overrunEvictionScheduled = false;
            evictStalledConsumers(limitBytes / 4 * 3);
          });
    }
    return false;
  }

  /**
   * Reserves memory for a page that is collected from several responses, unless such pages already
   * hold a quarter of the limit without the {@code ownBytes} of this one.
   */
  public boolean tryAddPartialPageBytes(long byteCount, long ownBytes) {
    if (byteCount > 0 && partialPageBytes - ownBytes >= limitBytes / 4) {
      return false;
    }
    partialPageBytes += byteCount;
    return true;
  }

  public void addHolder(Holder holder) {
    holders.add(holder);
  }

  public void removeHolder(Holder holder) {
    holders.remove(holder);
  }

  /** A negative {@code byteCount} releases memory. */
  public void addUsedBytes(long byteCount) {
    usedBytes += byteCount;
    if (byteCount < 0) {
      pageScheduler.onMemoryReleased();
    }
  }

  void retainArray(byte[] array) {
    if (referenceCounts.merge(array, 1, Integer::sum) == 1) {
      addUsedBytes(array.length);
    }
  }

  void releaseArray(byte[] array) {
    if (referenceCounts.merge(array, -1, Integer::sum) == 0) {
      referenceCounts.remove(array);
      addUsedBytes(-array.length);
    }
  }

  @Override
  public void evictStalledConsumers(long targetBytes) {
    long nowNanos = loop.nanoTime();
    List<Holder> stalledHolders =
        holders.stream()
            .filter(holder -> holder.getStallNanos(nowNanos) >= STALL_TIMEOUT_NANOS)
            .sorted(Comparator.comparingLong(Holder::getUnsentBytes).reversed())
            .toList();
    for (Holder holder : stalledHolders) {
      if (usedBytes < targetBytes) {
        return;
      }
      if (!holder.getChannel().isOpen()) {
        continue; // Pipelined responses share a channel.
      }
      // Bypasses a TLS handler, which would wait to send its close_notify behind the output.
      holder.getChannel().pipeline().firstContext().close();
      if (unloggedEvictionCount++ == 0) {
        loop.schedule(TimeUnit.SECONDS.toNanos(LOG_INTERVAL_SECONDS), this::logEvictions);
      }
    }
  }

  private void logEvictions() {
    LOG.warn(
        "Closed {} stalled HTTP connections in {} s, because other reads waited for response memory",
        unloggedEvictionCount,
        LOG_INTERVAL_SECONDS);
    unloggedEvictionCount = 0;
  }
}
