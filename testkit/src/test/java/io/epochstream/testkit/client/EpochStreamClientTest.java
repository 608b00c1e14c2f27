package io.epochstream.testkit.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.EpochStreamException;
import io.epochstream.client.FencedException;
import io.epochstream.client.HistoryPage;
import io.epochstream.client.Outcome;
import io.epochstream.client.OutcomeSource;
import io.epochstream.client.RecordPage;
import io.epochstream.client.StreamAdmin;
import io.epochstream.client.StreamClosedException;
import io.epochstream.client.StreamNotFoundException;
import io.epochstream.client.StreamReader;
import io.epochstream.client.StreamSetReader;
import io.epochstream.client.UnavailableException;
import io.epochstream.client.feed.FeedItem;
import io.epochstream.client.feed.FeedPage;
import io.epochstream.client.feed.FeedRequest;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.resolver.Resolver;
import io.epochstream.resolver.ResolverOptions;
import io.epochstream.server.node.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Flow;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The blocking client against a three-node cluster on real sockets. */
class EpochStreamClientTest {
  private static EmbeddedCluster cluster;

  private final Map<AttemptId, Outcome> outcomes = new ConcurrentHashMap<>();
  private final Map<String, String> endReasons = new ConcurrentHashMap<>();
  private final EpochStreamClient client =
      createBuilder()
          .maxBufferBytes(256 << 10)
          .outcomeSource(
              new OutcomeSource() {
                @Override
                public Outcome getOutcome(AttemptInfo attempt) {
                  return outcomes.getOrDefault(attempt.id(), Outcome.UNKNOWN);
                }

                @Override
                public Optional<String> getEndReason(String stream, String reference) {
                  return Optional.ofNullable(endReasons.get(stream));
                }
              })
          .build();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = EmbeddedCluster.start(directory, 3);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void setReaderFollowsAThousandStreamsThroughADeleteAndAChangeOfTheSet() {
    List<String> streams = IntStream.range(0, 1000).mapToObj(index -> "set/" + index).toList();
    try (StreamSetReader reader = client.openSetReader(TailView.COMMITTED)) {
      streams.forEach(stream -> reader.addStream(stream, TailPosition.START));
      appendToEach(streams, "1");
      assertThat(pollRecords(reader, 1000))
          .containsExactlyInAnyOrderElementsOf(Lists.transform(streams, stream -> stream + "=1"));

      client.getAdmin().deleteStream("set/0", StreamAdmin.ANY_INCARNATION).join();
      assertThat(pollRecords(reader, 1)).containsExactly("set/0=STREAM_NOT_FOUND");
      assertThat(reader.removeStream("set/0")).isFalse();
      assertThat(reader.removeStream("set/1")).isTrue();
      assertThat(reader.addStream("set/2", TailPosition.START)).isFalse();
      assertThat(reader.addStream("set/new", TailPosition.START)).isTrue();
      appendToEach(List.of("set/1", "set/2", "set/new"), "2");
      assertThat(pollRecords(reader, 2)).containsExactlyInAnyOrder("set/2=2", "set/new=2");

      for (int index = 0; index < 40; index++) {
        appendToEach(List.of("set/2"), "3");
      }
      assertThat(pollRecords(reader, 40)).containsOnly("set/2=3");
    }
  }

  private void appendToEach(List<String> streams, String record) {
    List<CompletableFuture<Response.Written>> writes = new ArrayList<>();
    for (String stream : streams) {
      var create = new Command.Create(stream, "text/plain", Expiry.NEVER, RecordBatch.EMPTY, false);
      var append =
          new Command.PlainAppend(
              stream, "text/plain", RecordBatch.ofStrings(record), false, null, null);
      writes.add(
          client
              .getAdmin()
              .sendRequest(create, Response.Written.class)
              .thenCompose(
                  created -> client.getAdmin().sendRequest(append, Response.Written.class)));
    }
    writes.forEach(CompletableFuture::join);
  }

  /** Returns {@code STREAM=RECORD} for each record, and {@code STREAM=CODE} for each failure. */
  private static List<String> pollRecords(StreamSetReader reader, int count) {
    List<String> texts = new ArrayList<>();
    while (texts.size() < count) {
      StreamSetReader.Item item = reader.pollItem(Duration.ofSeconds(60)).orElseThrow();
      if (item instanceof StreamSetReader.Failure failure) {
        texts.add(item.stream() + "=" + failure.cause().getRefusal().code());
      } else if (((StreamSetReader.Event) item).event() instanceof TailEvent.Records event) {
        event
            .records()
            .toList()
            .forEach(record -> texts.add(item.stream() + "=" + new String(record, UTF_8)));
      }
    }
    return texts;
  }

