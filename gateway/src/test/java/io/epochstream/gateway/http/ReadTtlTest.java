package io.epochstream.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadTtlTest extends HttpConnectionFixture {
  private static final StreamInfo EXPIRING =
      new StreamInfo(
          "s", 1, "application/json", 0, 0, false, null, new Expiry(2_000, Expiry.UNSET), "", 0, 0);
  private static final Command RENEWAL = new Command.RenewTtl("s");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/stream/s?offset=now",
        "/v1/stream/s?offset=-1&live=sse",
        "/v1/events?stream=s"
      })
  void responseAwaitsTheRenewalAndReportsItsRefusal(String target) {
    sendText("GET " + target + " HTTP/1.1\r\n\r\n");
    cluster.sendResponse(new Response.Described(EXPIRING));
    assertThat(readText()).isEmpty();
    assertThat(cluster.requests).endsWith(RENEWAL);

    cluster.sendResponse(NO_LEADER);

    assertThat(readText()).startsWith("HTTP/1.1 503");
  }

  @Test
  void longPollHoldsALeaseWhileItWaits() {
    sendText("GET /v1/stream/s?offset=-1&live=long-poll&timeoutMs=30000 HTTP/1.1\r\n\r\n");
    cluster.sendResponse(new Response.Records(EXPIRING, List.of()));
    cluster.subscribers.get(0).onChange(new StreamChange.Snapshot(EXPIRING, List.of()));
    answerRequests();

    assertThat(cluster.subscribers.get(0).getReader()).isNotNull();
  }

  private void answerRequests() {
    while (!cluster.callbacks.isEmpty()) {
      int index = cluster.requests.size() - cluster.callbacks.size();
      cluster.sendResponse(
          cluster.requests.get(index).equals(RENEWAL)
              ? new Response.Done()
              : new Response.Described(EXPIRING));
    }
  }
}
