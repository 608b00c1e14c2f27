package io.epochstream.server.security;

import com.google.common.util.concurrent.RateLimiter;
import io.epochstream.runtime.netty.ConnectionBudget;
import io.epochstream.runtime.netty.PortListener;
import io.epochstream.runtime.netty.ReceiveBudget;
import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicInteger;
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

  ConnectionLimits(int maxConnections, boolean requiresTokens) {
    this.maxConnections = maxConnections;
    this.requiresTokens = requiresTokens;
  }

  /**
   * Counts {@code socket} until it closes, or returns false at the limit. Authenticated nodes are
   * exempt. At the limit, it replaces a connection that has sent no valid token, if there is one.
   */
  public boolean tryAdmitConnection(Channel socket) {
    if (PortListener.isAuthenticatedNode(socket)) {
      return true;
    }
    if (connectionCount.incrementAndGet() > maxConnections
        && !ConnectionBudget.tryEvictPermitHolder(socket)) {
      connectionCount.decrementAndGet();
      if (warningLimiter.tryAcquire()) {
        LOG.warn("Refusing connections: the node has reached --max-connections={}", maxConnections);
      }
      return false;
    }
    socket.closeFuture().addListener(closed -> connectionCount.decrementAndGet());
    if (requiresTokens) {
      ConnectionBudget.addPermitHolder(socket);
    } else {
      boolean unused = ConnectionBudget.getAccount(socket).trySetAuthenticated(true);
    }
    return true;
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
