package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailHub;
import io.epochstream.client.tail.TailListener;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import io.epochstream.runtime.Cancellable;
import io.epochstream.server.backup.BackupSettings;
import io.epochstream.shard.leader.ExpiryScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every path sees one deadline, which is the TTL after the last use. The streams inherit the TTL of
 * their names, and most are archived before it passes.
 */
class ExpiryPathsTest {
  private static final String CONTENT_TYPE = TieringFixture.CONTENT_TYPE;
  private static final int NAME_COUNT = 24;

  /** Covers the duration of the requests. */
  private static final long MARGIN_MS = 700;

  /** A request that observes a stream, and restarts no TTL. */
  private enum Path {
    DESCRIPTION,
    LIVE_READ,
    CONVERSATION,
    CREATE,
    LISTING
  }

  private record Step(long timeMs, Runnable action) {}

  private final TieringFixture fixture =
      new TieringFixture(BackupSettings.DEFAULTS, TieringFixture.OFFLOAD_AFTER);
  private final SimulatedClient reader = fixture.cluster.addClient("reader");
  private final TailHub tails =
      new TailHub(reader.loop, reader.openChannel(ChannelOptions.DEFAULT));
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::timeMs));

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 4);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void streamExistsUntilItsDeadlineAndNoLonger(int seed) {
    Random random = new Random(seed);
    for (int index = 0; index < NAME_COUNT; index++) {
      new Subject("name-" + index + "/", random).writeStream();
      // If the leader lingers, all writes together take longer than the shortest TTL.
      while (!steps.isEmpty() && steps.element().timeMs() <= getTimeMs()) {
        steps.remove().action().run();
      }
    }
    while (!steps.isEmpty()) {
      Step step = steps.remove();
      fixture.cluster.runFor(Duration.ofMillis(Math.max(0, step.timeMs() - getTimeMs())));
      step.action().run();
    }
  }

  private long getTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(reader.loop.nanoTime());
  }

  private void scheduleStep(long delayMs, Runnable action) {
    steps.add(new Step(getTimeMs() + delayMs, action));
  }

  /** One generation, which is an answer or a backend message. */
  private final class Subject {
    private final String name;
    private final String stream;
    private final Random random;
    private final Expiry expiry;
    private final boolean isMessage;
    private final boolean isTailed;
    private long incarnation;

    Subject(String name, Random random) {
      this.name = name;
      this.random = random;
      stream = StreamNames.pinGeneration(name, "generation");
      expiry = new Expiry(random.nextLong(3_000, 70_000), Expiry.UNSET);
      isMessage = random.nextInt(3) == 0;
      isTailed = !isMessage && random.nextBoolean();
    }

    void writeStream() {
      fixture.sendRequest(
          new Command.Create(name, CONTENT_TYPE, expiry, RecordBatch.EMPTY, false),
          Response.Written.class);
      if (isMessage) {
        fixture.sendRequest(createMessage(), Response.Written.class);
      } else {
        writeAttempt();
      }
      incarnation = fixture.describeStream(stream).incarnation();
      if (isTailed) {
        Cancellable tail = startTail();
        scheduleStep(
            random.nextLong(1_000, 40_000),
            () -> {
              reader.loop.execute(tail::cancel);
              scheduleChecks();
            });
      } else if (random.nextBoolean()) {
        scheduleStep(
            random.nextLong(expiry.ttlMs() - MARGIN_MS),
            () -> {
              fixture.sendRequest(new Query.Read(stream, 0, 0, 1), Response.Records.class);
              scheduleChecks();
            });
      } else {
        scheduleChecks();
      }
    }

    private Command createMessage() {
      return new Command.Create(
          stream, CONTENT_TYPE, Expiry.NEVER, RecordBatch.ofStrings("message"), true);
    }

    private void writeAttempt() {
      AttemptId attempt =
          new AttemptId(stream, AttemptId.DEFAULT_PRODUCER, new Epoch(1, 1, 1), "writer");
      fixture.sendRequest(
          new Command.Open(
              attempt, reader.loop.currentTimeMillis(), List.of(), 0, CONTENT_TYPE, ""));
      fixture.sendRequest(new Command.Append(attempt, 0, RecordBatch.ofStrings("answer")));
      fixture.sendRequest(new Command.Prepare(attempt, 1, /* close= */ !isTailed));
      fixture.sendRequest(new Command.Commit(attempt), Response.Committed.class);
    }

    private Cancellable startTail() {
      TailListener listener =
          new TailListener() {
            @Override
            public void onEvent(TailEvent event) {}

            @Override
            public void onFailure(Response.Refused refusal) {
              throw new AssertionError("the tail of " + stream + " got " + refusal);
            }
          };
      List<Cancellable> cursors = new ArrayList<>();
      reader.loop.execute(
          () ->
              cursors.add(
                  tails.openCursor(stream, TailView.COMMITTED, TailPosition.START, listener)));
      return () -> cursors.forEach(Cancellable::cancel);
    }

    /** Must be called at the last use. */
    private void scheduleChecks() {
      Path earlyPath = drawPath();
      Path latePath = drawPath();
      // An early request recalls an archived name.
      if (isTailed || random.nextBoolean()) {
        scheduleStep(expiry.ttlMs() - MARGIN_MS, () -> checkVisibility(earlyPath, true));
      }
      long delayMs =
          latePath == Path.LISTING ? ExpiryScheduler.UNOBSERVED_EXPIRY_DELAY_MS + 2_000 : 0;
      scheduleStep(expiry.ttlMs() + MARGIN_MS + delayMs, () -> checkVisibility(latePath, false));
    }

    private Path drawPath() {
      List<Path> paths = List.of(Path.values());
      return paths.get(random.nextInt(paths.size()));
    }

    private void checkVisibility(Path path, boolean expected) {
      assertThat(isVisible(path))
          .as("%s through %s, with %s and isTailed %s", stream, path, expiry, isTailed)
          .isEqualTo(expected);
    }

    private boolean isVisible(Path path) {
      return switch (path) {
        case DESCRIPTION ->
            fixture.sendRequest(new Query.Describe(stream)) instanceof Response.Described;
        case LIVE_READ ->
            fixture.sendRequest(new Query.Read(stream, incarnation, 0, 1, /* live= */ true))
                instanceof Response.Records;
        case CONVERSATION ->
            fixture.sendRequest(new Query.Read(StreamNames.getConversation(name), 0, 0, 1024))
                    instanceof Response.ConversationPage page
                && page.entries().stream().anyMatch(ConversationEntry.Records.class::isInstance);
        case CREATE -> {
          Command create =
              isMessage
                  ? createMessage()
                  : new Command.Create(name, CONTENT_TYPE, expiry, RecordBatch.EMPTY, !isTailed);
          yield fixture.sendRequest(create, Response.Written.class).duplicate();
        }
        case LISTING -> fixture.listStreams(name, 10).contains(stream);
      };
    }
  }
}
