package io.epochstream.client.cluster;

import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A channel's connections. At the limit, a new connection replaces the least recently used one, so
 * a worker keeps the leaders of its running attempts in a cluster of any size.
 *
 * <p>A connection with requests or subscriptions is never replaced, and replacements have a maximum
 * rate. Work that needs more connections therefore exceeds the limit, instead of reconnecting for
 * each request. See journal/worker-connections.md.
 */
final class ConnectionPool implements Iterable<NodeConnection> {
  /** An idle channel keeps this many connections, which cover the replicas of a small cluster. */
  private static final int MAX_IDLE_CONNECTIONS = 5;

  /** Work that awaits a handshake or a leader's report marks its connections on every tick. */
  private static final long MIN_UNUSED_NANOS = 2 * RoutingChannel.TICK_NANOS;

  /** Exceeds the usual gap between an attempt's records. */
  private static final long SPARE_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * Beyond the limit, a connection closes after this long without use even if the rate of
   * replacements is exhausted.
   */
  private static final long SURPLUS_AFTER_NANOS = TimeUnit.SECONDS.toNanos(5);

  // A token bucket. A connect costs a node about as much as relaying ten requests.
  private static final long NANOS_PER_REPLACEMENT = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_REPLACEMENT_BURST = 32;

  // The tokens that must remain for a connect whose work could use a relay, and for a speculative
  // one.
  private static final int MIN_SPARE_TOKENS = 12;
  private static final int MIN_AMPLE_TOKENS = 24;

  /** A second without a connect, from an empty bucket, shows that a surplus is not needed. */
  private static final int MIN_SURPLUS_TOKENS = 5;

  private final EventLoop loop;
  private final int limit;
  private final List<NodeConnection> connections = new ArrayList<>();

  /** The time at which the token bucket was, or will be, full. */
  private long bucketFullNanos;

  ConnectionPool(EventLoop loop, int limit) {
    this.loop = loop;
    this.limit = limit;
    bucketFullNanos = loop.nanoTime();
  }

  @Override
  public Iterator<NodeConnection> iterator() {
    return connections.iterator();
  }

  boolean isEmpty() {
    return connections.isEmpty();
  }

  void addConnection(NodeConnection connection) {
    connections.add(connection);
  }

  void removeConnection(NodeConnection connection) {
    connections.remove(connection);
  }

  /** Returns whether a new connection would stay within the limit and displace no current work. */
  boolean hasSpareCapacity() {
    return hasCapacity(MIN_SPARE_TOKENS);
  }

  /** Like {@link #hasSpareCapacity}, for a connection that may never be needed. */
  boolean hasAmpleCapacity() {
    return hasCapacity(MIN_AMPLE_TOKENS);
  }

  private boolean hasCapacity(int minTokenCount) {
    int openCount = countOpenConnections();
    return openCount < limit
        || (openCount == limit
            && hasTokens(minTokenCount)
            && findUnusedConnection(SPARE_AFTER_NANOS) != null);
  }

  /** Closes a connection if the pool is at or beyond its limit. Must precede a connect. */
  void evictConnection() {
    // A connect without a victim takes a token too, so work that needs a surplus keeps it.
    if (countOpenConnections() >= limit && hasTokens(1)) {
      long nowNanos = loop.nanoTime();
      bucketFullNanos = nowNanos + Math.max(0, bucketFullNanos - nowNanos) + NANOS_PER_REPLACEMENT;
      closeUnusedConnection(MIN_UNUSED_NANOS);
    }
  }

  /** Runs on each tick, and returns to the limit once the work that exceeded it has ended. */
  void closeSurplusConnections() {
    long minUnusedNanos = hasTokens(MIN_SURPLUS_TOKENS) ? SPARE_AFTER_NANOS : SURPLUS_AFTER_NANOS;
    for (int count = countOpenConnections(); count > limit; count--) {
      closeUnusedConnection(minUnusedNanos);
    }
  }

  boolean exceedsLimit() {
    return countOpenConnections() > limit;
  }

  private void closeUnusedConnection(long minUnusedNanos) {
    NodeConnection unused = findUnusedConnection(minUnusedNanos);
    if (unused != null) {
      unused.closeWithoutBackoff("unused");
    }
  }

  boolean exceedsIdleLimit() {
    return connections.size() > MAX_IDLE_CONNECTIONS;
  }

  void shrinkToIdleLimit() {
    connections.stream()
        .skip(MAX_IDLE_CONNECTIONS)
        .forEach(connection -> connection.closeWithoutBackoff("unused"));
  }

  boolean hasLaggingConnection() {
    return connections.stream().anyMatch(NodeConnection::isLagging);
  }

  @Nullable NodeConnection drawReadyConnection() {
    int firstIndex = loop.getRandom().nextInt(Math.max(1, connections.size()));
    for (int i = 0; i < connections.size(); i++) {
      NodeConnection connection = connections.get((firstIndex + i) % connections.size());
      if (connection.isReady()) {
        return connection;
      }
    }
    return null;
  }

  private boolean hasTokens(int count) {
    return bucketFullNanos - loop.nanoTime()
        <= (MAX_REPLACEMENT_BURST - count) * NANOS_PER_REPLACEMENT;
  }

  /** A closed connection stays in the pool until its handler has been notified. */
  private int countOpenConnections() {
    int count = 0;
    for (NodeConnection connection : connections) {
      count += connection.isClosed() ? 0 : 1;
    }
    return count;
  }

  /** Returns the least recently used connection without work, if it is old enough. */
  private @Nullable NodeConnection findUnusedConnection(long minUnusedNanos) {
    long nowNanos = loop.nanoTime();
    NodeConnection oldest = null;
    long oldestUnusedNanos = minUnusedNanos - 1;
    for (NodeConnection connection : connections) {
      long unusedNanos = connection.getUnusedNanos(nowNanos);
      if (!connection.isClosed() && unusedNanos > oldestUnusedNanos) {
        oldest = connection;
        oldestUnusedNanos = unusedNanos;
      }
    }
    return oldest;
  }
}
