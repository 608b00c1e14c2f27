package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Bounds the loop's work for readers that catch up together. */
class CatchUpTest extends HttpConnectionFixture {
  private static final int READER_COUNT = 200;

  private final List<EmbeddedChannel> readers = new ArrayList<>();

  @AfterEach
  void closeReaders() {
    readers.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void sharedPageIsDeliveredOverSeveralPolls() {
    startReaders("", 500, "1");
    assertThat(removeOutputSizes().stream().filter(size -> size > 0).count()).isBetween(1L, 10L);

    cluster.advanceTime(Duration.ZERO);

    assertThat(removeOutputSizes().stream().filter(size -> size > 0).count())
        .isGreaterThanOrEqualTo(READER_COUNT - 10);
  }

  @Test
  void readersThatFinishAPageInDifferentPollsShareTheNextRead() {
    startReaders("", 500, "1");
    cluster.sendResponse(createPage(500, 500, "1"));

    cluster.advanceTime(Duration.ZERO);

    assertThat(cluster.requests).filteredOn(Query.Read.class::isInstance).hasSize(2);
  }

  @Test
  void backlogBeyondTheCompressionRateIsSentUncompressed() {
    startReaders("Accept-Encoding: gzip\r\n", 1, "1".repeat(100_000));

    List<Integer> sizes = removeOutputSizes();

    assertThat(sizes).allMatch(size -> size > 0).anyMatch(size -> size < 100_000);
    assertThat(sizes.stream().filter(size -> size > 100_000).count())
        .isGreaterThan(READER_COUNT / 2);
  }

  /** Answers the read that all readers share with {@code commitCount} commits of {@code record}. */
  private void startReaders(String headers, int commitCount, String record) {
    for (int i = 0; i < READER_COUNT; i++) {
      EmbeddedChannel reader = new EmbeddedChannel();
      readers.add(reader);
      gateway.installHandlers(reader.pipeline());
      reader.writeInbound(
          Unpooled.copiedBuffer("GET /v1/events?stream=s HTTP/1.1\r\n" + headers + "\r\n", UTF_8));
    }
    StreamInfo stream = createStream(2L * commitCount);
    cluster.subscribers.get(0).onChange(new StreamChange.Snapshot(stream, List.of()));
    for (int i = 0; i < READER_COUNT; i++) {
      cluster.sendResponse(new Response.Described(stream));
    }
    removeOutputSizes();
    cluster.sendResponse(createPage(0, commitCount, record));
  }

  private static StreamInfo createStream(long nextOffset) {
    return new StreamInfo(
        "s", 1, "application/json", 0, nextOffset, false, null, Expiry.NEVER, "", 0, 0);
  }

  private static Response createPage(int firstOffset, int commitCount, String record) {
    return new Response.Records(
        createStream(2L * commitCount),
        IntStream.range(firstOffset, firstOffset + commitCount)
            .mapToObj(
                offset ->
                    new CommittedRecords(
                        offset, "p", new Epoch(0, offset, 1), RecordBatch.ofStrings(record)))
            .toList());
  }

  private List<Integer> removeOutputSizes() {
    cluster.runUntilIdle();
    List<Integer> sizes = new ArrayList<>();
    for (EmbeddedChannel reader : readers) {
      int sizeBytes = 0;
      for (ByteBuf bytes = reader.readOutbound(); bytes != null; bytes = reader.readOutbound()) {
        sizeBytes += bytes.readableBytes();
        bytes.release();
      }
      sizes.add(sizeBytes);
    }
    return sizes;
  }
}
