package io.epochstream.gateway.http.attempt;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.gateway.http.connection.HttpConnection;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/** Serves {@code GET /v1/attempts/socket}, which turns its connection into a WebSocket. */
public final class SocketEndpoint {
  public static final String PATH = "/v1/attempts/socket";

  private final BiFunction<Channel, Connection, ConnectionHandler> sessionFactory;
  private final ClusterChannel clusterChannel;
  private final BooleanSupplier isolationCheck;
  private final Set<OperationSocket> sockets = new LinkedHashSet<>();

  /**
   * {@code sessionFactory} returns a session of the binary protocol, which checks the token and
   * sends relayed requests through {@code clusterChannel}.
   */
  public SocketEndpoint(
      BiFunction<Channel, Connection, ConnectionHandler> sessionFactory,
      ClusterChannel clusterChannel,
      BooleanSupplier isolationCheck) {
    this.sessionFactory = sessionFactory;
    this.clusterChannel = clusterChannel;
    this.isolationCheck = isolationCheck;
  }

  /**
   * Accepts no further operation, closes the sockets that have all their results, and returns
   * whether none is left.
   */
  public boolean drainSockets() {
    for (OperationSocket socket : List.copyOf(sockets)) {
      if (socket.drainOperations()) {
        sockets.remove(socket);
        socket.close();
      }
    }
    return sockets.isEmpty();
  }

  public void upgradeConnection(HttpExchange exchange) {
    HttpRequest head = exchange.getRequest().getHead();
    checkHeaders(head.headers());
    FullHttpRequest request =
        new DefaultFullHttpRequest(head.protocolVersion(), head.method(), head.uri());
    request.headers().set(head.headers());
    Channel channel = exchange.getChannel();
    OperationSocket socket =
        new OperationSocket(
            exchange.getLoop(),
            exchange.getAccount(),
            connection -> sessionFactory.apply(channel, connection),
            () -> clusterChannel.createCaller().issuedNanos(),
            isolationCheck,
            exchange.getRefusalCounts());
    channel.pipeline().replace(HttpConnection.class, null, socket);
    sockets.add(socket);
    channel.closeFuture().addListener(closed -> sockets.remove(socket));
    new WebSocketServerHandshaker13(PATH, null, OperationSocket.DECODER_CONFIG) {
      @Override
      protected WebSocketFrameDecoder newWebsocketDecoder() {
        return socket.createDecoder();
      }
    }.handshake(channel, request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  private static void checkHeaders(HttpHeaders headers) {
    if (!headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true)
        || !headers.contains(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)
        || !headers.contains(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13", false)
        || !headers.contains(HttpHeaderNames.SEC_WEBSOCKET_KEY)) {
      throw RefusalException.invalidRequest(
          "%s expects a WebSocket handshake of version 13; a proxy must pass the headers Upgrade and Connection",
          PATH);
    }
  }
}
