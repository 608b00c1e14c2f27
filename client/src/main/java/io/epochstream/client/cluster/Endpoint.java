package io.epochstream.client.cluster;

import com.google.common.net.HostAndPort;
import io.epochstream.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node's address, with its current connection or the backoff before the next one. */
final class Endpoint {
  private static final long MIN_REPORTED_SILENCE_MS = 500;
  private static final long UNREACHABLE_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Exceeds the backoff, so a node that keeps rejecting waiting work renews its rejection. */
  private static final long REJECTION_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final HostAndPort address;
  private @Nullable NodeConnection connection;
  private int failureCount;
  private long reconnectAtNanos;
  private String lastFailure = "";

  /** Whether no connection has completed its handshake since {@link #connectingSinceNanos}. */
  private boolean connecting;

  private long connectingSinceNanos;

  /** Whether the node refused the latest handshake that it answered. */
  private boolean rejecting;

  private long rejectionNanos;

  Endpoint(HostAndPort address) {
    this.address = address;
  }

  HostAndPort getAddress() {
    return address;
  }

  @Nullable NodeConnection getConnection() {
    return connection;
  }

  void setConnection(NodeConnection connection, long nowNanos) {
    this.connection = connection;
    if (!connecting) {
      connecting = true;
      connectingSinceNanos = nowNanos;
    }
  }

  void recordWelcome() {
    connecting = false;
    rejecting = false;
    resetBackoff();
  }

  void recordRejection(long nowNanos) {
    rejectionNanos = nowNanos;
    rejecting = true;
  }

  /** An old rejection does not count, because the token or the node's keys may have changed. */
  boolean isRejecting(long nowNanos) {
    return rejecting && nowNanos - rejectionNanos < REJECTION_LIFETIME_NANOS;
  }

  /** Returns whether the node has a ready connection, on which no ping is overdue. */
  boolean isResponsive() {
    return connection != null && connection.isReady() && !connection.isStalled();
  }

  /** Like the negation of {@link #isResponsive}, but allows the time that a handshake needs. */
  boolean isUnreachable(long nowNanos) {
    return connecting
        ? nowNanos - connectingSinceNanos >= UNREACHABLE_AFTER_NANOS
        : connection != null && connection.isStalled();
  }

  boolean mayConnect(long nowNanos) {
    return failureCount == 0 || nowNanos - reconnectAtNanos >= 0;
  }

  boolean hasFailed() {
    return failureCount > 0;
  }

  void resetBackoff() {
    failureCount = 0;
  }

  void recordFailure(String reason, EventLoop loop) {
    connection = null;
    lastFailure = reason;
    reconnectAtNanos =
        loop.nanoTime() + Backoff.RECONNECT.drawDelayNanos(++failureCount, loop.getRandom());
  }

  @Override
  public String toString() {
    if (failureCount > 0) {
      return address + " (" + lastFailure + ")";
    }
    if (connection != null && !connection.isReady()) {
      return address + " (connecting)";
    }
    long silenceMs =
        connection == null ? 0 : TimeUnit.NANOSECONDS.toMillis(connection.getSilenceNanos());
    return silenceMs < MIN_REPORTED_SILENCE_MS
        ? address.toString()
        : address + " (silent for " + silenceMs + " ms)";
  }
}
