package io.epochstream.gateway.http;

import static io.epochstream.gateway.http.HttpConnectionFixture.EPOCH;
import static io.epochstream.gateway.http.HttpConnectionFixture.SETTINGS;
import static io.epochstream.gateway.http.HttpConnectionFixture.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.gateway.flush.FlushScheduler;
import io.epochstream.gateway.http.Http2TestClient.Call;
import io.epochstream.gateway.http.connection.Http2UnavailableResponder;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.netty.ReceiveBudget;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The streams of one HTTP/2 socket, on a manual clock and a scripted cluster. */
class Http2SessionTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final HttpGateway gateway =
      new HttpGateway(
          cluster,
          new FlushScheduler(cluster),
          new CpuPressure(0),
          cluster,
          cluster,
          SETTINGS.withMaxOutputBytes(4 << 20));
  private final EmbeddedChannel socket = new EmbeddedChannel();
  private Http2TestClient client;
  private boolean admitsStreams = true;

  @BeforeEach
  void connectClient() {
    socket.freezeTime();
    client = new Http2TestClient(socket, cluster);
    gateway.installHttp2Handlers(socket.pipeline(), stream -> admitsStreams);
    client.exchangeBytes();
  }

  @AfterEach
  void checkThatTheDisconnectReleasesEverything() {
    client.close();
    assertThat(gateway.getOutputBudget().getUsedBytes()).isZero();
    assertThat(gateway.getConnectionCount()).isZero();
    assertThat(cluster.subscribers).isEmpty();
  }

  private Call openTail() {
    Call tail = client.sendGet("/v1/events?stream=s");
    cluster.subscribers.get(0).onChange(new StreamChange.Snapshot(STREAM, List.of()));
    cluster.sendResponse(new Response.Described(STREAM));
    client.exchangeBytes();
    assertThat(tail.status).isEqualTo("200");
    return tail;
  }

  private void commitRecord(long offset, String record) {
    cluster
        .subscribers
        .get(0)
        .onChange(
            new StreamChange.Committed(
                "workflow", EPOCH, offset, 1, RecordBatch.ofStrings(record)));
  }

  private static String createRecord(int sizeBytes) {
    return '"' + "x".repeat(sizeBytes) + '"';
  }

  @Test
  void stalledTailHoldsLittleAndStallsNoOther() {
    Call stalled = openTail();
    Call active = openTail();
    stalled.channel.config().setAutoRead(false);

    for (int offset = 0; offset < 500; offset++) {
      commitRecord(offset, createRecord(2000));
      client.exchangeBytes();
      assertThat(active.body.indexOf("\"offset\":" + offset + ",")).isPositive();
    }

    assertThat(gateway.getOutputBudget().getUsedBytes()).isZero();
    assertThat(cluster.callbacks).isEmpty();
    stalled.channel.config().setAutoRead(true);
    client.exchangeBytes();
    assertThat(stalled.body.length()).isLessThan(100_000);
    assertThat(cluster.callbacks).as("the read of the missed records").hasSize(1);
  }

  @Test
  void evictionResetsOnlyTheStalledStreams() {
    Call tail = openTail();
    tail.channel.config().setAutoRead(false);
    commitRecord(0, createRecord(500_000));
    Call page = client.sendGet("/v1/stream/s");
    page.channel.config().setAutoRead(false);
    cluster.sendResponse(
        new Response.Records(
            new StreamInfo("s", 1, "application/json", 0, 1, false, null, Expiry.NEVER, "", 0, 0),
            List.of(
                new CommittedRecords(
                    0, "workflow", EPOCH, RecordBatch.ofStrings(createRecord(500_000))))));
    client.exchangeBytes();
    assertThat(gateway.getOutputBudget().getUsedBytes()).isGreaterThan(700_000);

    cluster.advanceTime(Duration.ofSeconds(2));
    gateway.getOutputBudget().evictStalledConsumers(0);
    client.exchangeBytes();

    assertThat(gateway.getOutputBudget().getUsedBytes()).isZero();
    assertThat(List.of(tail, page)).allMatch(call -> call.reset && !call.ended);
    assertThat(client.sendGet("/absent").status).isEqualTo("404");
  }

  @Test
  void uploadsThatWaitForMemoryStopNoOtherRequest() {
    gateway.setReceiveBudget(new ReceiveBudget(1));
    byte[] body = new byte[600_000];
    List<Call> uploads =
        Stream.generate(() -> client.sendPut("/v1/stream/s", body)).limit(5).toList();
    assertThat(cluster.requests).hasSize(1);
    assertThat(uploads.subList(1, 5)).noneMatch(upload -> upload.channel.isWritable());

    client.sendPut("/v1/stream/small", new byte[10]);

    assertThat(cluster.requests).hasSize(2);
    for (int index = 0; index < 6; index++) {
      cluster.sendResponse(new Response.Written(STREAM, false, null));
      client.exchangeBytes();
    }
    assertThat(uploads).allMatch(upload -> upload.status.equals("201") && upload.ended);
    assertThat(((Command.Create) cluster.requests.get(5)).records().toList()).containsExactly(body);
  }

  @Test
  void eventsOfManyStreamsShareFewFlushes() {
    List<Call> tails = Stream.generate(this::openTail).limit(200).toList();
    client.serverFlushCount = 0;

    commitRecord(0, "1");
    cluster.runUntilIdle();

    assertThat(client.serverFlushCount).isBetween(1, 3);
    client.exchangeBytes();
    assertThat(tails).allMatch(tail -> tail.body.indexOf("\"records\":[1]") > 0);
  }

  @Test
  void readersThatLeaveTogetherDoNotCloseTheSocket() {
    assertThat(client.codec.connection().local().maxActiveStreams()).isEqualTo(1000);
    List<Call> tails = Stream.generate(this::openTail).limit(1000).toList();

    tails.subList(1, 1000).forEach(tail -> tail.channel.close());
    commitRecord(0, "1");
    client.exchangeBytes();

    assertThat(gateway.getTailCount()).isEqualTo(1);
    assertThat(tails.get(0).body).contains("\"records\":[1]");
  }

  @Test
  void refusalsEndOnlyTheirStreams() {
    Call tail = openTail();
    Call largeHead =
        client.startCall(
            Http2TestClient.createHeaders("GET", "/").set("cookie", "x".repeat(128 << 10)),
            /* isComplete= */ true);
    Call largeBody =
        client.startCall(
            Http2TestClient.createHeaders("PUT", "/v1/stream/s").setInt("content-length", 1 << 30),
            /* isComplete= */ false);
    admitsStreams = false;
    Call beyondLimit = client.sendGet("/v1/streams");
    commitRecord(0, "1");
    client.exchangeBytes();

    assertThat(List.of(largeHead, largeBody, beyondLimit))
        .allMatch(call -> call.ended)
        .extracting(call -> call.status)
        .containsExactly("413", "413", "503");
    assertThat(tail.body).contains("\"records\":[1]");
  }

  @Test
  void socketClosesAfterTheTimeoutOnlyWithoutStreams() {
    Call tail = openTail();
    cluster.advanceTime(SETTINGS.requestTimeout().multipliedBy(2));
    client.exchangeBytes();
    assertThat(socket.isOpen()).isTrue();

    tail.channel.close();
    client.exchangeBytes();
    cluster.advanceTime(SETTINGS.requestTimeout());
    client.exchangeBytes();

    assertThat(socket.isOpen()).isFalse();
  }

  @Test
  void startingNodeAnswersOnlyItsHealthCheck() {
    try (var starting = new Http2TestClient(new EmbeddedChannel(), cluster)) {
      starting.serverSocket.freezeTime();
      Http2UnavailableResponder.installHandlers(starting.serverSocket.pipeline(), "starting", "{}");

      assertThat(starting.sendGet("/healthz?a=b").body).hasToString("{}");
      Call refused = starting.sendGet("/readyz");
      assertThat(refused.status).isEqualTo("503");
      assertThat(refused.body).contains("\"detail\":\"starting\"");
    }
  }

  @Test
  void drainingNodeAnswersARequestAndSendsGoAway() {
    gateway.drainTails(() -> {});

    Call call = client.sendGet("/absent");

    assertThat(call.status).isEqualTo("404");
    assertThat(call.ended).isTrue();
    assertThat(client.codec.connection().goAwayReceived()).isTrue();
  }
}
