package io.epochstream.runtime.netty;

import io.netty.channel.Channel;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides when a port stops accepting, so that a burst waits in the kernel's backlog instead of
 * evicting unfinished handshakes. Only authentications extend the pauses beyond {@link
 * #MAX_PAUSE_NANOS}, so silent connections cannot keep the port paused. Not thread-safe.
 */
final class AcceptThrottle {
  static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The time without a pause that follows an exhausted {@link #remainingPauseNanos}. */
  static final long COOLDOWN_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** A burst can keep the port throttled for as long as 100 connections authenticate per second. */
  private static final long PAUSE_NANOS_PER_AUTHENTICATION = TimeUnit.MILLISECONDS.toNanos(10);

  /** An older unauthenticated connection is idle, and causes no pause. */
  static final long MAX_HANDSHAKE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final long maxHandshakeCount;
  private final LongSupplier nanoClock;

  /** The unfinished handshakes, oldest first. */
  private final Map<Channel, Long> acceptNanosByChannel = new LinkedHashMap<>();

  private long remainingPauseNanos = MAX_PAUSE_NANOS;
  private long remainingCooldownNanos;
  private long updateNanos;
  private boolean paused;

  AcceptThrottle(long maxHandshakeCount, LongSupplier nanoClock) {
    this.maxHandshakeCount = maxHandshakeCount;
    this.nanoClock = nanoClock;
    updateNanos = nanoClock.getAsLong();
  }

  /** Counts an accepted channel. No other method starts a pause. */
  void addHandshake(Channel channel) {
    updateState();
    acceptNanosByChannel.put(channel, updateNanos);
    paused = remainingCooldownNanos == 0 && acceptNanosByChannel.size() >= maxHandshakeCount;
  }

  void removeHandshake(Channel channel, boolean authenticated) {
    if (acceptNanosByChannel.remove(channel) != null && authenticated) {
      remainingPauseNanos += PAUSE_NANOS_PER_AUTHENTICATION;
    }
    updateState();
  }

  boolean isPaused() {
    updateState();
    return paused;
  }

  private void updateState() {
    long elapsedNanos = nanoClock.getAsLong() - updateNanos;
    updateNanos += elapsedNanos;
    remainingCooldownNanos = Math.max(0, remainingCooldownNanos - elapsedNanos);
    remainingPauseNanos =
        Math.min(MAX_PAUSE_NANOS, remainingPauseNanos - (paused ? elapsedNanos : 0));
    if (remainingPauseNanos <= 0) {
      remainingPauseNanos = MAX_PAUSE_NANOS;
      remainingCooldownNanos = COOLDOWN_NANOS;
      paused = false;
    }
    Iterator<Long> acceptTimes = acceptNanosByChannel.values().iterator();
    while (acceptTimes.hasNext() && updateNanos - acceptTimes.next() >= MAX_HANDSHAKE_NANOS) {
      acceptTimes.remove();
    }
    paused &= acceptNanosByChannel.size() >= maxHandshakeCount;
  }
}
