package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.storage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A zombie that starts before a delete and opens after it, while its start time is ahead. */
class DeletedNameClockTest {
  private static final long CLOCK_ERROR_MS = TimeUnit.MINUTES.toMillis(10);

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);
  private final TestAttempt first = new TestAttempt("chat", 1, 1);
  private final TestAttempt zombie = new TestAttempt("chat", 2, 1);

  @BeforeEach
  void createStream() {
    shard.execute(first.writeAll("a"));
    shard.runFor(10_000);
  }

  @Test
  void zombieWithClockAheadCannotCreateDeletedStream() {
    long startedAtMs = shard.nowMs + CLOCK_ERROR_MS;
    deleteStream();

    assertThat(shard.getErrorCode(zombie.open(startedAtMs, 0)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(shard.getErrorCode(new Command.Abort(zombie.id(), startedAtMs)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void zombieWithClockAheadCannotFenceNextIncarnation() {
    long startedAtMs = shard.nowMs + CLOCK_ERROR_MS;
    deleteStream();
    shard.execute(first.open(shard.nowMs, 0));

    assertThat(shard.getErrorCode(zombie.open(startedAtMs, 0)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    shard.execute(first.prepare(0), first.commit());
  }

  @Test
  void zombieIsRefusedAfterRestartWithClocksBehind() {
    long startedAtMs = shard.nowMs + CLOCK_ERROR_MS;
    // The clocks do not count the downtime, during which the zombie starts.
    shard.crashNode(1);
    shard.crashNode(0);
    shard.runUntilIdle();
    deleteStream();

    assertThat(shard.getErrorCode(zombie.open(startedAtMs, 0)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void zombieThatArrivesWithinSkewMarginOfDeleteIsFenced() {
    long startedAtMs = shard.nowMs + 3_000;
    shard.execute(new Command.Delete("chat", 0));
    shard.runFor(1_300);

    assertThat(shard.getErrorCode(new Command.Abort(zombie.id(), startedAtMs)))
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThat(shard.getErrorCode(zombie.open(startedAtMs, 0))).isEqualTo(ErrorCode.FENCED);
    shard.execute(new Command.Abort(zombie.id(), startedAtMs));
    shard.runFor(1_000);
    shard.execute(first.open(shard.nowMs, 0));
  }

  @Test
  void abortWithinSkewMarginOfDeleteFencesLaterOpenOnceAcknowledged() {
    shard.execute(new Command.Delete("chat", 0));
    shard.runFor(1_000);
    long startedAtMs = shard.nowMs + 1_500;
    Command abort = new Command.Abort(zombie.id(), startedAtMs);
    ErrorCode code = shard.getErrorCode(abort);
    shard.runFor(1_200);
    if (code != null) {
      assertThat(code.isRetryable()).isTrue();
      shard.execute(abort);
    }

    assertThat(shard.getErrorCode(zombie.open(startedAtMs, 0))).isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void openThatWasFencedByItsArrivalTimeStaysFenced() {
    shard.execute(new Command.Delete("chat", 0));
    shard.runFor(1_000);
    Command open = zombie.open(shard.nowMs + 1_500, 0);
    assertThat(shard.getErrorCode(open)).isEqualTo(ErrorCode.FENCED);
    shard.runFor(1_200);
    int entryCount = shard.log.size();

    assertThat(shard.getErrorCode(open)).isEqualTo(ErrorCode.FENCED);
    assertThat(shard.log).hasSize(entryCount);

    shard.execute(first.open(shard.nowMs, 0));
    shard.writeCheckpoints();
    shard.crashNode(1);
    shard.electLeader(1);
    assertThat(shard.getErrorCode(open)).isEqualTo(ErrorCode.FENCED);
    shard.execute(first.prepare(0), first.commit());
  }

  @Test
  void manyFencedOpensStayFencedAfterARestartAndThePurge() {
    shard.execute(new Command.Delete("chat", 0));
    shard.writeCheckpoints();
    shard.runFor(1_000);
    List<Command> opens = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      opens.add(new TestAttempt("chat", 2 + i, 1).open(shard.nowMs + 1_500 + i * 7 % 20, 0));
    }

    for (long delayMs : List.of(0L, 3_000L, TimeUnit.DAYS.toMillis(2))) {
      shard.runFor(delayMs);
      shard.writeCheckpoints();
      shard.crashNode(0);
      assertThat(opens).extracting(shard::getErrorCode).containsOnly(ErrorCode.FENCED);
    }
    assertThat(shard.getLeader().dumpRows(Table.STATE)).as("the shard row").hasSize(1);
  }

  @Test
  void clockAheadIsAcceptedUnlessStartMayPrecedeDelete() {
    deleteStream();
    shard.execute(new TestAttempt("other", 1, 1).open(shard.nowMs + CLOCK_ERROR_MS, 0));
    shard.runFor(TimeUnit.HOURS.toMillis(1) - CLOCK_ERROR_MS);
    shard.execute(first.open(shard.nowMs + CLOCK_ERROR_MS, 0));
  }

  /**
   * A limit of plain names: the open equals that of a new execution. {@link ChainFenceTest} has the
   * case for a generation.
   */
  @Test
  void zombieThatIsDelayedByItsClockErrorPassesForANewExecution() {
    long startedAtMs = shard.nowMs + CLOCK_ERROR_MS;
    deleteStream();
    shard.runFor(CLOCK_ERROR_MS);

    assertThat(shard.getErrorCode(zombie.open(startedAtMs, 0))).isNull();
  }

  private void deleteStream() {
    shard.execute(new Command.Delete("chat", 0));
    shard.runFor(5_000);
  }
}
