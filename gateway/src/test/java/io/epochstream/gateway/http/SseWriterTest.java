package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.gateway.flush.FlushPriority;
import io.epochstream.gateway.flush.FlushTarget;
import io.epochstream.gateway.http.events.EventId;
import io.epochstream.gateway.http.output.OutputBudget;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.DelayBudget;
import io.epochstream.testsupport.KnownIssues;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests when the events and keep-alive comments of a tail reach its socket. */
class SseWriterTest extends HttpConnectionFixture {
  private long stagedCount;

  @Test
  void quietTailGetsCommentsAndNoTimeout() {
    openTail();
    cluster.advanceTime(SETTINGS.requestTimeout());

    assertThat(readText()).contains(": keep-alive\n\r\n");
    assertThat(socket.isOpen()).isTrue();
    socket.close();
    assertThat(cluster.subscribers).isEmpty();
  }

  @Test
  void idleTimeoutResumesAtTheEndOfATail() {
    ClusterChannel.Subscriber subscriber = openTail();
    cluster.advanceTime(SETTINGS.requestTimeout().multipliedBy(2));
    subscriber.onChange(new StreamChange.Ended(0, "completed", null));
    assertThat(readText()).contains("event: end");

    cluster.advanceTime(SETTINGS.requestTimeout().minusMillis(1));
    assertThat(socket.isOpen()).isTrue();
    cluster.advanceTime(Duration.ofMillis(1));
    assertThat(socket.isOpen()).isFalse();
  }

  @Test
  void workingSetRetainsNoDisconnectedReader() {
    ClusterChannel.Subscriber subscriber = openTail();
    stageRecords(subscriber, 1);
    assertThat(subscriber.getWorkingSet().isEmpty()).isFalse();

    socket.close();

    assertThat(subscriber.getWorkingSet().isEmpty()).isTrue();
  }

  @Test
  void activeKeepAliveAppliesOnlyDirectlyAfterAProvisionalEvent() {
    ClusterChannel.Subscriber subscriber = openTail("&keepAliveMs=2000&activeKeepAliveMs=500");
    advancePolls(20);
    assertThat(stageRecords(subscriber, 1)).contains("provisional").doesNotContain("keep-alive");

    advancePolls(8);
    assertThat(readText()).isEmpty();
    advancePolls(2);
    assertThat(readText()).containsOnlyOnce(": keep-alive");
    advancePolls(36);
    assertThat(readText()).isEmpty();
    advancePolls(4);
    assertThat(readText()).containsOnlyOnce(": keep-alive");
  }

  @Test
  void provisionalEventsCoalesceOnlyUnderLoadAndNeverDelayACommit() {
    ClusterChannel.Subscriber subscriber = openTail();
    assertThat(stageRecords(subscriber, 1)).contains("event: provisional");

    stageRecords(subscriber, 9999);
    cluster.advanceTime(Duration.ofMillis(200));
    assertThat(stageRecords(subscriber, 1)).as("after a long gap").contains("event: provisional");
    assertThat(stageRecords(subscriber, 1)).isEmpty();
    assertThat(stageRecords(subscriber, 1)).isEmpty();
    cluster.advanceTime(Duration.ofNanos(DelayBudget.EVENT_HOLD_NANOS));
    assertThat(readText()).contains("\"sequence\":10001", "\"sequence\":10002");

    assertThat(stageRecords(subscriber, 1)).isEmpty();
    subscriber.onChange(
        new StreamChange.Committed("other", EPOCH, 0, 1, RecordBatch.ofStrings("1")));
    assertThat(readText()).containsSubsequence("event: provisional", "event: records");

    cluster.advanceTime(Duration.ofSeconds(1));
    assertThat(stageRecords(subscriber, 1)).contains("event: provisional");
  }

  @Test
  void commitOvertakesTheFanOutOfAnotherStream() {
    List<String> writtenStreams = new ArrayList<>();
    for (int i = 0; i <= 200; i++) {
      String stream = i < 200 ? "popular" : "ordinary";
      EmbeddedChannel reader =
          new EmbeddedChannel(
              new ChannelOutboundHandlerAdapter() {
                @Override
                public void flush(ChannelHandlerContext context) {
                  writtenStreams.add(stream);
                  context.flush();
                }
              });
      gateway.installHandlers(reader.pipeline());
      reader.writeInbound(
          Unpooled.copiedBuffer("GET /v1/events?stream=" + stream + " HTTP/1.1\r\n\r\n", UTF_8));
      cluster.sendResponse(new Response.Described(STREAM));
    }
    cluster.subscribers.forEach(
        feed -> feed.onChange(new StreamChange.Snapshot(STREAM, List.of())));
    cluster.runUntilIdle();
    writtenStreams.clear();

    cluster.subscribers.forEach(
        feed ->
            feed.onChange(
                new StreamChange.Committed("workflow", EPOCH, 0, 1, RecordBatch.ofStrings("1"))));
    cluster.runUntilIdle();

    assertThat(writtenStreams).hasSize(201);
    assertThat(writtenStreams.subList(0, 20)).contains("ordinary");
  }

