package io.epochstream.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The streams of {@code POST /v1/events} start, fail and resume apart from each other. */
class EventSetTest extends HttpConnectionFixture {
  private static final String TWO_STREAMS = "{\"streams\":[{\"stream\":\"a\"},{\"stream\":\"b\"}]}";

  @Test
  void streamThatIsUnavailableAtTheStartDelaysNoOther() {
    sendPost("", TWO_STREAMS);
    var first = startStream(0, "a", 0);
    advancePolls(3);
    commitRecord(first, 0);
    assertThat(readText()).contains("event: records").doesNotContain("\"stream\":\"b\"");

    var second = startStream(1, "b", 0);
    commitRecord(second, 0);

    assertThat(readText())
        .containsSubsequence(
            "event: start\ndata: {\"stream\":\"b\"", "event: records\ndata: {\"stream\":\"b\"")
        .doesNotContain("failure");
  }

  @Test
  void unavailableStreamEndsTheResponseOnceTheOthersHaveHadTime() {
    sendPost("", TWO_STREAMS);
    cluster.sendResponse(NO_LEADER);
    var available = startStream(0, "b", 0);
    advancePolls(40);
    commitRecord(available, 0);
    assertThat(readText()).contains("event: records").doesNotContain("failure");

    advancePolls(20);

    assertThat(readText()).endsWith("\"stream\":\"a\"}\n\n\r\n0\r\n\r\n").contains("UNAVAILABLE");
  }

  @Test
  void unavailableStreamEndsAnOlderResponseAtOnce() {
    sendPost("", TWO_STREAMS);
    startStream(0, "a", 0);
    var second = startStream(1, "b", 0);
    advancePolls(60);

    second.onFailure(NO_LEADER);

    assertThat(readText()).contains("event: failure", "UNAVAILABLE").endsWith("0\r\n\r\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void headersWaitUntilEachStartAtTheTailIsResolvedOrUnavailable(boolean isAvailable) {
    sendPost("?offset=now", TWO_STREAMS);
    startStream(0, "a", 0);
    advancePolls(20);
    assertThat(readText()).isEmpty();

    cluster.sendResponse(isAvailable ? new Response.Described(createStream("b", 0)) : NO_LEADER);

    assertThat(readText())
        .startsWith("HTTP/1.1 200")
        .contains("event: start")
        .doesNotContain("failure");
  }

  @Test
  void responseFailsOnceNoStreamIsAvailable() {
    sendPost("", TWO_STREAMS);
    List.of(startStream(0, "a", 0), startStream(1, "b", 0))
        .forEach(subscriber -> subscriber.onFailure(NO_LEADER));

    assertThat(readText()).contains("event: failure", "UNAVAILABLE").endsWith("0\r\n\r\n");
    cluster.advanceTime(Duration.ofSeconds(1));
    assertThat(cluster.subscribers).isEmpty();
  }

  @Test
  void resumeWithAProvisionalIdHasNoReset() {
    String query = "?view=provisional&provisionalIds=true";
    sendPost(query, "{\"streams\":[{\"stream\":\"a\"}]}");
    var subscriber = startStream(0, "a", 0);
    subscriber.onChange(new StreamChange.Staged("p", EPOCH, 0, RecordBatch.ofStrings("1")));
    advancePolls(1);
    List<MatchResult> ids = Pattern.compile("\nid: (.*)").matcher(readText()).results().toList();
    subscriber.onFailure(NO_LEADER);
    readText();

    sendPost(
        query,
        "{\"streams\":[{\"stream\":\"a\",\"lastEventId\":\"%s\"}]}"
            .formatted(ids.get(ids.size() - 1).group(1)));
    cluster
        .subscribers
        .get(0)
        .onChange(
            new StreamChange.Snapshot(
                createStream("a", 0), List.of(new StreamChange.StagedAttempt("p", EPOCH, 1))));
    cluster.sendResponse(new Response.Described(createStream("a", 0)));

    assertThat(readText()).contains("event: start").doesNotContain("event: reset");
    assertThat(cluster.callbacks).isEmpty();
  }

  private void sendPost(String query, String body) {
    sendText(
        "POST /v1/events%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(query, body.length(), body));
  }

  private ClusterChannel.Subscriber startStream(int subscriberIndex, String name, long nextOffset) {
    ClusterChannel.Subscriber subscriber = cluster.subscribers.get(subscriberIndex);
    subscriber.onChange(new StreamChange.Snapshot(createStream(name, nextOffset), List.of()));
    cluster.sendResponse(new Response.Described(createStream(name, nextOffset)));
    cluster.runUntilIdle();
    return subscriber;
  }

  private static StreamInfo createStream(String name, long nextOffset) {
    return new StreamInfo(
        name, 1, "application/json", 0, nextOffset, false, null, Expiry.NEVER, "", 0, 0);
  }

  private static void commitRecord(ClusterChannel.Subscriber subscriber, long offset) {
    subscriber.onChange(
        new StreamChange.Committed("p", EPOCH, offset, 1, RecordBatch.ofStrings("1")));
  }
}
