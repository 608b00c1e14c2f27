package io.epochstream.bench.backend.epochstream;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.net.HostAndPort;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyTransport;
import io.epochstream.runtime.netty.TransportSecurity;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection to {@code /v1/attempts/socket}, with the timeout of the TypeScript client. */
final class WriterSocket extends SimpleChannelInboundHandler<TextWebSocketFrame> {
  static final int MAX_MESSAGE_BYTES = 64 << 10;
  private static final int MAX_OPERATIONS_PER_MESSAGE = 1000;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_SILENT_TICKS = 6;
  private static final ObjectReader READER = new ObjectMapper().readerFor(JsonNode.class);

  private final NettyEventLoop loop;
  private final String token;
  private final Runnable stateListener;
  private final Channel channel;
  private final Map<Long, Consumer<JsonNode>> unanswered = new LinkedHashMap<>();
  private @Nullable ByteBuf message;
  private @Nullable JsonNode failure;
  private int messageOperationCount;
  private long nextIndex;
  private long intervalNanos;
  private int silentTickCount;
  private boolean accepted;
  private boolean retired;

  /** {@code stateListener} runs when the node has accepted the token, and after a failure. */
  WriterSocket(
      NettyEventLoop loop,
      URI url,
      TransportSecurity security,
      String token,
      Runnable stateListener) {
    this.loop = loop;
    this.token = token;
    this.stateListener = stateListener;
    channel =
        new Bootstrap()
            .group(loop.getDelegate())
            .channel(NettyTransport.getSocketChannelClass())
            .handler(new HttpClientCodec())
            .register()
            .channel();
    EphemeralPorts.useWholeRange(channel);
    WebSocketClientProtocolConfig config =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri(url.toString().replaceFirst("^http", "ws") + "/v1/attempts/socket")
            .generateOriginHeader(false)
            .maxFramePayloadLength(Integer.MAX_VALUE)
            .withUTF8Validator(false)
            .sendCloseFrame(null)
            .build();
    channel
        .pipeline()
        .addLast(new HttpObjectAggregator(8192), new WebSocketClientProtocolHandler(config), this);
    security.addClientTls(channel, HostAndPort.fromParts(url.getHost(), url.getPort()));
    channel.closeFuture().addListener(closed -> loop.execute(this::failOperations));
    channel
        .connect(new InetSocketAddress(url.getHost(), url.getPort()))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    loop.schedule(TICK_NANOS, this::checkSilence);
  }

  boolean isUsable() {
    return !retired;
  }

  boolean isAccepted() {
    return accepted;
  }

  /** Returns the problem with which the socket has ended, if it has. */
  @Nullable JsonNode getFailure() {
    return failure;
  }

  long getIntervalNanos() {
    return intervalNanos;
  }

  void addOperation(byte[] line, Consumer<JsonNode> callback) {
    if (message != null
        && (message.readableBytes() + line.length >= MAX_MESSAGE_BYTES
            || messageOperationCount == MAX_OPERATIONS_PER_MESSAGE)) {
      sendMessage();
    }
    message = message == null ? channel.alloc().buffer() : message.writeByte('\n');
    message.writeBytes(line);
    messageOperationCount++;
    unanswered.put(nextIndex++, callback);
  }

  void sendMessage() {
    if (message != null) {
      channel.writeAndFlush(new TextWebSocketFrame(message));
      message = null;
      messageOperationCount = 0;
    }
  }

  /** Closes the socket once its operations have their results. */
  void retire() {
    retired = true;
  }

  void close() {
    retired = true;
    channel.close();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
      String greeting = JsonNodeFactory.instance.objectNode().put("token", token).toString();
      channel.writeAndFlush(new TextWebSocketFrame(greeting));
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame)
      throws IOException {
    silentTickCount = 0;
    try (MappingIterator<JsonNode> lines =
        READER.readValues(ByteBufUtil.getBytes(frame.content()))) {
      lines.forEachRemaining(this::handleLine);
    }
  }

  private void handleLine(JsonNode line) {
    if (line.has("index")) {
      requireNonNull(unanswered.remove(line.get("index").asLong())).accept(line);
    } else if (line.has("intervalMs")) {
      intervalNanos = TimeUnit.MILLISECONDS.toNanos(line.get("intervalMs").asLong());
    } else if (line.has("code") && !accepted) {
      failure = line;
    } else if (line.has("status") && !accepted) {
      accepted = true;
      stateListener.run();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
  }

  private void checkSilence() {
    boolean isWaiting = !accepted || !unanswered.isEmpty();
    if (isWaiting ? ++silentTickCount > MAX_SILENT_TICKS : retired) {
      close();
    } else if (channel.isOpen()) {
      loop.schedule(TICK_NANOS, this::checkSilence);
    }
  }

  private void failOperations() {
    retired = true;
    JsonNode problem =
        failure != null
            ? failure
            : JsonNodeFactory.instance
                .objectNode()
                .put("status", 503)
                .put("code", "UNAVAILABLE")
                .put("detail", "the WebSocket was closed or silent");
    failure = problem;
    List<Consumer<JsonNode>> callbacks = List.copyOf(unanswered.values());
    unanswered.clear();
    callbacks.forEach(callback -> callback.accept(problem));
    stateListener.run();
  }
}