  @Test
  void overdueKeepAlivesPassProvisionalEventsButNoCommit() {
    List<String> writes = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      EmbeddedChannel reader =
          new EmbeddedChannel(
              new ChannelOutboundHandlerAdapter() {
                @Override
                public void flush(ChannelHandlerContext context) {
                  writes.add("keep-alive");
                  context.flush();
                }
              });
      gateway.installHandlers(reader.pipeline());
      reader.writeInbound(
          Unpooled.copiedBuffer("GET /v1/events?stream=s&keepAliveMs=100 HTTP/1.1\r\n\r\n", UTF_8));
      cluster.sendResponse(new Response.Described(STREAM));
    }
    cluster.subscribers.get(0).onChange(new StreamChange.Snapshot(STREAM, List.of()));
    cluster.runUntilIdle();
    writes.clear();
    // Each of these writes takes 1 ms, so the keep-alives behind them become overdue.
    for (int i = 0; i < 1000; i++) {
      flushScheduler.scheduleFlush(createTarget("provisional", writes), FlushPriority.PROVISIONAL);
    }
    while (!writes.contains("keep-alive")) {
      cluster.queueDueTimers();
      cluster.runTasks(1);
    }
    flushScheduler.scheduleFlush(createTarget("commit", writes), FlushPriority.URGENT);
    cluster.advanceTime(Duration.ZERO);

    assertThat(Collections.frequency(writes.subList(0, writes.indexOf("commit")), "keep-alive"))
        .isLessThan(20);
    assertThat(Collections.frequency(writes.subList(0, 400), "keep-alive"))
        .isGreaterThanOrEqualTo(100);
  }

  private FlushTarget createTarget(String name, List<String> writes) {
    return new FlushTarget() {
      @Override
      protected void flushOutput(long nowNanos) {
        writes.add(name);
        cluster.advanceClocks(1_000_000);
      }
    };
  }

  @Test
  void blockedSocketHoldsOneChunkAndStillGetsTheEndOfItsResponse() {
    ClusterChannel.Subscriber subscriber = openTail();
    socket
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    String record = '"' + "z".repeat(1 << 20) + '"';
    subscriber.onChange(
        new StreamChange.Committed("workflow", EPOCH, 0, 1, RecordBatch.ofStrings(record)));
    subscriber.onFailure(NO_LEADER);
    assertThat(readText()).isEmpty();
    assertThat(socket.bytesBeforeWritable()).isLessThan(OutputBudget.MAX_WRITE_BYTES);

    socket.pipeline().removeFirst();
    socket.flush();
    String text = readText();
    assertThat(text.chars().filter(character -> character == 'z').count()).isEqualTo(1 << 20);
    assertThat(text.substring(1 << 20)).contains("event: failure").endsWith("\r\n0\r\n\r\n");
    assertThat(sendText("GET /missing HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 404");
  }

  /** Stages records one at a time, and returns what the last one caused to be written. */
  private String stageRecords(ClusterChannel.Subscriber subscriber, int count) {
    String text = "";
    for (int i = 0; i < count; i++) {
      subscriber.onChange(
          new StreamChange.Staged("workflow", EPOCH, stagedCount++, RecordBatch.ofStrings("1")));
      text = readText();
    }
    return text;
  }

  @ParameterizedTest
  @CsvSource({
    "'', 1, false",
    "&lastEventId=, 0, false",
    "'', 0, true",
    "&earlyHeaders=true, 1, true"
  })
  void blockWithoutDataIsSentOnlyToAReaderThatNeedsIt(
      String parameter, long nextOffset, boolean hasBlock) {
    EventId id = new EventId(List.of("s"));
    id.setEntry(0, new TailPosition(1, 0), /* ended= */ false);
    sendText(
        "GET /v1/events?stream=s"
            + parameter
            + (parameter.endsWith("=") ? id.getText() : "")
            + " HTTP/1.1\r\n\r\n");
    StreamInfo stream =
        new StreamInfo(
            "s", 1, "application/json", 0, nextOffset, false, null, Expiry.NEVER, "", 0, 0);
    cluster.subscribers.get(0).onChange(new StreamChange.Snapshot(stream, List.of()));
    cluster.sendResponse(new Response.Described(stream));
    String text = readText();

    cluster.advanceTime(SETTINGS.keepAliveInterval().plusSeconds(1));
    text += readText();

    assertThat(text).contains(": keep-alive\n");
    assertThat(text.contains("\n\n")).isEqualTo(hasBlock);
  }

  @Test
  void newReaderOfAnEmptyStreamGetsNoBlockWithoutData() throws Exception {
    sendText("GET /v1/events?stream=s HTTP/1.1\r\n\r\n");
    StreamInfo stream =
        new StreamInfo("s", 1, "application/json", 0, 0, false, null, Expiry.NEVER, "", 0, 0);
    cluster.subscribers.get(0).onChange(new StreamChange.Snapshot(stream, List.of()));
    cluster.sendResponse(new Response.Described(stream));
    String text = readText();
    assertThat(text).contains("\nid: ");

    KnownIssues.expectFailure(
        "`fetch-event-source` delivers one empty message",
        "each block has data",
        () ->
            assertThat(!text.contains("\n\n") || text.contains("data: "))
                .as("each block has data")
                .isTrue());
  }
}
