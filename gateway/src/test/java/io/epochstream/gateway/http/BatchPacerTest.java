package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each batch advances the manual clock by {@link #batchDuration} when it starts. */
class BatchPacerTest extends HttpConnectionFixture {
  private static final int LARGE_PADDING_BYTES = 17 << 10;
  private static final long TIMER_DELAY_MS = 1_000;

  private final List<EmbeddedChannel> writerSockets = new ArrayList<>();
  private final List<String> startedStreams = new ArrayList<>();
  private Duration batchDuration = Duration.ofMillis(10);

  @BeforeEach
  void recordRequests() {
    cluster.requestListener =
        request -> {
          if (request instanceof Command.Abort abort) {
            startedStreams.add(abort.stream());
            cluster.advanceClocks(batchDuration.toNanos());
          }
        };
  }

  @AfterEach
  void closeWriterSockets() {
    writerSockets.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void timerRunsDuringABurstOfLargeBatches() {
    List<Long> timesMs = new ArrayList<>();
    cluster.schedule(
        Duration.ofMillis(TIMER_DELAY_MS).toNanos(),
        () -> timesMs.add(cluster.currentTimeMillis()));

    sendBatches(300, LARGE_PADDING_BYTES);
    cluster.advanceTime(Duration.ZERO);

    assertThat(startedStreams).isEqualTo(IntStream.range(0, 300).mapToObj(i -> "w" + i).toList());
    assertThat(timesMs).singleElement().matches(timeMs -> timeMs < TIMER_DELAY_MS + 100);
  }

  @Test
  void smallBatchOvertakesQueuedOnesAndADisconnectCancelsOne() {
    sendBatches(4, LARGE_PADDING_BYTES);
    writerSockets.get(2).close();
    sendText(encodeBatch("small", /* paddingBytes= */ 0));
    cluster.advanceTime(Duration.ZERO);

    assertThat(startedStreams).containsExactly("w0", "w1", "small", "w3");
  }

  @Test
  void queuedBatchIsRefusedAfterItsTimeoutAndNeverStarts() {
    batchDuration = Duration.ofSeconds(1);
    sendBatches(10, LARGE_PADDING_BYTES);
    assertThat(sendText(encodeBatch("late", LARGE_PADDING_BYTES))).isEmpty();
    cluster.advanceTime(Duration.ZERO);

    assertThat(readText()).startsWith("HTTP/1.1 429");
    assertThat(startedStreams).isNotEmpty().doesNotContain("late");
    sendText(encodeBatch("next", LARGE_PADDING_BYTES));
    assertThat(startedStreams).endsWith("next");
  }

  @Test
  void queueTimeoutDoesNotRefuseAStartedBatch() {
    sendBatches(2, LARGE_PADDING_BYTES);
    sendText(encodeBatch("queued", LARGE_PADDING_BYTES) + encodeBatch("pipelined", 0));
    cluster.advanceTime(Duration.ZERO);
    cluster.advanceTime(Duration.ofMillis(4_500));

    assertThat(startedStreams).containsExactly("w0", "w1", "queued");
    assertThat(readText()).isEmpty();
    cluster.advanceTime(Duration.ofMillis(500));
    assertThat(readText())
        .startsWith("HTTP/1.1 200")
        .contains("UNAVAILABLE")
        .doesNotContain("OVERLOADED");
    assertThat(startedStreams).doesNotContain("pipelined");
  }

  /** Delivers each batch on its own connection, and like one poll runs no timer meanwhile. */
  private void sendBatches(int batchCount, int paddingBytes) {
    for (int i = 0; i < batchCount; i++) {
      EmbeddedChannel writerSocket = new EmbeddedChannel();
      writerSockets.add(writerSocket);
      gateway.installHandlers(writerSocket.pipeline());
      writerSocket.writeInbound(Unpooled.copiedBuffer(encodeBatch("w" + i, paddingBytes), UTF_8));
    }
  }

  private static String encodeBatch(String stream, int paddingBytes) {
    String body =
        """
        {"operations":[{"op":"abort","stream":"%s","epoch":[0,1,1],"writer":"w"}]}%s
        """
            .formatted(stream, " ".repeat(paddingBytes));
    return "POST /v1/attempts/batch HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(body.length(), body);
  }
}
