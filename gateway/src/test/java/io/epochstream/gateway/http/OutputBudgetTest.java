package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.epochstream.gateway.flush.FlushScheduler;
import io.epochstream.gateway.http.connection.HttpSettings;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.wire.ResponseSize;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.netty.ConnectionBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives readers with blocked sockets, on a manual clock and a scripted cluster. */
class OutputBudgetTest {
  private static final int LIMIT_BYTES = 1 << 20;
  private static final int LARGE_RECORD_BYTES = 600_000;
  private static final int MEDIUM_RECORD_BYTES = 200_000;
  private static final String EVENTS = "/v1/events?stream=s";
  private static final String STREAM_SSE = "/v1/stream/s?offset=-1&live=sse";
  private static final String PLAIN_READ = "/v1/stream/s?offset=-1";
  private static final Epoch EPOCH = new Epoch(0, 1, 1);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final HttpGateway gateway =
      new HttpGateway(
          cluster,
          new FlushScheduler(cluster),
          new CpuPressure(0),
          cluster,
          cluster,
          HttpSettings.withLimits(Limits.DEFAULT).withMaxOutputBytes(LIMIT_BYTES));
  private final ConnectionBudget accounts = new ConnectionBudget(1 << 30, 1 << 30, () -> 0);
  private final List<Reader> readers = new ArrayList<>();
  private String contentType = "application/json";

