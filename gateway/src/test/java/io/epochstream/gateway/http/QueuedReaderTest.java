package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.tail.TailPosition;
import io.epochstream.gateway.http.events.EventId;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Connects a reader while the loop is saturated, behind new readers of another stream. */
class QueuedReaderTest extends HttpConnectionFixture {
  private static final String TARGET = "GET /v1/events?stream=s&caughtUp=true&keepAliveMs=100";
  private static final String SUFFIX = " HTTP/1.1\r\n\r\n";

  private final List<EmbeddedChannel> otherSockets =
      Stream.generate(EmbeddedChannel::new).limit(100).toList();

  @BeforeEach
  void fillQueue() {
    pressure.monitorLoop(cluster);
    runSaturated(Duration.ofSeconds(2));
    for (EmbeddedChannel other : otherSockets) {
      gateway.installHandlers(other.pipeline());
      other.writeInbound(Unpooled.copiedBuffer("GET /v1/events?stream=other" + SUFFIX, UTF_8));
    }
  }

  @AfterEach
  void closeOtherSockets() {
    otherSockets.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void queuedReaderGetsKeepAlivesAndThenItsEvents() {
    sendText(TARGET + "&earlyHeaders=true" + SUFFIX);
    runSaturated(Duration.ofMillis(300));
    assertThat(readText()).startsWith("HTTP/1.1 200").contains(": keep-alive");
    assertThat(cluster.subscribers).hasSize(1);

    runSaturated(Duration.ofMillis(300));
    cluster.subscribers.get(1).onChange(new StreamChange.Snapshot(STREAM, List.of()));
    cluster.callbacks.removeLast().accept(new Response.Described(STREAM));

    assertThat(readText()).contains("event: caught-up").doesNotContain("HTTP/1.1");
  }

  @Test
  void refusalAfterEarlyHeadersIsAFailureEvent() {
    sendText(TARGET + "&earlyHeaders=true" + SUFFIX);
    runSaturated(Duration.ofMillis(600));

    cluster.callbacks.removeLast().accept(new Response.Refused(ErrorCode.OFFSET_TRIMMED, "gone"));

    assertThat(readText())
        .containsOnlyOnce("HTTP/1.1")
        .contains("event: failure", "OFFSET_TRIMMED")
        .endsWith("0\r\n\r\n");
  }

  @Test
  void otherReadersKeepTheStatusOfTheirRefusal() {
    sendText(TARGET + SUFFIX);
    runSaturated(Duration.ofMillis(600));

    cluster.callbacks.removeLast().accept(new Response.Refused(ErrorCode.OFFSET_TRIMMED, "gone"));

    assertThat(readText()).startsWith("HTTP/1.1 410");
  }

  @Test
  void resumePassesTheQueuedNewReaders() {
    EventId id = new EventId(List.of("s"));
    id.setEntry(0, new TailPosition(1, 0), false);

    sendText(TARGET + "&lastEventId=" + id.getText() + SUFFIX);

    assertThat(cluster.subscribers).hasSize(2);
  }

  @Test
  void queuedReaderThatDisconnectsNeverSubscribes() {
    sendText(TARGET + SUFFIX);
    socket.close();
    runSaturated(Duration.ofMillis(600));

    assertThat(cluster.subscribers).hasSize(1);
  }

  private void runSaturated(Duration duration) {
    Duration step = Duration.ofMillis(5);
    for (long i = duration.dividedBy(step); i > 0; i--) {
      cluster.simulateLoad(step.toNanos(), 1);
      cluster.advanceTime(Duration.ZERO);
      int unused = pressure.getLevel(cluster.nanoTime());
    }
  }
}