  @Test
  void readsBackwardByAttemptWithCommitTimes() {
    long startMs = System.currentTimeMillis();
    for (int task = 1; task <= 5; task++) {
      AttemptWriter writer = client.openAttempt("history", new Epoch(0, task, 1), Instant.now());
      IntStream.range(0, task).forEach(index -> writer.append(Integer.toString(index)));
      writer.prepare();
      writer.commit();
    }

    HistoryPage last = client.readHistory("history", 2, TailPosition.NOW);
    HistoryPage earlier = client.readHistory("history", 9, last.getStartPosition());

    assertThat(last.entries()).extracting(ConversationEntry::offset).containsExactly(6L, 10L);
    assertThat(earlier.entries()).extracting(ConversationEntry::offset).containsExactly(0L, 1L, 3L);
    assertThat(List.of(last.hasEarlier(), earlier.hasEarlier())).containsExactly(true, false);
    assertThat(client.readRecords("history", TailPosition.lastAttempts(3), 1).offset())
        .isEqualTo(3);
    try (StreamReader reader =
        client.openReader("history", TailView.COMMITTED, TailPosition.lastAttempts(2))) {
      var event = (TailEvent.Records) reader.next();
      assertThat(event.offset()).isEqualTo(6);
      assertThat(event.committedAtMs())
          .isGreaterThan(startMs - 60_000)
          .isEqualTo(((ConversationEntry.Records) last.entries().get(0)).committedAtMs());
    }
  }

  @Test
  void retryWithdrawsAndFencesItsPredecessor() {
    try (StreamReader reader =
        client.openReader("retry", TailView.PROVISIONAL, TailPosition.START)) {
      assertThat(reader.next()).isInstanceOf(TailEvent.CaughtUp.class);
      AttemptWriter zombie = writeRecords("retry", 1, 1, "1");
      assertThat(reader.next()).isInstanceOf(TailEvent.Provisional.class);
      AttemptWriter retry = writeRecords("retry", 1, 2, "2");
      assertThat(reader.next())
          .isEqualTo(new TailEvent.Withdraw("retry", "workflow", zombie.getId().epoch()));
      assertThat(reader.next()).isInstanceOf(TailEvent.Provisional.class);

      zombie.append("3");
      assertThatThrownBy(zombie::flush).isInstanceOf(FencedException.class);
      assertThatThrownBy(zombie::prepare).isInstanceOf(FencedException.class);
      retry.prepareAndClose();
      assertThat(retry.commit()).isEqualTo(new Response.Committed(0, 1));
      assertThat(reader)
          .toIterable()
          .hasExactlyElementsOfTypes(TailEvent.Commit.class, TailEvent.End.class);
    }
    assertThat(readToEnd(client.openReader("retry"))).containsExactly("2");
    assertThatThrownBy(writeRecords("retry", 2, 1)::prepare)
        .isInstanceOf(StreamClosedException.class);
  }

  @Test
  void feedReportsCommitsAndEndsFromACursor() {
    FeedRequest request = FeedRequest.ofPrefix("feed/").withRecords().withLimit(1);
    FeedPage page = client.getAdmin().readFeed(request.withCursor(FeedRequest.NOW)).join();
    for (String stream : List.of("feed/a", "feedback")) {
      AttemptWriter writer = writeRecords(stream, 1, 1, "1", "2");
      writer.prepareAndClose();
      writer.commit();
    }

    List<FeedItem> items = new ArrayList<>();
    do {
      page = client.getAdmin().readFeed(request.withCursor(page.nextCursor())).join();
      items.addAll(page.items());
    } while (!page.upToDate());

    assertThat(items).extracting(item -> item.entry().stream()).containsOnly("feed/a");
    assertThat(items)
        .extracting(item -> item.entry().type())
        .containsExactly(FeedEntry.Type.COMMIT, FeedEntry.Type.END);
    assertThat(items.get(0).records()).isEqualTo(RecordBatch.ofStrings("1", "2"));
    assertThatThrownBy(client.getAdmin().readFeed(request.withCursor("1x"))::join)
        .hasMessageContaining("nextCursor");
  }

