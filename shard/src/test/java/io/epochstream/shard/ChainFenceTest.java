package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.storage.Table;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A deleted generation tells zombies from valid attempts whatever the clocks of the engine and the
 * nodes say.
 */
class ChainFenceTest {
  private static final String STREAM = StreamNames.pinGeneration("chat", "run-1");
  private static final long MINUTE_MS = TimeUnit.MINUTES.toMillis(1);

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);

  @ParameterizedTest
  @CsvSource({"workflow, false", "workflow, true", "child, false", "child, true"})
  void zombieThatIsDelayedByItsClockErrorIsRefused(String producer, boolean isClosed) {
    Command zombie = new TestAttempt(STREAM, producer, 1, 1).open(shard.nowMs + 10 * MINUTE_MS, 0);
    shard.execute(new TestAttempt(STREAM, producer, 1, 2).writeAll("a"));
    if (isClosed) {
      shard.execute(new Command.Close(STREAM, 0, ""));
    }
    shard.execute(new Command.Delete(STREAM, 0));
    shard.runFor(10 * MINUTE_MS);
    restartLeader();

    assertThat(shard.getErrorCode(zombie)).isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void closedGenerationRefusesEveryEpochButNoOtherExecution() {
    shard.execute(new TestAttempt(STREAM, 1, 1).writeAll("a"));
    shard.execute(new Command.Close(STREAM, 0, ""), new Command.Delete(STREAM, 0));

    shard.execute(new TestAttempt(StreamNames.pinGeneration("chat", "run-2"), 1, 1).writeAll("b"));
    shard.runFor(10 * MINUTE_MS);

    assertThat(shard.getErrorCode(new TestAttempt(STREAM, 2, 1).open(shard.nowMs, 0)))
        .isEqualTo(ErrorCode.FENCED);
    assertThat(shard.readStream("chat", 1024)).containsExactly("b");
  }

  @Test
  void createRevivesAClosedGenerationOnlyForLaterAttempts() {
    TestAttempt first = new TestAttempt(STREAM, 1, 1);
    shard.execute(first.writeAll("a"));
    shard.execute(new Command.Close(STREAM, 0, ""), new Command.Delete(STREAM, 0));

    shard.execute(
        new Command.Create(
            STREAM, TestAttempt.CONTENT_TYPE, Expiry.NEVER, RecordBatch.EMPTY, false));

    assertThat(shard.getErrorCode(first.open())).isEqualTo(ErrorCode.FENCED);
    shard.execute(new TestAttempt(STREAM, 2, 1).open(TestShard.START_MS + 1, 0));
  }

  /** Of three voters, one has a correct clock, one a wrong clock, and one an unknown clock. */
  @ParameterizedTest
  @CsvSource({"-120, 0", "-1, 10", "1, 10", "30, -120", "120, 0"})
  void wrongClockBesideAnUnknownOneFencesNoValidAttempt(long errorMinutes, long stepSeconds) {
    shard.stepWallClocks(TimeUnit.SECONDS.toMillis(stepSeconds));
    shard.getLeader().majorityClockOffsetMs = Math.min(0, errorMinutes * MINUTE_MS);
    shard.getLeader().voterClockOffsetsMs =
        new long[] {Math.abs(errorMinutes * MINUTE_MS), 0, TestReplica.UNKNOWN_CLOCK};
    shard.runFor(240 * MINUTE_MS);
    Command withdrawn = new TestAttempt(STREAM, 1, 1).open(shard.nowMs, 0);
    shard.execute(withdrawn, new Command.Delete(STREAM, 0));

    assertThat(shard.getErrorCode(withdrawn)).isEqualTo(ErrorCode.FENCED);
    shard.execute(new TestAttempt(STREAM, 1, 2).open(shard.nowMs, 0));
  }

  @Test
  void workflowWritesAgainAfterItsGenerationHasExpired() {
    shard.execute(
        new Command.Create(
            STREAM,
            TestAttempt.CONTENT_TYPE,
            new Expiry(1_000, Expiry.UNSET),
            RecordBatch.EMPTY,
            false));
    TestAttempt child = new TestAttempt(STREAM, "child", 1, 1);
    shard.execute(child.writeAll("a"));
    shard.runFor(2_000);
    assertThat(shard.getErrorCode(new Query.Describe(STREAM)))
        .isEqualTo(ErrorCode.STREAM_NOT_FOUND);
    restartLeader();

    assertThat(shard.getErrorCode(child.open())).isEqualTo(ErrorCode.FENCED);
    shard.execute(new TestAttempt(STREAM, "child", 2, 1).writeAll("b"));
    assertThat(shard.readStream("chat", 1024)).containsExactly("b");
  }

  @Test
  void purgeLeavesNoRowAndTheZombiesStayRefused() {
    List<Command> opens =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    new TestAttempt(STREAM, "child-" + index, 1, 1).open(shard.nowMs + index, 0))
            .toList();
    shard.execute(opens);
    shard.execute(
        new Command.Delete(STREAM, 0),
        new TestAttempt(StreamNames.pinGeneration("chat", "aborted"), "child", 1, 1).abort());

    for (int dayCount = 0; dayCount < 3; dayCount++) {
      shard.runFor(TimeUnit.DAYS.toMillis(1));
    }
    restartLeader();

    assertThat(shard.getLeader().dumpRows(Table.STATE)).as("the shard row").hasSize(1);
    assertThat(opens).extracting(shard::getErrorCode).containsOnly(ErrorCode.FENCED);
  }

  @Test
  void supersededTombstoneStaysWhileItsForkRuns() {
    String fork = StreamNames.pinGeneration("chat", "run-2");
    shard.execute(new TestAttempt(STREAM, 1, 1).writeAll("a"));
    shard.execute(new Command.Supersede(STREAM, fork));
    shard.execute(
        new Command.Seed(
            fork, STREAM, List.of(), List.of("child"), TestAttempt.CONTENT_TYPE, "", shard.nowMs));
    shard.execute(new Command.Delete(STREAM, 0));

    for (int dayCount = 0; dayCount < 3; dayCount++) {
      shard.runFor(TimeUnit.DAYS.toMillis(1));
    }

    var refusal =
        (Response.Refused) shard.call(new TestAttempt(STREAM, "child", 1, 1).open(shard.nowMs, 0));
    assertThat(refusal.next().stream()).isEqualTo(fork);
  }

  private void restartLeader() {
    shard.writeCheckpoints();
    shard.crashNode(shard.leaderIndex);
    shard.runUntilIdle();
  }
}
