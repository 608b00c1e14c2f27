package io.epochstream.gateway.http;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Response;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchResultStreamTest extends HttpConnectionFixture {
  private static final Response DONE = new Response.Done();
  private static final Duration FLUSH_DELAY = Duration.ofMillis(10);

  @Test
  void resultDoesNotWaitForAnUnavailableShard() {
    sendBatch(List.of("abort", "abort", "unknown", "abort"));
    cluster.callbacks.removeLast().accept(DONE);
    cluster.advanceTime(FLUSH_DELAY);

    assertThat(readText())
        .startsWith("HTTP/1.1 200")
        .contains("application/x-ndjson", "{\"index\":3,\"status\":200}\n")
        .containsPattern("\\{\"index\":2,.*INVALID_REQUEST")
        .doesNotContainIgnoringCase("Connection: close")
        .doesNotContain("\"index\":0", "\"index\":1");

    cluster.callbacks.removeLast().accept(DONE);
    cluster.advanceTime(FLUSH_DELAY);
    assertThat(readText()).containsOnlyOnce("\"index\"").contains("{\"index\":1,\"status\":200}");

    cluster.advanceTime(Duration.ofSeconds(5));
    assertThat(readText())
        .containsOnlyOnce("\"index\"")
        .containsPattern("\\{\"index\":0,.*UNAVAILABLE")
        .endsWith("\r\n0\r\n\r\n");
    assertThat(sendText("GET /healthz HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 ");
  }

  @Test
  void promptBatchGetsOneDocument() {
    sendBatch(List.of("abort", "abort"));

    cluster.sendResponse(DONE);
    cluster.sendResponse(DONE);
    cluster.advanceTime(FLUSH_DELAY);

    assertThat(readText()).endsWith("{\"results\":[{\"status\":200},{\"status\":200}]}");
  }

  @Test
  void largeBatchSendsEachResultOnce() {
    sendBatch(Collections.nCopies(3_000, "abort"));
    cluster.sendResponse(DONE);
    cluster.advanceTime(FLUSH_DELAY);

    while (!cluster.callbacks.isEmpty()) {
      cluster.sendResponse(DONE);
    }

    String response = readText();
    assertThat(
            Pattern.compile("\"index\":(\\d+)")
                .matcher(response)
                .results()
                .map(match -> Integer.valueOf(match.group(1))))
        .isEqualTo(IntStream.range(0, 3_000).boxed().toList());
    assertThat(response).endsWith("\r\n0\r\n\r\n");
  }

  @Test
  void clientThatDoesNotReadIsDisconnected() {
    socket
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    sendBatch(List.of("abort", "abort"));
    cluster.sendResponse(DONE);
    cluster.advanceTime(FLUSH_DELAY);
    cluster.sendResponse(DONE);

    cluster.advanceTime(Duration.ofSeconds(5));

    assertThat(socket.isOpen()).isFalse();
  }

  private void sendBatch(List<String> operations) {
    String body =
        IntStream.range(0, operations.size())
            .mapToObj(
                index ->
                    "{\"op\":\"%s\",\"stream\":\"s%d\",\"epoch\":[0,1,1],\"writer\":\"w\"}"
                        .formatted(operations.get(index), index))
            .collect(joining(",", "{\"operations\":[", "]}"));
    sendText(
        "POST /v1/attempts/batch HTTP/1.1\r\nAccept: application/x-ndjson\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(body.length(), body));
  }
}
