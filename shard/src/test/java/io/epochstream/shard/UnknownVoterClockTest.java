package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardContext;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Of three voters, one has a correct clock, one a wrong clock, and one an unknown clock. A fast
 * clock then fences a deleted plain name for its error, which is a limit of names without a chain
 * id. {@link ChainFenceTest} has these cases for a generation.
 */
class UnknownVoterClockTest {
  private static final long HOUR_MS = TimeUnit.HOURS.toMillis(1);

  private final TestShard shard = new TestShard(1, ReplicaSettings.DEFAULT, 1);
  private final TestAttempt attempt = new TestAttempt("chat", 1, 1);

  @ParameterizedTest
  @ValueSource(longs = {-60_000, 60_000})
  void deleteFencesLaterStartsOnlyUnderAFastClock(long errorMs) {
    shard.stepWallClocks(10_000);
    setClockError(errorMs);

    assertThat(deleteAndOpenZombie()).isEqualTo(ErrorCode.FENCED);
    ErrorCode code = shard.getErrorCode(attempt.open(shard.nowMs, 0));
    if (errorMs < 0) {
      assertThat(code).isNull();
    } else {
      assertThat(code).isEqualTo(ErrorCode.FENCED);
    }
  }

  /** A confirmed fast clock would fence the name for an hour after its correction. */
  @ParameterizedTest
  @ValueSource(longs = {-2, 2})
  void wrongClockIsNotConfirmed(long errorHours) {
    setClockError(errorHours * HOUR_MS);
    shard.runFor(2 * HOUR_MS);
    shard.runFor(2 * HOUR_MS);

    assertThat(deleteAndOpenZombie()).isEqualTo(ErrorCode.FENCED);
    if (errorHours > 0) {
      ErrorCode code = shard.getErrorCode(attempt.open(shard.nowMs, 0));
      assertThat(code).isEqualTo(ErrorCode.FENCED);
      setClockError(0);
    }
    shard.execute(attempt.open(shard.nowMs, 0));
  }

  /** The readings equal those after 60 s less downtime, with the other clock 60 s ahead. */
  @ParameterizedTest
  @ValueSource(longs = {60_000, 120_000})
  void clockThatIsBehindByLessThanTheDowntimeAdmitsNoZombie(long downtimeMs) {
    setClockError(-60_000);
    shard.stepWallClocks(downtimeMs);

    assertThat(deleteAndOpenZombie()).isEqualTo(ErrorCode.FENCED);
    shard.execute(attempt.open(shard.nowMs, 0));
  }

  @Test
  void slowClockAdmitsNoZombieAfterABriefErrorOfTheMajority() {
    shard.stepWallClocks(10_000);
    setClockError(-60_000);
    shard.getLeader().voterClockOffsetsMs = new long[] {0, 0, TestReplica.UNKNOWN_CLOCK};
    shard.runFor(4_000);
    setClockError(-60_000);
    shard.runFor(10_000);

    assertThat(deleteAndOpenZombie()).isEqualTo(ErrorCode.FENCED);
    shard.execute(attempt.open(shard.nowMs, 0));
  }

  @Test
  void fastClockFencesADeletedNameAfterALoggedCorrection() {
    shard.stepWallClocks(-120_000);
    shard.runFor(ShardContext.TICK_MS);
    setClockError(HOUR_MS / 2);
    ErrorCode code = reopenDeletedName();

    assertThat(code).isEqualTo(ErrorCode.FENCED);
  }

  /**
   * The readings equal those after 28 minutes of downtime, with the other clock 30 minutes behind.
   */
  @Test
  void fastClockFencesADeletedNameAfterAnUnloggedCorrection() {
    setClockError(HOUR_MS / 2);
    shard.stepWallClocks(-120_000);
    ErrorCode code = reopenDeletedName();

    assertThat(code).isEqualTo(ErrorCode.FENCED);
  }

  /** The error exceeds the default tombstone grace period of 24 hours. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fastClockFencesNoNameThatNeverExisted(boolean isCorrectDuringGracePeriod) {
    setClockError(72 * HOUR_MS);
    shard.execute(attempt.open(shard.nowMs, 0));
    shard.execute(new Command.Delete("chat", 0));

    if (isCorrectDuringGracePeriod) {
      setClockError(0);
    }
    for (int hourCount = 0; hourCount < 26; hourCount++) {
      shard.runFor(HOUR_MS);
    }
    setClockError(72 * HOUR_MS);

    assertThat(shard.getErrorCode(new TestAttempt("unused", 1, 1).open(shard.nowMs, 0))).isNull();
  }

  @Test
  void oneFastAndOneUnknownClockOfFiveDoNotMoveTheWallClock() {
    shard.getLeader().voterClockOffsetsMs =
        new long[] {HOUR_MS, 0, 0, 0, TestReplica.UNKNOWN_CLOCK};
    shard.runFor(ShardContext.TICK_MS);

    assertThat(reopenDeletedName()).isNull();
  }

  @Test
  void slowClockDoesNotLowerTheWallClockInSmallSteps() {
    for (long errorMs = -1_000; errorMs >= -60_000; errorMs -= 1_000) {
      setClockError(errorMs);
    }
    shard.stepWallClocks(10_000);

    assertThat(deleteAndOpenZombie()).isEqualTo(ErrorCode.FENCED);
  }

  private ErrorCode reopenDeletedName() {
    shard.execute(attempt.open(shard.nowMs, 0));
    shard.execute(new Command.Delete("chat", 0));
    shard.runFor(125_000);
    return shard.getErrorCode(new TestAttempt("chat", 2, 1).open(shard.nowMs, 0));
  }

  private void setClockError(long errorMs) {
    shard.getLeader().majorityClockOffsetMs = Math.min(0, errorMs);
    shard.getLeader().voterClockOffsetsMs =
        new long[] {Math.abs(errorMs), 0, TestReplica.UNKNOWN_CLOCK};
    shard.runFor(ShardContext.TICK_MS);
  }

  private ErrorCode deleteAndOpenZombie() {
    shard.execute(attempt.open(shard.nowMs, 0));
    shard.runFor(1_000);
    Command zombieOpen = new TestAttempt("chat", 2, 1).open(shard.nowMs - 100, 0);
    shard.execute(new Command.Delete("chat", 0));
    shard.runFor(59_000);
    return shard.getErrorCode(zombieOpen);
  }
}
