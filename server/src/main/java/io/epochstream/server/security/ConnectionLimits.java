package io.epochstream.server.security;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.RateLimiter;
import io.epochstream.runtime.netty.ConnectionBudget;
import io.epochstream.runtime.netty.PortListener;
import io.epochstream.runtime.netty.ReceiveBudget;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bounds a node's HTTP and client connections, and the memory of their requests. Thread-safe. */
public final class ConnectionLimits {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimits.class);
  private static final double WARNINGS_PER_SECOND = 0.1;

  /**
   * The budget is a small part of the heap, because a request is copied several times on its way to
   * the store.
   */
  private static final long RECEIVE_BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** The share of the limit by which connections may exceed it until they have shown a token. */
  private static final int PROVISIONAL_DIVISOR = 64;

  private static final AttributeKey<Permit> PERMIT =
      AttributeKey.valueOf(ConnectionLimits.class, "permit");

  private final int maxConnections;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final RateLimiter warningLimiter = RateLimiter.create(WARNINGS_PER_SECOND);
  private final boolean requiresTokens;
  private final ReceiveBudget frameBudget = new ReceiveBudget(RECEIVE_BUDGET_BYTES);

  /**
   * HTTP bodies have their own budget, because a body stays reserved while its request travels in a
   * frame.
   */
  private final ReceiveBudget bodyBudget = new ReceiveBudget(RECEIVE_BUDGET_BYTES);

  // Guarded by this object's lock.
  private final Set<Permit> assignedPermits = new LinkedHashSet<>();
  private final Multiset<Long> permitCountsByToken = HashMultiset.create();

  /** The last token that has held over half of the limit. */
  private long largestTokenHash;

  /** One connection's share of the limit. Written on the connection's loop. */
  private static final class Permit {
    final Channel socket;
    boolean isProvisional;

    /** Whether it has carried HTTP/2 streams, which can belong to other tokens. */
    volatile boolean hasStreams;

    @Nullable Long tokenHash;

    Permit(Channel socket, boolean isProvisional) {
      this.socket = socket;
      this.isProvisional = isProvisional;
    }
  }

  ConnectionLimits(int maxConnections, boolean requiresTokens) {
    this.maxConnections = maxConnections;
    this.requiresTokens = requiresTokens;
  }

  /**
   * Counts {@code socket} until it closes, or returns false at the limit. Authenticated nodes are
   * exempt. At the limit, it replaces a connection that has sent no valid token, if there is one.
   * Otherwise, if one token holds most connections, {@link #tryAssignToken} decides.
   */
  public boolean tryAdmitConnection(Channel socket) {
    if (PortListener.isAuthenticatedNode(socket)) {
      return true;
    }
    int excessCount = connectionCount.incrementAndGet() - maxConnections;
    boolean isOverLimit = excessCount > 0 && !ConnectionBudget.tryEvictPermitHolder(socket);
    if (isOverLimit) {
      if (warningLimiter.tryAcquire()) {
        LOG.warn("Refusing connections: the node has reached --max-connections={}", maxConnections);
      }
      if (excessCount > 1 + maxConnections / PROVISIONAL_DIVISOR || !hasDominantToken()) {
        connectionCount.decrementAndGet();
        return false;
      }
    }
    socket.closeFuture().addListener(closed -> connectionCount.decrementAndGet());
    if (requiresTokens) {
      Permit permit = new Permit(socket, isOverLimit);
      socket.attr(PERMIT).set(permit);
      Permit parent = socket.parent() == null ? null : socket.parent().attr(PERMIT).get();
      if (parent != null) {
        parent.hasStreams = true;
      }
      socket.closeFuture().addListener(closed -> removePermit(permit));
      ConnectionBudget.addPermitHolder(socket);
    } else {
      boolean unused = ConnectionBudget.getAccount(socket).trySetAuthenticated(true);
    }
    return true;
  }

  /**
   * Counts {@code socket} toward its latest valid token. One that was admitted above the limit
   * replaces the oldest connection of the dominant token, if that holds over twice as many.
   * Otherwise this returns false, and the caller closes it. Called on the socket's loop.
   */
  boolean tryAssignToken(Channel socket, long tokenHash) {
    Permit permit = socket.attr(PERMIT).get();
    if (permit == null
        || !socket.isOpen()
        || (permit.tokenHash != null && permit.tokenHash == tokenHash)) {
      return true;
    }
    // The parent of an HTTP/2 stream has a permit too.
    if (socket.parent() != null && !tryAssignToken(socket.parent(), tokenHash)) {
      return false;
    }
    Permit replaced = null;
    synchronized (this) {
      if (permit.isProvisional && connectionCount.get() > maxConnections) {
        if (!hasDominantToken()
            || 2 * permitCountsByToken.count(tokenHash)
                >= permitCountsByToken.count(largestTokenHash)) {
          return false;
        }
        Long dominantHash = largestTokenHash;
        replaced =
            assignedPermits.stream()
                .filter(other -> dominantHash.equals(other.tokenHash))
                .min(Comparator.comparing(other -> other.hasStreams))
                .orElseThrow();
        removePermit(replaced);
      }
      removePermit(permit);
      permit.isProvisional = false;
      permit.tokenHash = tokenHash;
      assignedPermits.add(permit);
      if (permitCountsByToken.add(tokenHash, 1) + 1 > maxConnections / 2) {
        largestTokenHash = tokenHash;
      }
    }
    if (replaced != null) {
      replaced.socket.close();
    }
    return true;
  }

  private synchronized boolean hasDominantToken() {
    return permitCountsByToken.count(largestTokenHash) > maxConnections / 2;
  }

  private synchronized void removePermit(Permit permit) {
    if (assignedPermits.remove(permit)) {
      permitCountsByToken.remove(permit.tokenHash);
    }
  }

  /** Returns the budget for the incomplete frames of binary clients. */
  public ReceiveBudget getFrameBudget() {
    return frameBudget;
  }

  /** Returns the budget for unanswered HTTP requests. */
  public ReceiveBudget getBodyBudget() {
    return bodyBudget;
  }

  public int getConnectionCount() {
    return connectionCount.get();
  }
}
