package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.AsyncClient;
import io.epochstream.client.EpochStreamException;
import io.epochstream.client.OutcomeSource;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Flow;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A reader reaches the first offset of each successor, or a final error. */
class SuccessorReaderTest {
  private static final String FIRST = StreamNames.pinGeneration("chat", "run-1");
  private static final String SECOND = StreamNames.pinGeneration("chat", "run-2");
  private static final String CONTENT_TYPE = "text/plain";
  private static final List<String> RECORDS = List.of("a", "b", "c", "d");

  private final SimulatedCluster cluster = ClusterFixture.startCluster(1);
  private final ScriptedClient client = new ScriptedClient(cluster);
  private int readerCount;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readersFromEveryStepOfAForkGetItsRecords(int seed) {
    Random random = new Random(seed);
    int trimOffset = seed % RECORDS.size();
    long incarnation = createSource(trimOffset);
    List<Reader> readers = new ArrayList<>();
    for (Command command :
        List.of(
            new Command.Supersede(FIRST, SECOND),
            createSeed(incarnation),
            new Command.Close(SECOND, 0, "completed"))) {
      for (TailPosition start :
          List.of(TailPosition.START, TailPosition.last(1), TailPosition.lastAttempts(1))) {
        readers.add(startReader(FIRST, start));
      }
      readers.add(startReader(SECOND, TailPosition.START));
      cluster.runFor(Duration.ofMillis(1 << random.nextInt(11)));
      executeCommand(command);
    }
    cluster.runFor(Duration.ofSeconds(2));

    for (Reader reader : readers) {
      assertThat(reader.result).isEqualTo("completed");
      assertThat(reader.records).isEqualTo(RECORDS.subList(trimOffset, RECORDS.size()));
    }
  }

  @Test
  void waitingReaderReportsATrimAfterTheSeed() {
    long incarnation = createSource(/* trimOffset= */ 1);
    executeCommand(new Command.Supersede(FIRST, SECOND));
    Reader reader = startReader(FIRST, TailPosition.START);
    cluster.runFor(Duration.ofSeconds(2));

    setReaderDisconnected(true);
    cluster.runFor(Duration.ofSeconds(10));
    executeCommand(createSeed(incarnation));
    executeCommand(new Command.Trim(SECOND, 0, 2));
    setReaderDisconnected(false);
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(reader.result).isEqualTo("OFFSET_TRIMMED");
  }

  @Test
  void readersOfDeletedGenerationsFail() {
    long incarnation = createSource(/* trimOffset= */ 0);
    executeCommand(new Command.Supersede(FIRST, SECOND));
    executeCommand(createSeed(incarnation));
    executeCommand(new Command.Close(SECOND, 0, "completed"));

    for (String deleted : List.of(SECOND, FIRST)) {
      executeCommand(new Command.Delete(deleted, 0));
      Reader reader = startReader(FIRST, TailPosition.START);
      cluster.runFor(Duration.ofSeconds(2));
      assertThat(reader.result).isEqualTo("STREAM_NOT_FOUND");
    }
  }

  @Test
  void readerFailsAtACycleOfSuccessors() {
    executeCommand(new Command.Supersede(FIRST, SECOND));
    executeCommand(new Command.Supersede(SECOND, FIRST));

    Reader reader = startReader(FIRST, TailPosition.START);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(reader.result).isEqualTo("STREAM_CONFLICT");
  }

  /** Returns the incarnation of a first generation with one commit for each record. */
  private long createSource(int trimOffset) {
    executeCommand(new Command.Create(FIRST, CONTENT_TYPE, Expiry.NEVER, RecordBatch.EMPTY, false));
    for (String record : RECORDS) {
      executeCommand(
          new Command.PlainAppend(
              FIRST, CONTENT_TYPE, RecordBatch.ofStrings(record), false, null, null));
    }
    executeCommand(new Command.Trim(FIRST, 0, trimOffset));
    return ((Response.Described) client.sendRequest(new Query.Describe(FIRST)))
        .stream().incarnation();
  }

  private static Command createSeed(long incarnation) {
    return new Command.Seed(
        SECOND,
        FIRST,
        List.of(new SeedRange(FIRST, incarnation, 0, RECORDS.size())),
        List.of(),
        CONTENT_TYPE,
        "",
        /* startedAtMs= */ 1);
  }

  private void executeCommand(Command command) {
    assertThat(client.sendRequest(command)).isNotInstanceOf(Response.Refused.class);
  }

  private void setReaderDisconnected(boolean disconnected) {
    cluster.nodes.forEach(
        node -> ClusterFixture.setDisconnected(cluster, node, "reader-0", disconnected));
  }

  private Reader startReader(String stream, TailPosition start) {
    SimulatedClient host = cluster.addClient("reader-" + readerCount++);
    AsyncClient readerClient =
        new AsyncClient(host.loop, host.openChannel(ChannelOptions.DEFAULT), OutcomeSource.NONE);
    Reader reader = new Reader();
    readerClient.createPublisher(stream, TailView.COMMITTED, start).subscribe(reader);
    return reader;
  }

  private static final class Reader implements Flow.Subscriber<TailEvent> {
    final List<String> records = new ArrayList<>();

    /** The end marker's reason, the failure's code, or empty. */
    String result = "";

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(TailEvent event) {
      if (event instanceof TailEvent.Superseded) {
        records.clear();
      } else if (event instanceof TailEvent.Records committed) {
        records.addAll(NameModel.toTexts(committed.records()));
      } else if (event instanceof TailEvent.End end) {
        result = end.reason();
      }
    }

    @Override
    public void onError(Throwable error) {
      result = ((EpochStreamException) error).getCode().name();
    }

    @Override
    public void onComplete() {}
  }
}
