package io.epochstream.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChannelRequestTest extends ChannelFixture {
  @Test
  void nameWithAnUnpairedSurrogateReachesNoStream() {
    String name = "chat\ud83d";

    sendRequests(new Command.Delete(name, 0), new Query.Describe(name));
    subscribeToStream(name);
    cluster.runForMillis(1000);

    assertThat(cluster.requests).isEmpty();
    assertThat(changes).isEmpty();
    assertThat(getRefusalCodes()).hasSize(3).containsOnly(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void idleClientHasNoTimersAndConnectsLazily() {
    cluster.runForMillis(1000);
    assertThat(cluster.connectCount).isZero();
    openAttempt();
    assertThat(cluster.connectCount).as("one seed and the leader").isBetween(1, 2);
    cluster.runForMillis(5000);
    long traceHash = cluster.scheduler.getTraceHash();
    cluster.runForMillis(600_000);
    assertThat(cluster.scheduler.getTraceHash()).isEqualTo(traceHash);
  }

  @Test
  void requestAboveTheMessageLimitIsRefusedWithoutBeingSent() {
    openAttempt();
    int connectCount = cluster.connectCount;
    String oversized = "x".repeat(WireProtocol.getMaxMessageBytes(Limits.DEFAULT));
    Command oversizedName =
        new Command.Append(
            new AttemptId("s", oversized, ATTEMPT.epoch(), "w"), 0, RecordBatch.ofStrings("1"));
    sendRequests(
        new Command.Append(ATTEMPT, 0, RecordBatch.ofStrings(oversized)),
        new Command.Close("s", 0, oversized),
        oversizedName,
        oversizedName);
    cluster.runForMillis(10);
    assertThat(getRefusalCodes()).hasSize(4).containsOnly(ErrorCode.LIMIT_EXCEEDED);
    assertThat(responses).allMatch(response -> response.toString().contains("the encoded request"));

    sendRequests(createAppend(0));
    cluster.runForMillis(100);
    assertThat(responses).endsWith(new Response.Appended(1));
    assertThat(cluster.connectCount).isEqualTo(connectCount);
  }

  @Test
  void busyClientClosesTheConnectionsThatItNoLongerUses() {
    Cancellable subscription = subscribeToStream("s");
    cluster.runForMillis(200_000);
    assertThat(cluster.closeCount).isZero();
    subscription.cancel();
    for (int i = 0; i < 7000; i++) {
      sendRequests(OPEN);
      cluster.runForMillis(10);
    }
    assertThat(cluster.connectCount).isEqualTo(3);
    assertThat(cluster.closeCount).isEqualTo(2);
  }

  @Test
  void duplicateAppendGetsTheServersNextSequence() {
    openAttempt();
    sendRequests(createAppend(0), createAppend(1), createAppend(0));
    cluster.runForMillis(10);
    assertThat(responses).hasSize(3).containsOnly(new Response.Appended(2));
  }

  @Test
  void invalidRecordNeverReachesTheShardOrAffectsAnotherCaller() {
    openAttempt();
    List<Response> otherResponses = new ArrayList<>();
    client.send(createAppend(0), otherResponses::add);
    sendRequests(
        new Command.Append(
            ATTEMPT, 1, RecordBatch.of(List.of(new byte[Limits.DEFAULT.maxRecordBytes() + 1]))),
        new Command.Append(
            new AttemptId("x".repeat(5000), "p", ATTEMPT.epoch(), "w"),
            0,
            RecordBatch.ofStrings("1")));
    subscribeToStream("");
    cluster.runForMillis(10);
    assertThat(getRefusalCodes())
        .containsExactlyInAnyOrder(
            ErrorCode.LIMIT_EXCEEDED, ErrorCode.LIMIT_EXCEEDED, ErrorCode.INVALID_REQUEST);
    assertThat(otherResponses).containsExactly(new Response.Appended(1));
    assertThat(cluster.requests).containsExactly(createAppend(0));
  }

  @Test
  void appendBehindAnOverloadedOpenReportsTheOverload() {
    client =
        cluster.createClient(ChannelOptions.DEFAULT.withOverloadTimeout(Duration.ofSeconds(2)));
    cluster.script = request -> request instanceof Command.Open ? OVERLOADED : null;
    sendRequests(OPEN, createAppend(0), new Command.Prepare(ATTEMPT, 1, false));
    cluster.runForMillis(3000);
    assertThat(getRefusalCodes()).hasSize(3).containsOnly(ErrorCode.OVERLOADED);
    assertThat(cluster.getRequests(Command.Open.class))
        .as("resends with backoff")
        .hasSizeBetween(10, 30);
  }

  @Test
  void resendsDoNotGrowWithTheNumberOfRefusedAttempts() {
    cluster.script = request -> request instanceof Command.Open ? OVERLOADED : null;
    for (int i = 0; i < 1000; i++) {
      AttemptId attempt = new AttemptId("s" + i, "workflow", ATTEMPT.epoch(), "w");
      sendRequests(
          new Command.Open(attempt, 1, List.of(), 0, "application/json", ""),
          new Command.Append(attempt, 0, RecordBatch.ofStrings("1")));
      cluster.runForMillis(i == 500 ? 1000 : 0);
    }
    cluster.requests.clear();
    cluster.runForMillis(2000);
    assertThat(cluster.requests).hasSizeBetween(10, 60).allMatch(Command.Open.class::isInstance);

    cluster.script = request -> null;
    cluster.runForMillis(1000);
    assertThat(responses).hasSize(2000).containsOnly(OPENED, new Response.Appended(1));
  }

  @Test
  void outcomePassesAnOverloadedOpenOfItsStream() {
    cluster.script = request -> request instanceof Command.Open ? OVERLOADED : null;
    sendRequests(OPEN);
    cluster.runForMillis(1000);
    sendRequests(new Command.Commit(new AttemptId("s", "child", ATTEMPT.epoch(), "w")));
    cluster.runForMillis(210);
    assertThat(responses).containsExactly(new Response.Committed(0, 0));
  }

  @Test
  void sendWindowBoundsTheRequestsInFlight() {
    openAttempt();
    cluster.script = request -> ScriptedCluster.NO_RESPONSE;
    int requestCount = 3 * WireProtocol.WINDOW_REQUESTS;
    for (int i = 0; i < requestCount; i++) {
      sendRequests(new Command.RenewTtl("s" + i));
    }
    cluster.runForMillis(120);
    assertThat(cluster.requests).hasSize(WireProtocol.WINDOW_REQUESTS);
    cluster.script = request -> null;
    cluster.electLeader(1, 1, 2);
    cluster.runForMillis(50);
    assertThat(responses).hasSize(requestCount).allMatch(Response.Done.class::isInstance);
  }

  @Test
  void boundedNumberOfRenewalsBypassesAFullSendWindow() {
    openAttempt();
    cluster.script = request -> ScriptedCluster.NO_RESPONSE;
    overfillSendWindow();

    sendRenewals(WireProtocol.WINDOW_REQUESTS);
    cluster.runForMillis(50);

    assertThat(countReceivedRequests(Command.RenewTtl.class)).isEqualTo(4096);
    assertThat(countReceivedRequests(Query.Describe.class)).isEqualTo(WireProtocol.WINDOW_REQUESTS);
  }

  @Test
  void renewalsCompleteWhileTheSendWindowStaysFull() {
    openAttempt();
    cluster.script = request -> request instanceof Query ? ScriptedCluster.NO_RESPONSE : null;
    overfillSendWindow();

    sendRenewals(10_000);
    cluster.runForMillis(200);

    assertThat(responses).hasSize(10_000).containsOnly(new Response.Done());
    assertThat(countReceivedRequests(Command.RenewTtl.class)).isEqualTo(10_000);
  }

  private void overfillSendWindow() {
    for (int i = 0; i < WireProtocol.WINDOW_REQUESTS + 100; i++) {
      sendRequests(new Query.Describe("other" + i));
    }
    cluster.runForMillis(50);
  }

  private void sendRenewals(int renewalCount) {
    for (int i = 0; i < renewalCount; i++) {
      sendRequests(new Command.RenewTtl("s" + i));
    }
  }

  private long countReceivedRequests(Class<?> requestType) {
    return cluster.requests.stream().filter(requestType::isInstance).count();
  }

  @Test
  void serverRefusesRequestsBeyondItsBoundButAcceptsOutcomes() {
    client =
        cluster.createClient(
            ChannelOptions.DEFAULT
                .withRequestTimeout(Duration.ofMillis(100))
                .withOverloadTimeout(Duration.ZERO));
    cluster.script = request -> request instanceof Query.Read ? ScriptedCluster.NO_RESPONSE : null;
    // Each timeout frees the client's window, but the read stays in flight on the server.
    for (int i = 0; i < 20; i++) {
      sendRequests(new Query.Read("s", 0, 0, 4 << 20));
      cluster.runForMillis(200);
    }
    assertThat(cluster.requests).hasSize(16);
    assertThat(getRefusalCodes()).endsWith(ErrorCode.OVERLOADED);
    sendRequests(new Command.Commit(ATTEMPT));
    cluster.runForMillis(10);
    assertThat(responses).endsWith(new Response.Committed(0, 0));
  }

  @Test
  void cancelAndCloseReleaseTheServersSubscriptions() {
    Cancellable first = subscribeToStream("a");
    subscribeToStream("b");
    cluster.runForMillis(10);
    cluster
        .nodes
        .get(0)
        .subscribers
        .forEach(subscriber -> subscriber.onChange(new StreamChange.Ended(0, "done")));
    first.cancel();
    cluster.runForMillis(10);
    assertThat(changes).as("two snapshots and one end marker").hasSize(3);
    assertThat(cluster.nodes.get(0).subscribers).hasSize(1);

    sendRequests(OPEN);
    client.close();
    sendRequests(OPEN);
    assertThat(responses).as("inline callbacks").isEmpty();
    cluster.runForMillis(10);
    assertThat(getRefusalCodes()).hasSize(3).containsOnly(ErrorCode.UNAVAILABLE);
    assertThat(cluster.nodes.get(0).subscribers).isEmpty();
  }
}
