package io.epochstream.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** packaging/nginx.conf counts a node as failed if an attempt's request takes 6 s. */
class BatchTimeoutTest extends HttpConnectionFixture {
  @Test
  void batchForAnUnavailableShardIsAnsweredWithinTheRequestTimeout() {
    sendBatch(encodeAppend("s"), encodePrepare("s"));
    cluster.advanceTime(Duration.ofSeconds(5));
    cluster.sendResponse(NO_LEADER);

    assertThat(readText()).containsSubsequence("HTTP/1.1 200", "UNAVAILABLE", "UNAVAILABLE");
    assertThat(cluster.requests).containsExactly(new Query.Describe("s"));
  }

  @Test
  void lateDescriptionDoesNotRestartTheTimeoutOfAnAppend() {
    sendRequest("append", encodeAppend("s"));
    cluster.advanceTime(Duration.ofSeconds(4));
    cluster.sendResponse(new Response.Described(STREAM));
    assertThat(readText()).isEmpty();
    cluster.advanceTime(Duration.ofSeconds(1));

    assertThat(readText()).startsWith("HTTP/1.1 503").contains("connection: close");
  }

  @Test
  void streamDoesNotWaitForTheDescriptionOfAnother() {
    sendBatch(encodeAppend("unavailable"), encodeAppend("s"), encodePrepare("s"));
    cluster.callbacks.removeLast().accept(new Response.Described(STREAM));
    assertThat(cluster.requests)
        .hasExactlyElementsOfTypes(
            Query.Describe.class,
            Query.Describe.class,
            Command.Append.class,
            Command.Prepare.class);
    var fenced = new Response.Refused(ErrorCode.FENCED, "a later attempt is open");
    cluster.callbacks.removeLast().accept(fenced);
    cluster.callbacks.removeLast().accept(fenced);
    cluster.advanceTime(Duration.ofSeconds(5));

    assertThat(readText()).containsSubsequence("HTTP/1.1 200", "UNAVAILABLE", "FENCED", "FENCED");
  }

  private void sendBatch(String... operations) {
    sendRequest("batch", "{\"operations\":[" + String.join(",", operations) + "]}");
  }

  private void sendRequest(String operation, String body) {
    String request =
        "POST /v1/attempts/%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(operation, body.length(), body);
    assertThat(sendText(request)).isEmpty();
  }

  private static String encodeAppend(String stream) {
    return """
        {"op":"append","stream":"%s","epoch":[0,1,1],"writer":"w","sequence":0,"records":[1]}
        """
        .formatted(stream);
  }

  private static String encodePrepare(String stream) {
    return """
        {"op":"prepare","stream":"%s","epoch":[0,1,1],"writer":"w","recordCount":1}
        """
        .formatted(stream);
  }
}