  @Test
  void readsTheLastRecordsInPagesAndAsATail() {
    AttemptWriter writer = writeRecords("pages", 1, 1, "0", "1", "2", "3", "4");
    writer.prepareAndClose();
    writer.commit();

    RecordPage first = client.readRecords("pages", TailPosition.last(3), 2);
    RecordPage second = client.readRecords("pages", first.getNextPosition(), 2);
    assertThat(first.records()).isEqualTo(RecordBatch.ofStrings("2", "3"));
    assertThat(first.isUpToDate()).isFalse();
    assertThat(second.records()).isEqualTo(RecordBatch.ofStrings("4"));
    assertThat(second.isLast()).isTrue();
    try (StreamReader reader =
        client.openReader("pages", TailView.COMMITTED, TailPosition.last(2))) {
      assertThat(((TailEvent.Records) reader.next()).records())
          .isEqualTo(RecordBatch.ofStrings("3", "4"));
    }
    assertThatThrownBy(() -> client.readRecords("no-pages", TailPosition.START, 1))
        .isInstanceOf(StreamNotFoundException.class);
  }

  @Test
  void successorAndResolverDeliverLostOutcomes() {
    for (int task = 1; task <= 2; task++) {
      AttemptWriter writer = writeRecords("lost", task, 1, Integer.toString(task));
      writer.prepare();
      outcomes.put(writer.getId(), Outcome.COMPLETED);
    }
    assertThat(client.getAdmin().describeStream("lost").join().nextOffset()).isEqualTo(1);
    endReasons.put("lost", "completed");
    Resolver.start(client, ResolverOptions.DEFAULT.withIdleThreshold(Duration.ofMillis(100)));
    assertThat(readToEnd(client.openReader("lost"))).containsExactly("1", "2");
  }

  @Test
  void sweepClosesTheIdleStreamOfAnEndedWorkflow() {
    commitAttempt(writeRecords("idle", 1, 1, "1"));
    endReasons.put("idle", "terminated");
    Resolver.start(client, ResolverOptions.DEFAULT.withSweep(Duration.ofMillis(100), 100_000));
    assertThat(readToEnd(client.openReader("idle"))).containsExactly("1");
    assertThat(client.getAdmin().describeStream("idle").join().endReason()).isEqualTo("terminated");
  }

  @Test
  void attemptLargerThanTheBufferReachesAReaderThatWasNotReading() {
    StreamReader stalledReader = client.openReader("large");
    List<String> expected =
        new ArrayList<>(IntStream.range(0, 100_000).mapToObj(Integer::toString).toList());
    expected.add(50_000, '"' + "x".repeat(Limits.DEFAULT.maxRecordBytes() - 2) + '"');
    commitAttempt(writeRecords("large", 1, 1, expected.toArray(String[]::new)));
    for (int task = 2; task < 100; task++) {
      expected.add("-" + task);
      commitAttempt(writeRecords("large", task, 1, "-" + task));
    }
    client.getAdmin().closeStream("large", StreamAdmin.ANY_INCARNATION, "done").join();
    assertThat(readToEnd(stalledReader).equals(expected)).isTrue();
  }

  @Test
  void writersAndReadersSurviveRollingAndFullRestarts() throws IOException {
    StreamReader reader = client.openReader("failover");
    List<String> expected = new ArrayList<>();
    int task = 0;
    for (List<Integer> restartedNodes :
        List.of(List.of(0), List.of(1), List.of(2), List.of(0, 1, 2))) {
      AttemptWriter writer = writeRecords("failover", ++task, 1, task + "0");
      restartedNodes.forEach(cluster::stopNode);
      writer.append(task + "1");
      if (restartedNodes.size() == 1) {
        writer.flush();
      }
      for (int index : restartedNodes) {
        cluster.startNode(index);
      }
      commitAttempt(writer);
      expected.addAll(List.of(task + "0", task + "1"));
      cluster.waitUntilReady();
    }
    client.getAdmin().closeStream("failover", StreamAdmin.ANY_INCARNATION, "done").join();
    assertThat(readToEnd(reader)).isEqualTo(expected);
  }

  @Test
  void invalidRecordFailsItsAttempt() {
    AttemptWriter writer = writeRecords("invalid", 1, 1, "1", "{not json");
    assertThatThrownBy(writer::prepare)
        .isInstanceOf(EpochStreamException.class)
        .hasMessageContaining("INVALID_REQUEST");
    writer.abort();
    assertThat(client.getAdmin().describeStream("invalid").join().undecidedAttemptCount()).isZero();
    assertThatThrownBy(writeRecords("\ud800", 1, 1)::flush)
        .hasMessageContaining("unpaired surrogate");
  }

