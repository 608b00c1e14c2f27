package io.epochstream.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.Caller;
import io.epochstream.gateway.session.Permissions;
import io.epochstream.gateway.session.SessionGroup;
import io.epochstream.gateway.session.ShardDirectory;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.ShardTerm;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.Connection;
import io.epochstream.shard.state.ShardService;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operations of a WebSocket with a real session take the channel of the HTTP requests. */
class SocketCommandTest extends HttpConnectionFixture {
  private static final String APPEND = formatOperation("append");

  private WeakReference<Connection> transcoder = new WeakReference<>(null);

  @BeforeEach
  void openWebSocket() {
    SessionGroup sessions =
        new SessionGroup(cluster, cluster, new EmptyDirectory(), Limits.DEFAULT, pressure);
    gateway.enableSockets(
        (channel, connection) -> {
          transcoder = new WeakReference<>(connection);
          return sessions.acceptConnection(connection, token -> Permissions.UNRESTRICTED, cluster);
        });
    assertThat(
            sendText(
                "GET /v1/attempts/socket HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a\r\n\r\n"))
        .startsWith("HTTP/1.1 101");
    sendMessage("{}");
    cluster.advanceTime(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"open", "prepare", "commit", "abort"})
  void commandHasOnlyTheChannelsResult(String operation) {
    sendMessage(formatOperation(operation));
    cluster.advanceTime(Duration.ofSeconds(4));

    assertThat(readText()).doesNotContain("index");
    assertThat(cluster.callers).singleElement().satisfies(SocketCommandTest::checkArrivalTimes);
    cluster.sendResponse(NO_LEADER);
    assertThat(readText()).contains("\"index\":0", "no leader");
  }

  @Test
  void heldAppendKeepsItsIssueTimeAndDeadline() {
    sendMessage(APPEND);
    cluster.advanceTime(Duration.ofSeconds(3));
    describeAs("s");

    assertThat(cluster.requests.get(1)).isInstanceOf(Command.Append.class);
    assertThat(cluster.callers).hasSize(2).allSatisfy(SocketCommandTest::checkArrivalTimes);
  }

  @Test
  void appendToAnAbsentStreamIsNotVerifiedByTheAlias() {
    sendMessage(APPEND);
    describeAs("s\u001Fg");

    assertThat(((Command.Append) cluster.requests.get(1)).records().getRecordCount()).isZero();
  }

  @Test
  void stopAnswersTheAcceptedOperationsAndAcceptsNoOther() {
    sendMessage(formatOperation("commit"));
    AtomicBoolean stopped = new AtomicBoolean();
    gateway.awaitRequests(() -> stopped.set(true));
    advancePolls(60);
    sendMessage(APPEND);
    assertThat(stopped).isFalse();

    cluster.sendResponse(new Response.Committed(0, 1));
    advancePolls(2);

    assertThat(readText()).contains("\"index\":0", "\"status\":200");
    assertThat(cluster.requests).hasSize(1);
    assertThat(stopped).isTrue();
    assertThat(socket.isOpen()).isFalse();
  }

  @Test
  void unansweredRequestsRetainNoHeldAppendAfterTheClose() {
    sendMessage(APPEND);

    socket.close();
    cluster.advanceTime(Duration.ofSeconds(1));
    System.gc();

    assertThat(cluster.callbacks).hasSize(1);
    assertThat(transcoder.get()).isNull();
  }

  private static void checkArrivalTimes(Caller caller) {
    assertThat(Duration.ofNanos(caller.issuedNanos())).hasSeconds(1);
    assertThat(Duration.ofNanos(caller.deadlineNanos())).hasSeconds(6);
  }

  private void describeAs(String name) {
    cluster.sendResponse(
        new Response.Described(
            new StreamInfo(
                name, 1, "application/json", 0, 0, false, null, Expiry.NEVER, "", 1, 0)));
    cluster.runUntilIdle();
  }

  private static String formatOperation(String operation) {
    return "{\"op\":\"%s\",\"stream\":\"s\",\"epoch\":[0,1,1],\"writer\":\"w\",\"contentType\":\"application/json\",%s}"
        .formatted(
            operation,
            operation.equals("append")
                ? "\"sequence\":0,\"records\":[1]"
                : "\"startedAtMs\":1,\"recordCount\":0");
  }

  private void sendMessage(String text) {
    EmbeddedChannel client =
        new EmbeddedChannel(new WebSocket13FrameEncoder(/* maskPayload= */ true));
    client.writeOutbound(new TextWebSocketFrame(text));
    for (ByteBuf part = client.readOutbound(); part != null; part = client.readOutbound()) {
      socket.writeInbound(part);
    }
    cluster.runUntilIdle();
  }

  private static final class EmptyDirectory implements ShardDirectory {
    @Override
    public int getLocalNodeId() {
      return 1;
    }

    @Override
    public @Nullable RoutingTable getRoutingTable() {
      return null;
    }

    @Override
    public RoutingTable findRoutes(int region) {
      throw new UnsupportedOperationException();
    }

    @Override
    public @Nullable ShardService findReplica(long hash) {
      return null;
    }

    @Override
    public boolean hasTermEnded(long hash, ShardTerm term) {
      return false;
    }

    @Override
    public List<ShardLeader> getLeaders() {
      return List.of();
    }

    @Override
    public Cancellable addListener(Listener listener) {
      return () -> {};
    }
  }
}
