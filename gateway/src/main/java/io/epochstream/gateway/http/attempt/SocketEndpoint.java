package io.epochstream.gateway.http.attempt;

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
import java.util.function.BiFunction;
import java.util.function.LongPredicate;

/** Serves {@code GET /v1/attempts/socket}, which turns its connection into a WebSocket. */
public final class SocketEndpoint {
  public static final String PATH = "/v1/attempts/socket";

  private final BiFunction<Channel, Connection, ConnectionHandler> sessionFactory;
  private final LongPredicate leadsHash;

  /** {@code sessionFactory} returns a session of the binary protocol, which checks the token. */
  public SocketEndpoint(
      BiFunction<Channel, Connection, ConnectionHandler> sessionFactory, LongPredicate leadsHash) {
    this.leadsHash = leadsHash;
    this.sessionFactory = sessionFactory;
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
            leadsHash,
            exchange.getRefusalCounts());
    channel.pipeline().replace(HttpConnection.class, null, socket);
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
