package io.epochstream.gateway.http.connection;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.gateway.http.output.OutputBudget;
import io.epochstream.gateway.http.request.IncomingRequest;
import io.epochstream.gateway.session.ForkAuthorizer;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.netty.ReceiveBudget;
import io.netty.handler.codec.http.HttpMethod;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** What the connections of one gateway share. Owned by the gateway's loop. */
public final class GatewayContext {
  /** Also lets the request of a connection that was just accepted arrive. */
  private static final long REQUEST_POLL_NANOS = 20_000_000;

  private final EventLoop loop;
  private final ClusterChannel channel;
  private final HttpSettings settings;
  private final Consumer<HttpExchange> router;
  private final IsolationGuard isolationGuard;
  private final OutputBudget outputBudget;
  private final AbandonedRequests abandonedRequests;
  private final AbandonedRequests abandonedReads;
  private final Set<HttpConnection> connections = new LinkedHashSet<>();
  private final Set<Http2Session> sessions = new LinkedHashSet<>();
  private final ForkAuthorizer forkAuthorizer = new ForkAuthorizer();
  private Access.Policy accessPolicy = (exchange, access) -> null;
  private ReceiveBudget receiveBudget = new ReceiveBudget(Long.MAX_VALUE);
  private LongPredicate pauseCheck = receivedNanos -> false;
  private RefusalCounts refusalCounts = new RefusalCounts();
  private boolean closed;

  public GatewayContext(
      EventLoop loop,
      ClusterChannel channel,
      HttpSettings settings,
      Consumer<HttpExchange> router) {
    this.loop = loop;
    this.channel = channel;
    this.settings = settings;
    this.router = router;
    this.isolationGuard = new IsolationGuard(loop);
    this.outputBudget = new OutputBudget(loop, settings.maxOutputBytes());
    this.abandonedRequests = new AbandonedRequests(settings.maxOutputBytes() / 8, channel);
    this.abandonedReads = new AbandonedRequests(settings.maxOutputBytes() / 8, channel);
  }

  public void setAccessPolicy(Access.Policy policy) {
    accessPolicy = policy;
  }

  public void setReceiveBudget(ReceiveBudget budget) {
    receiveBudget = budget;
  }

  public void setPauseCheck(LongPredicate check) {
    pauseCheck = check;
  }

  public void setRefusalCounts(RefusalCounts counts) {
    refusalCounts = counts;
  }

  /**
   * Runs {@code callback} once {@code areSocketsDrained} returns true, and no request is in
   * progress.
   */
  public void awaitRequests(BooleanSupplier areSocketsDrained, Runnable callback) {
    loop.schedule(
        REQUEST_POLL_NANOS,
        () -> {
          if (!areSocketsDrained.getAsBoolean()
              || connections.stream().anyMatch(HttpConnection::isBusy)) {
            awaitRequests(areSocketsDrained, callback);
          } else {
            callback.run();
          }
        });
  }

  /** Closes all connections, including those that are added later. */
  public void close() {
    closed = true;
    List.copyOf(connections).forEach(HttpConnection::shutDown);
    List.copyOf(sessions).forEach(Http2Session::close);
  }

  public int getConnectionCount() {
    return connections.size();
  }

  boolean isDraining() {
    return isolationGuard.isDraining();
  }

  EventLoop getLoop() {
    return loop;
  }

  ClusterChannel getChannel() {
    return channel;
  }

  public HttpSettings getSettings() {
    return settings;
  }

  Access.Policy getAccessPolicy() {
    return accessPolicy;
  }

  ForkAuthorizer getForkAuthorizer() {
    return forkAuthorizer;
  }

  void addConnection(HttpConnection connection) {
    connections.add(connection);
    if (closed) {
      connection.shutDown();
    }
  }

  void removeConnection(HttpConnection connection) {
    connections.remove(connection);
  }

  void addSession(Http2Session session) {
    sessions.add(session);
    if (closed) {
      session.close();
    }
  }

  void removeSession(Http2Session session) {
    sessions.remove(session);
  }

  public OutputBudget getOutputBudget() {
    return outputBudget;
  }

  /** Reads are counted apart, so that abandoned ones get no commit refused. */
  AbandonedRequests getAbandonedRequests(HttpMethod method) {
    return method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD)
        ? abandonedReads
        : abandonedRequests;
  }

  public IsolationGuard getIsolationGuard() {
    return isolationGuard;
  }

  boolean mayPredatePause(IncomingRequest request) {
    return pauseCheck.test(request.getReceivedNanos());
  }

  RefusalCounts getRefusalCounts() {
    return refusalCounts;
  }

  ReceiveBudget getReceiveBudget() {
    return receiveBudget;
  }

  void routeRequest(HttpExchange exchange) {
    router.accept(exchange);
  }
}
