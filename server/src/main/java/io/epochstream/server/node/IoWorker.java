package io.epochstream.server.node;

import com.google.common.net.HostAndPort;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.gateway.http.HttpGateway;
import io.epochstream.gateway.http.connection.Access;
import io.epochstream.gateway.http.connection.Http2UnavailableResponder;
import io.epochstream.gateway.http.connection.HttpSettings;
import io.epochstream.gateway.http.connection.PauseDetector;
import io.epochstream.gateway.http.connection.RefusalCounts;
import io.epochstream.gateway.http.sse.MovePlan;
import io.epochstream.gateway.session.SessionGroup;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Limits;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.InProcessConnection;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.netty.FramedConnection;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyNetwork;
import io.epochstream.runtime.netty.PortListener;
import io.epochstream.runtime.netty.PortListener.Endpoint;
import io.epochstream.runtime.netty.UnavailableResponder;
import io.epochstream.server.security.AcceptedClaims;
import io.epochstream.server.security.NodeSecurity;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpMethod;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** One I/O loop, with the client sessions and the HTTP gateway that it serves. */
final class IoWorker implements AutoCloseable {

  /** The memory for a node's unsent HTTP output. Its binary connections get as much again. */
  private static final long NODE_OUTPUT_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** A request that has just been accepted gets its whole timeout. */
  private static final long REQUEST_WAIT_SECONDS =
      HttpSettings.CHANNEL_OPTIONS.requestTimeout().toSeconds() + 1;

  private static final long CLOSE_TIMEOUT_SECONDS = 2;
  private static final long DRAIN_TIMEOUT_SECONDS = 9;

  private final NettyEventLoop loop;
  private final NodeSecurity security;
  private final SessionGroup sessions;
  private final RoutingChannel channel;
  private final HttpGateway gateway;
  private final RefusalCounts refusalCounts;

  IoWorker(
      NettyEventLoop loop,
      Node node,
      EventLoop shardLoop,
      ServerOptions options,
      Limits limits,
      NodeSecurity security,
      Semaphore payloadBudget,
      PauseDetector pauseDetector,
      RuntimeDecorator decorator) {
    this.loop = loop;
    this.security = security;
    CpuPressure pressure = node.getShardContext().getCpuPressure();
    sessions = new SessionGroup(loop, shardLoop, node.getDirectory(), limits, pressure);
    sessions.setDelayShareSource(node.getShardContext()::getDelayShare);
    sessions.setSharedPayloadBudget(payloadBudget);
    long maxOutputBytes = NODE_OUTPUT_BYTES / options.getSocketLoopCount();
    sessions.setMaxOutputBytes(maxOutputBytes);
    loop.execute(
        () ->
            sessions.setTargetAppendRate(
                SessionGroup.NODE_APPENDS_PER_SECOND / options.getSocketLoopCount()));
    HostAndPort ownAddress = options.getAdvertisedAddress();
    Network network = decorator.decorateGatewayNetwork(loop, createNetwork(ownAddress));
    sessions.enableRelay(network, ownAddress);
    channel = sessions.createGatewayChannel(network, ownAddress, HttpSettings.CHANNEL_OPTIONS);
    gateway =
        new HttpGateway(
            loop,
            sessions.getFlushScheduler(),
            pressure,
            channel,
            sessions.createTailChannel(channel),
            HttpSettings.withLimits(limits).withMaxOutputBytes(maxOutputBytes));
    gateway.setReceiveBudget(security.getLimits().getBodyBudget());
    gateway.setIsolationCheck(node.getReplication()::isIsolated);
    gateway.setStarvationCheck(node.getReplication()::isStarvedUnlikePeers);
    gateway.setReplicaLocator(new NodeReplicaLocator(node, shardLoop, options.security.hasTls()));
    refusalCounts = node.getHttpRefusalCounts();
    gateway.setRefusalCounts(refusalCounts);
    gateway.setPauseCheck(pauseDetector::mayPredatePause);
    gateway.setAccessPolicy(security.createHttpPolicy());
    gateway.addRoute(
        HttpMethod.GET,
        AcceptedClaims.HTTP_PATH,
        Access.Action.NONE,
        exchange -> exchange.sendJson(200, security.getAcceptedClaims()));
    gateway.addRoute(
        HttpMethod.GET,
        "/metrics",
        Access.Action.ADMIN,
        new MetricsEndpoint(node, shardLoop, options.dataDirectory, security)::sendMetrics);
    gateway.enableSockets(
        (socket, connection) ->
            sessions.acceptConnection(connection, security.getAuthenticator(socket), channel));
    new NodeEndpoints(node, shardLoop, options.dataDirectory).addRoutes(gateway);
  }

  /** Returns a network that reaches this node's own sessions without a socket. */
  private Network createNetwork(HostAndPort ownAddress) {
    Network sockets = NettyNetwork.createForGateway(loop, security.getTransport());
    return (address, service, handler) ->
        address.equals(ownAddress)
            ? InProcessConnection.connect(loop, handler, sessions::acceptConnection)
            : sockets.connect(address, service, handler);
  }

  Endpoint getClientEndpoint() {
    return new Endpoint(
        loop,
        socket -> {
          if (security.getLimits().tryAdmitConnection(socket)) {
            FramedConnection.accept(
                loop,
                socket,
                security.getLimits().getFrameBudget(),
                connection ->
                    sessions.acceptConnection(connection, security.getAuthenticator(socket)));
          } else {
            socket.close();
          }
        });
  }

  Endpoint getHttpEndpoint() {
    return new Endpoint(
        loop,
        socket -> {
          if (!security.getLimits().tryAdmitConnection(socket)) {
            refuseHttpConnection(socket);
          } else if (PortListener.isHttp2(socket)) {
            gateway.installHttp2Handlers(
                socket.pipeline(), security.getLimits()::tryAdmitConnection);
          } else {
            gateway.installHandlers(socket.pipeline());
          }
        });
  }

  private void refuseHttpConnection(Channel socket) {
    refusalCounts.recordRefusal(ErrorCode.UNAVAILABLE);
    if (PortListener.isHttp2(socket)) {
      Http2UnavailableResponder.installHandlers(
          socket.pipeline(), HttpSettings.CONNECTION_LIMIT_DETAIL, /* healthBody= */ null);
    } else {
      socket.pipeline().addLast(new UnavailableResponder(HttpSettings.CONNECTION_LIMIT_DETAIL));
    }
  }

  int getTailCount() {
    return gateway.getTailCount();
  }

  boolean acceptsTails() {
    return !gateway.isDraining();
  }

  void moveReaders(MovePlan plan) {
    loop.execute(() -> gateway.moveReaders(plan));
  }

  /** Moves the readers to other nodes, while this one still serves. */
  CompletableFuture<Boolean> drainTails() {
    CompletableFuture<Boolean> drained = new CompletableFuture<>();
    loop.execute(() -> gateway.drainTails(() -> drained.complete(true)));
    return drained.completeOnTimeout(false, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Completes once every accepted request has its response. The port must be closed. */
  CompletableFuture<Boolean> awaitRequests() {
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    loop.execute(() -> gateway.awaitRequests(() -> answered.complete(true)));
    return answered.completeOnTimeout(false, REQUEST_WAIT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    // A stopping loop may close its sockets before it runs queued tasks, so wait for the tails to
    // end.
    CompletableFuture.runAsync(
            () -> {
              gateway.close();
              channel.close();
            },
            loop)
        .completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }
}
