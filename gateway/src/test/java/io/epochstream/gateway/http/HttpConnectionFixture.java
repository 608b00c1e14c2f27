package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.gateway.flush.FlushScheduler;
import io.epochstream.gateway.http.connection.HttpSettings;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.CpuPressure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** One connection to a gateway that has a manual clock and a scripted cluster. */
abstract class HttpConnectionFixture {
  static final HttpSettings SETTINGS = HttpSettings.withLimits(Limits.DEFAULT);
  static final StreamInfo STREAM =
      new StreamInfo("s", 1, "application/json", 0, 0, false, null, Expiry.NEVER, "", 0, 0);
  static final Response.Refused NO_LEADER =
      new Response.Refused(ErrorCode.UNAVAILABLE, "no leader");
  static final Epoch EPOCH = new Epoch(0, 1, 1);

  final EmbeddedChannel socket = new EmbeddedChannel();
  final ScriptedCluster cluster = new ScriptedCluster();
  final FlushScheduler flushScheduler = new FlushScheduler(cluster);
  final CpuPressure pressure = new CpuPressure(0);
  final HttpGateway gateway =
      new HttpGateway(cluster, flushScheduler, pressure, cluster, cluster, SETTINGS);

  @BeforeEach
  void installHandlers() {
    gateway.installHandlers(socket.pipeline());
  }

  @AfterEach
  void closeSocket() {
    socket.finishAndReleaseAll();
  }

  void advancePolls(int count) {
    for (int i = 0; i < count; i++) {
      cluster.advanceTime(Duration.ofMillis(50));
    }
  }

  ClusterChannel.Subscriber openTail() {
    return openTail("");
  }

  ClusterChannel.Subscriber openTail(String parameters) {
    sendText("GET /v1/events?stream=s&view=provisional" + parameters + " HTTP/1.1\r\n\r\n");
    ClusterChannel.Subscriber subscriber = cluster.subscribers.get(0);
    subscriber.onChange(new StreamChange.Snapshot(STREAM, List.of()));
    cluster.sendResponse(new Response.Described(STREAM));
    assertThat(readText()).startsWith("HTTP/1.1 200");
    return subscriber;
  }

  String sendText(String text) {
    socket.writeInbound(Unpooled.wrappedBuffer(text.getBytes(UTF_8)));
    return readText();
  }

  String readText() {
    cluster.runUntilIdle();
    StringBuilder text = new StringBuilder();
    for (ByteBuf bytes = socket.readOutbound(); bytes != null; bytes = socket.readOutbound()) {
      text.append(bytes.toString(UTF_8));
      bytes.release();
    }
    return text.toString();
  }
}