  @AfterEach
  void checkThatDisconnectsReleaseAllMemory() {
    readers.forEach(reader -> reader.socket.finishAndReleaseAll());
    cluster.runUntilIdle();
    assertThat(gateway.getOutputBudget().getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {EVENTS, STREAM_SSE, PLAIN_READ})
  void stalledReaderIsClosedOnlyWhenAnotherWaitsForItsMemory(String target) {
    Reader stalled = openReader(target, 1);
    answerReads(LARGE_RECORD_BYTES);
    advanceTicks(100);
    assertThat(stalled.socket.isOpen()).isTrue();

    Reader waiting = openReader(target, 1);
    answerReads(LARGE_RECORD_BYTES);
    assertThat(waiting.readAllRecordBytes()).isZero();
    advanceTicks(1);
    answerReads(LARGE_RECORD_BYTES);

    assertThat(stalled.socket.isOpen()).isFalse();
    assertThat(waiting.readAllRecordBytes()).isEqualTo(LARGE_RECORD_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {EVENTS, PLAIN_READ})
  void manyQueuedReadsOfOneTokenDelayAnotherTokenByOnePage(String target) {
    List<Reader> queued = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      queued.add(openReader(PLAIN_READ + "&access_token=first", 1));
      answerReads(LARGE_RECORD_BYTES);
    }
    Reader other = openReader(target + "&access_token=second", 1);
    answerReads(LARGE_RECORD_BYTES);

    for (int i = 0; i < 4 && other.readAllRecordBytes() == 0; i++) {
      queued.forEach(Reader::readAllRecordBytes);
      answerReads(LARGE_RECORD_BYTES);
    }

    assertThat(other.readAllRecordBytes()).isEqualTo(LARGE_RECORD_BYTES);
    assertThat(queued).anyMatch(reader -> reader.readAllRecordBytes() == 0);
  }

  @Test
  void slowReaderKeepsItsMemoryAndDelaysOnlyLargePages() {
    Reader slow = openReader(EVENTS, 1);
    answerReads(LARGE_RECORD_BYTES);
    Reader large = openReader(PLAIN_READ, 1);
    answerReads(LARGE_RECORD_BYTES);
    Reader medium = openReader(PLAIN_READ, 1);
    answerReads(MEDIUM_RECORD_BYTES);
    assertThat(medium.readAllRecordBytes()).isEqualTo(MEDIUM_RECORD_BYTES);

    for (int i = 0; i < 3; i++) {
      advanceTicks(9);
      slow.acceptOneWrite();
    }
    assertThat(cluster.callbacks).isEmpty();
    assertThat(slow.readAllRecordBytes()).isEqualTo(LARGE_RECORD_BYTES);
    answerReads(LARGE_RECORD_BYTES);

    assertThat(large.readAllRecordBytes()).isEqualTo(LARGE_RECORD_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {EVENTS, STREAM_SSE})
  void liveCommitToManyReadersStaysWithinTheLimit(String target) {
    List<Reader> tails = Stream.generate(() -> openReader(target, 0)).limit(50).toList();

    cluster
        .subscribers
        .get(0)
        .onChange(
            new StreamChange.Committed("workflow", EPOCH, 0, 1, createRecord(MEDIUM_RECORD_BYTES)));

    for (Reader tail : tails) {
      answerReads(MEDIUM_RECORD_BYTES);
      assertThat(gateway.getOutputBudget().getUsedBytes())
          .isLessThan(LIMIT_BYTES + MEDIUM_RECORD_BYTES);
      assertThat(tail.readAllRecordBytes()).isEqualTo(MEDIUM_RECORD_BYTES);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {EVENTS, PLAIN_READ})
  void readIsRepeatedAfterTheReplicaHadNoMemoryForIt(String target) {
    Reader reader = openReader(target, 1);

    cluster.sendResponse(ResponseSize.BUFFERS_FULL);
    advanceTicks(1);
    answerReads(LARGE_RECORD_BYTES);

    assertThat(reader.readAllRecordBytes()).isEqualTo(LARGE_RECORD_BYTES);
  }

  /** Scales a record of 4,000,000 bytes and a loop's limit of 16 MiB down by a factor of 16. */
  @ParameterizedTest
  @ValueSource(strings = {EVENTS, STREAM_SSE})
  void encodingOfAnEscapedRecordFitsTheHeapShareOfItsLoop(String target) {
    // Half of the loop's share, which holds one encoding of 1,500,000 bytes.
    long maxBytes = 2L * LIMIT_BYTES;
    contentType = "text/plain";
    Reader tail = openReader(target, 0);
    measureCommitAllocation(tail, 0, "x"); // Loads the classes.
    assertThat(measureCommitAllocation(tail, 1, "x")).isLessThan(maxBytes);

    assertThat(measureCommitAllocation(tail, 2, "\u0001")).isLessThan(maxBytes);
    assertThat(measureCommitAllocation(tail, 3, "\n")).isLessThan(maxBytes);
  }

  /** Returns the bytes allocated to encode a record of 250,000 times {@code character}. */
  private long measureCommitAllocation(Reader tail, long offset, String character) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    RecordBatch records = RecordBatch.ofStrings(character.repeat(250_000) + "#");
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    cluster
        .subscribers
        .get(0)
        .onChange(new StreamChange.Committed("workflow", EPOCH, offset, 1, records));
    cluster.runUntilIdle();
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    advanceTicks(1);
    assertThat(tail.readAllRecordBytes()).isEqualTo(offset + 1);
    return allocatedBytes;
  }

  private Reader openReader(String target, long nextOffset) {
    Reader reader = new Reader();
    readers.add(reader);
    accounts.addChannel(reader.socket);
    gateway.installHandlers(reader.socket.pipeline());
    reader.socket.writeInbound(Unpooled.copiedBuffer("GET " + target + " HTTP/1.1\r\n\r\n", UTF_8));
    if (!target.split("&access_token", 2)[0].equals(PLAIN_READ)) {
      StreamInfo stream = createStreamInfo(nextOffset);
      cluster.subscribers.get(0).onChange(new StreamChange.Snapshot(stream, List.of()));
      cluster.sendResponse(new Response.Described(stream));
      assertThat(reader.readAllRecordBytes()).isZero();
    }
    return reader;
  }

  private void answerReads(int recordBytes) {
    var range = new CommittedRecords(0, "workflow", EPOCH, createRecord(recordBytes));
    for (cluster.runUntilIdle(); !cluster.callbacks.isEmpty(); cluster.runUntilIdle()) {
      cluster.sendResponse(new Response.Records(createStreamInfo(1), List.of(range)));
    }
  }

  private void advanceTicks(int count) {
    for (int i = 0; i < count; i++) {
      cluster.advanceTime(Duration.ofMillis(100));
    }
  }

  private static RecordBatch createRecord(int sizeBytes) {
    return RecordBatch.ofStrings('"' + "#".repeat(sizeBytes) + '"');
  }

  private StreamInfo createStreamInfo(long nextOffset) {
    return new StreamInfo("s", 1, contentType, 0, nextOffset, false, null, Expiry.NEVER, "", 0, 0);
  }

  /** A client whose socket accepts output only on request. */
  private final class Reader {
    final EmbeddedChannel socket =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    private long recordBytes;

    /** Returns whether a write was pending. */
    boolean acceptOneWrite() {
      cluster.runUntilIdle();
      socket.pipeline().firstContext().flush();
      boolean written = !socket.outboundMessages().isEmpty();
      for (ByteBuf bytes = socket.readOutbound(); bytes != null; bytes = socket.readOutbound()) {
        recordBytes += bytes.toString(UTF_8).chars().filter(character -> character == '#').count();
        bytes.release();
      }
      cluster.runUntilIdle();
      return written;
    }

    /** Returns the size of all records that this client has received. */
    long readAllRecordBytes() {
      while (acceptOneWrite()) {}
      return recordBytes;
    }
  }
}