  @Test
  void trimAndDeleteEndReadersWithExceptions() {
    StreamAdmin admin = client.getAdmin();
    commitAttempt(writeRecords("admin/1", 1, 1, "0", "1", "2"));
    List<StreamInfo> streams = new ArrayList<>();
    for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
      Response.StreamPage page = admin.listStreams("admin/", cursor).join();
      streams.addAll(page.streams());
      cursor = page.next();
    }
    assertThat(streams).map(StreamInfo::name).containsExactly("admin/1");
    long incarnation = streams.get(0).incarnation();
    assertThat(admin.trimStream("admin/1", incarnation, 2).join().firstOffset()).isEqualTo(2);
    assertThatThrownBy(
            client.openReader("admin/1", TailView.COMMITTED, new TailPosition(incarnation, 1))
                ::next)
        .hasMessageContaining("OFFSET_TRIMMED");

    StreamReader reader = client.openReader("admin/1", TailView.COMMITTED, TailPosition.NOW);
    assertThat(reader.next()).isEqualTo(new TailEvent.CaughtUp("admin/1", 3));
    admin.deleteStream("admin/1", incarnation).join();
    assertThatThrownBy(reader::next).isInstanceOf(StreamNotFoundException.class);
  }

  @Test
  void publisherHonorsDemandAndRejectsAnInvalidRequest() {
    commitAttempt(writeRecords("flow", 1, 1, "1"));
    commitAttempt(writeRecords("flow", 2, 1, "2"));
    List<Object> signals = new CopyOnWriteArrayList<>();
    CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    client
        .createPublisher("flow", TailView.COMMITTED, TailPosition.START)
        .subscribe(
            new Flow.Subscriber<>() {
              @Override
              public void onSubscribe(Flow.Subscription started) {
                subscription.complete(started);
              }

              @Override
              public void onNext(TailEvent event) {
                signals.add(event);
              }

              @Override
              public void onError(Throwable error) {
                signals.add(error);
              }

              @Override
              public void onComplete() {
                signals.add("complete");
              }
            });
    subscription.join().request(1);
    await().atMost(Duration.ofMinutes(1)).until(() -> !signals.isEmpty());
    subscription.join().request(0);
    await().atMost(Duration.ofMinutes(1)).until(() -> signals.size() > 1);
    assertThat(signals)
        .hasExactlyElementsOfTypes(TailEvent.Records.class, IllegalArgumentException.class);
  }

  @Test
  void closeFailsWaitingAndLaterCalls() {
    StreamReader reader = client.openReader("absent");
    assertThat(reader.next()).isInstanceOf(TailEvent.CaughtUp.class);
    AttemptWriter writer = writeRecords("closed-client", 1, 1, "1");
    client.close();
    assertThatThrownBy(reader::next).isInstanceOf(UnavailableException.class);
    assertThatThrownBy(writer::prepare).isInstanceOf(UnavailableException.class);
    assertThatThrownBy(client.getAdmin().describeStream("absent")::join)
        .hasCauseInstanceOf(UnavailableException.class);
  }

  @Test
  void builderNamesInvalidSettings() {
    assertThatThrownBy(() -> EpochStreamClient.builder().build()).hasMessage("url is required");
    assertThatThrownBy(() -> createBuilder().url("https://127.0.0.1:1"))
        .hasMessageContaining("https://127.0.0.1:1");
    assertThatThrownBy(() -> createBuilder().linger(Duration.ofMillis(-1)))
        .hasMessageContaining("linger");
  }

  private static EpochStreamClient.Builder createBuilder() {
    return EpochStreamClient.builder().url(cluster.getUrls().get(0));
  }

  private AttemptWriter writeRecords(String stream, long task, long attempt, String... records) {
    AttemptWriter writer = client.openAttempt(stream, new Epoch(1, task, attempt), Instant.now());
    List.of(records).forEach(writer::append);
    return writer;
  }

  private static void commitAttempt(AttemptWriter writer) {
    writer.prepare();
    writer.commit();
  }

  private static List<String> readToEnd(StreamReader reader) {
    List<String> records = new ArrayList<>();
    reader.forEachRemaining(
        event -> {
          if (event instanceof TailEvent.Records committed) {
            assertThat(committed.offset()).isEqualTo(records.size());
            committed.records().toList().forEach(record -> records.add(new String(record, UTF_8)));
          }
        });
    return records;
  }
}
