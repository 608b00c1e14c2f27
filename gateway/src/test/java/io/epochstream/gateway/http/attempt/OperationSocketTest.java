package io.epochstream.gateway.http.attempt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.gateway.http.ScriptedCluster;
import io.epochstream.gateway.http.connection.RefusalCounts;
import io.epochstream.protocol.wire.FrameWriter;
import io.epochstream.protocol.wire.ServerMessageEncoder;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks the memory bounds and keep-alives of a WebSocket whose session answers on demand. */
class OperationSocketTest {
  private static final String COMMIT =
      "{\"op\":\"commit\",\"stream\":\"s\",\"epoch\":[0,1,1],\"writer\":\"w\"}";

  private final ScriptedCluster loop = new ScriptedCluster();
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Connection> connections = new ArrayList<>();
  private long limitBytes = 1 << 20;
  private long chargedBytes;
  private int sessionCloseCount;
  private boolean isIsolated;

  @BeforeEach
  void sendGreeting() {
    OperationSocket socket =
        new OperationSocket(
            loop,
            this::tryCharge,
            this::createSession,
            loop::nanoTime,
            () -> isIsolated,
            new RefusalCounts());
    channel.pipeline().addLast(socket.createDecoder(), socket);
    sendFrame(new TextWebSocketFrame("{}"));
  }

  @AfterEach
  void closeChannel() {
    channel.finishAndReleaseAll();
    loop.runUntilIdle();
    assertThat(sessionCloseCount).isEqualTo(1);
  }

  @Test
  void incompleteFrameIsChargedUntilItCompletes() {
    ByteBuf bytes = encodeFrame(new TextWebSocketFrame(COMMIT + " ".repeat(60_000)));
    channel.writeInbound(bytes.readBytes(50_000));
    assertThat(chargedBytes).isGreaterThanOrEqualTo(50_000);
    channel.writeInbound(bytes);
    assertThat(chargedBytes).isZero();
    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void fragmentsAboveTheAccountsLimitCloseTheConnection() {
    limitBytes = 20_000;
    sendFrame(new TextWebSocketFrame(false, 0, " ".repeat(30_000)));
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void fragmentsAboveTheMessageLimitCloseTheConnection() {
    sendFrame(new TextWebSocketFrame(false, 0, " ".repeat(40_000)));
    sendFrame(new ContinuationWebSocketFrame(false, 0, " ".repeat(40_000)));
    assertThat(readMessages()).containsExactly("close 1009");
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void tooManyOperationsInAMessageCloseTheConnection() {
    sendFrame(new TextWebSocketFrame((COMMIT + "\n").repeat(1001)));
    assertThat(readMessages().get(0)).contains("more than 1000 operations");
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void clientThatDoesNotReadIsDisconnectedAtTheAccountsLimit() {
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    int pingCount = 0;
    for (; channel.isOpen() && pingCount < 10_000; pingCount++) {
      sendFrame(new PingWebSocketFrame());
    }
    assertThat(pingCount).isBetween(2_000, 2_100);
  }

  @Test
  void keepAlivesContinueUntilTheLastResult() {
    sendFrame(new TextWebSocketFrame(COMMIT));
    advanceTime(4_000);
    assertThat(readMessages()).hasSize(10).containsOnly("{}\n");

    Connection connection = connections.get(0);
    var results =
        new ServerMessageEncoder(new FrameWriter(connection::allocateFrame, connection::send));
    results.writeAppendAck(0);
    results.flush();
    advanceTime(4_000);
    assertThat(readMessages()).containsExactly("{\"index\":0,\"status\":200}\n");
  }

  @Test
  void isolatedNodeSendsNoKeepAlive() {
    isIsolated = true;
    sendFrame(new TextWebSocketFrame(COMMIT));

    advanceTime(4_000);

    assertThat(readMessages()).isEmpty();
  }

  private boolean tryCharge(long byteCount) {
    boolean fits = chargedBytes + byteCount <= limitBytes;
    chargedBytes += fits ? byteCount : 0;
    return fits;
  }

  private ConnectionHandler createSession(Connection connection) {
    connections.add(connection);
    return new ConnectionHandler() {
      @Override
      public void onFrame(ByteBuf frame) {}

      @Override
      public void onClose() {
        sessionCloseCount++;
      }
    };
  }

  private void advanceTime(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      loop.advanceTime(Duration.ofMillis(100));
    }
  }

  private void sendFrame(WebSocketFrame frame) {
    channel.writeInbound(encodeFrame(frame));
  }

  private static ByteBuf encodeFrame(WebSocketFrame frame) {
    EmbeddedChannel client = new EmbeddedChannel(new WebSocket13FrameEncoder(true));
    client.writeOutbound(frame);
    ByteBuf bytes = Unpooled.buffer();
    for (ByteBuf part = client.readOutbound(); part != null; part = client.readOutbound()) {
      bytes.writeBytes(part);
      part.release();
    }
    return bytes;
  }

  private List<String> readMessages() {
    List<String> messages = new ArrayList<>();
    for (WebSocketFrame frame = channel.readOutbound();
        frame != null;
        frame = channel.readOutbound()) {
      messages.add(
          frame instanceof CloseWebSocketFrame close
              ? "close " + close.statusCode()
              : frame.content().toString(UTF_8));
      frame.release();
    }
    return messages;
  }
}
