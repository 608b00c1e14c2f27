package io.epochstream.server.security;

import io.epochstream.runtime.netty.PortListener;
import io.epochstream.runtime.netty.ReceiveBudget;
import io.netty.channel.Channel;
import java.util.concurrent.Semaphore;

/** Bounds a node's HTTP and client connections, and the memory of their requests. Thread-safe. */
public final class ConnectionLimits {
  /**
   * The budget is a small part of the heap, because a request is copied several times on its way to
   * the store.
   */
  private static final long RECEIVE_BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private final int maxConnections;
  private final Semaphore connectionPermits;
  private final ReceiveBudget frameBudget = new ReceiveBudget(RECEIVE_BUDGET_BYTES);

  /**
   * HTTP bodies have their own budget, because a body stays reserved while its request travels in a
   * frame.
   */
  private final ReceiveBudget bodyBudget = new ReceiveBudget(RECEIVE_BUDGET_BYTES);

  ConnectionLimits(int maxConnections) {
    this.maxConnections = maxConnections;
    connectionPermits = new Semaphore(maxConnections);
  }

  /**
   * Counts {@code socket} until it closes, or returns false at the limit. Authenticated nodes are
   * exempt.
   */
  public boolean tryAdmitConnection(Channel socket) {
    if (PortListener.isAuthenticatedNode(socket)) {
      return true;
    }
    if (!connectionPermits.tryAcquire()) {
      return false;
    }
    socket.closeFuture().addListener(closed -> connectionPermits.release());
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
    return maxConnections - connectionPermits.availablePermits();
  }
}
