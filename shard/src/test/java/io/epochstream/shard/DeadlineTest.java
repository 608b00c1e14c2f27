package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.core.MachineClockReading;
import io.epochstream.core.ShardSettings;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardCounters;
import io.epochstream.storage.Table;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import io.epochstream.testsupport.KnownIssues;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeadlineTest {
  private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);
  private static final long LATER_ERROR_MS = TimeUnit.HOURS.toMillis(7);

  private TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);
  private final TestAttempt attempt = new TestAttempt("chat", 1, 1);

  @Test
  void shortTimeoutWithdrawsWithoutAnyRequest() {
    RecordingSubscriber subscriber = new RecordingSubscriber(shard, "chat", true);
    shard.runFor(1_000);
    shard.execute(attempt.open(shard.nowMs, 1_000), attempt.append(0, "a"));
    shard.runFor(900);
    assertThat(subscriber.changes).last().isInstanceOf(StreamChange.Staged.class);
    shard.runFor(300);
    assertThat(subscriber.changes).last().isInstanceOf(StreamChange.Withdrawn.class);
  }

  @Test
  void supersededDeadlineForcesNoWriteAndItsSuccessorStillFires() {
    TestAttempt retry = new TestAttempt("chat", 1, 2);
    shard.execute(
        attempt.open(shard.nowMs, 1_000), attempt.abort(), retry.open(shard.nowMs, 3_000));
    shard.runFor(2_800);
    assertThat(shard.getLeader().getCount(ShardCounters.Counter.ROW_WRITES)).isZero();
    assertThat(shard.listAttempts(0, 9)).containsExactly(retry.id());

    shard.runFor(400);
    assertThat(shard.listAttempts(0, 9)).isEmpty();
  }

  @Test
  void coldAttemptsTimeOutAfterARestartButPreparedOnesStay() {
    for (int i = 0; i < 1_500; i++) {
      shard.execute(new TestAttempt("s" + i, 1, 1).open());
    }
    shard.execute(attempt.open(), attempt.prepare(0));
    shard.writeCheckpoints();
    shard.crashNode(0);
    assertThat(shard.listAttempts(0, 400)).hasSize(1_501).doesNotHaveDuplicates();
    assertThat(shard.getLeader().replica.getCachedStreamCount()).isZero();

    shard.runFor(DAY_MS);
    assertThat(shard.listAttempts(0, 400)).containsExactly(attempt.id());
  }

  @Test
  void zombieIsRefusedAfterItsTombstoneIsPurged() {
    shard.execute(attempt.open(), new Command.Delete("chat", 0));
    shard.runFor(2 * DAY_MS);
    assertThat(shard.getLeader().dumpRows(Table.STATE)).as("the shard row").hasSize(1);
    shard.writeCheckpoints();
    shard.crashNode(0);

    assertThat(shard.call(attempt.open())).isInstanceOf(Response.Refused.class);
    shard.execute(attempt.open(shard.nowMs, 0));
  }

  @Test
  void wallClockStepExpiresNothingEvenAcrossAnElection() {
    createStreamWithTtl(DAY_MS);
    shard.nodes.forEach(node -> node.loop.stepWallClock(10 * DAY_MS));
    shard.runFor(1_000);
    shard.electLeader(1);
    shard.execute(attempt.open(shard.nowMs, 0));
    shard.runFor(1_000);

    assertThat(shard.describeStream("expiring").idleMs()).isEqualTo(2_000);
  }

  @Test
  void futureStartTimeAloneDoesNotMoveShardTime() {
    createStreamWithTtl(DAY_MS);
    assertThat(shard.call(attempt.open(shard.nowMs + 10 * DAY_MS, 0)))
        .isInstanceOf(Response.Refused.class);
    assertThat(shard.describeStream("expiring").idleMs()).isZero();
  }

  @Test
  void startTimesFollowAStepOfTheMajority() {
    shard.stepWallClocks(10 * DAY_MS);
    shard.execute(attempt.open(shard.nowMs, 0));
  }

  @Test
  void leaderThatStartsWithAWrongClockExpiresNothing() {
    createStreamWithTtl(DAY_MS);
    shard.nowMs += 10 * DAY_MS;
    shard.crashNode(1);
    shard.nodes.get(1).majorityClockOffsetMs = -10 * DAY_MS;
    shard.electLeader(1);
    shard.runFor(1_000);

    assertThat(shard.describeStream("expiring").idleMs()).isLessThanOrEqualTo(1_000);
  }

  @Test
  void attemptThatStartedBetweenTheCloseAndTheDeleteIsRefused() {
    shard.execute(attempt.open(), new Command.Close("chat", 0, ""));
    shard.runFor(3_000);
    Command retry = new TestAttempt("chat", 1, 2).open(shard.nowMs, 0);
    assertThat(shard.getErrorCode(retry)).isEqualTo(ErrorCode.STREAM_CLOSED);

    shard.execute(new Command.Delete("chat", 0));

    assertThat(shard.getErrorCode(retry)).isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void stepThatAWorkerSharesExpiresNothing() {
    createStreamWithTtl(DAY_MS);
    shard.stepWallClocks(2 * DAY_MS);
    shard.execute(attempt.open(shard.nowMs, 0));
    shard.runFor(7_000);

    assertThat(shard.describeStream("expiring").idleMs()).isEqualTo(7_100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiryWaitsForMeasuredTimeAfterARestartWithWrongClocks(boolean fixed) {
    createStream(
        fixed ? new Expiry(Expiry.UNSET, shard.nowMs + DAY_MS) : new Expiry(DAY_MS, Expiry.UNSET));
    restartWithClockStep(2 * DAY_MS);

    assertExpiresAfter(DAY_MS);
  }

  @Test
  void restartKeepsTheTimeForWhichTheShardWasIdle() {
    createStreamWithTtl(DAY_MS);
    shard.runFor(DAY_MS / 2);
    restartWithClockStep(0);
    long idleMs = shard.describeStream("expiring").idleMs();

    assertThat(idleMs).isBetween(DAY_MS / 2 - 60_000, DAY_MS / 2);
    assertExpiresAfter(DAY_MS - idleMs);
  }

  @Test
  void replicaThatMeasuredMoreTimeThanItsLeaderExpiresNothingEarly() {
    shard.execute(attempt.open());
    shard.runFor(9_000);
    shard.crashNode(0);
    createStreamWithTtl(5_000);
    shard.electLeader(1);

    assertExpiresAfter(5_000);
  }

  @Test
  void fixedExpirySetUnderWrongClocksWaitsForTheRealTime() {
    long expiresAtMs = shard.nowMs + DAY_MS;
    restartWithClockStep(2 * DAY_MS);
    createStream(new Expiry(Expiry.UNSET, expiresAtMs));
    shard.runFor(600_000);
    shard.stepWallClocks(-2 * DAY_MS);

    assertExpiresAfter(expiresAtMs - shard.nowMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fixedExpiryWaitsForTheRealTimeWhileTheClocksStayAhead(boolean restart) {
    shard.runFor(60_000);
    if (restart) {
      restartWithClockStep(2 * DAY_MS);
    } else {
      shard.stepWallClocks(2 * DAY_MS);
    }
    shard.runFor(DAY_MS);
    shard.execute(attempt.open(shard.nowMs, 0));
    shard.writeCheckpoints();
    restartWithClockStep(0);
    createStream(new Expiry(Expiry.UNSET, shard.nowMs - 2 * DAY_MS + DAY_MS));

    assertExpiresAfter(DAY_MS);
  }

  /** The clocks are ahead at the founding, right for a moment, and then 7 hours ahead. */
  @ParameterizedTest
  @CsvSource({"6400, 0", "500, 0", "6400, 3", "3600000, 3"})
  void fixedExpiryWaitsForTheRealTimeAfterAFoundingWithClocksAhead(
      long foundingErrorMs, int elapsedHours) {
    correctClocksBriefly(foundingErrorMs);
    shard.writeCheckpoints();
    restartWithClockStep(0);
    runForHours(elapsedHours);

    createStream(new Expiry(Expiry.UNSET, shard.nowMs - LATER_ERROR_MS + 10_000));

    assertExpiresAfter(10_000);
  }

  @Test
  void fixedExpiryWaitsForTheRealTimeAfterAFoundingWithClocksHoursAhead() throws Exception {
    correctClocksBriefly(TimeUnit.HOURS.toMillis(2));

    createStream(new Expiry(Expiry.UNSET, shard.nowMs - LATER_ERROR_MS + 10_000));

    ErrorCode errorCode = shard.getErrorCode(new Query.Describe("expiring"));
    KnownIssues.expectFailure(
        "A fixed expiry passes early if the clocks were ahead at the founding",
        "expected: null but was: STREAM_NOT_FOUND",
        () -> assertThat(errorCode).isNull());
  }

  @Test
  void fixedExpiryIsEarlyByAtMostTheFoundingError() {
    long foundingErrorMs = TimeUnit.HOURS.toMillis(2);
    correctClocksBriefly(foundingErrorMs);
    createStream(new Expiry(Expiry.UNSET, shard.nowMs - LATER_ERROR_MS + foundingErrorMs + 10_000));

    shard.runFor(10_000 - 100);

    assertThat(shard.getErrorCode(new Query.Describe("expiring"))).isNull();
  }

  /** The first voter is 5.9 s behind the median. It counts only if the other two disagree. */
  @ParameterizedTest
  @CsvSource({"300000, 6900", "0, 1000"})
  void fixedExpiryWaitsForTheEarliestClockUnlessAMajorityAgreedAtTheFounding(
      long thirdVoterOffsetMs, long expectedLifetimeMs) {
    // An empty log and empty stores make the next leader found the shard.
    shard.log.clear();
    shard.nodes.replaceAll(
        node ->
            new TestReplica(
                new MemoryKeyValueStore(),
                new ShuffledLoop(shard.random, shard.nowMs),
                TestShard.FULL_ROUTE,
                ReplicaSettings.DEFAULT));
    shard.getLeader().voterClockOffsetsMs = new long[] {-5_900, 0, thirdVoterOffsetMs};
    shard.electLeader(0);

    createStream(new Expiry(Expiry.UNSET, shard.nowMs + 1_000));

    assertExpiresAfter(expectedLifetimeMs);
  }

  @Test
  void revertedBackwardStepDelaysNoFixedExpiryAfterAStableHour() {
    shard.stepWallClocks(-600_000);
    shard.stepWallClocks(600_000);
    runForHours(2);

    createStream(new Expiry(Expiry.UNSET, shard.nowMs + 5_000));

    assertExpiresAfter(5_000);
  }

  /**
   * The shard has the same inputs as in {@link
   * #fixedExpiryWaitsForTheRealTimeWhileTheClocksStayAhead}.
   */
  @Test
  void fixedExpiryOfANewStreamIgnoresEarlierDowntime() throws Exception {
    restartWithClockStep(2 * DAY_MS);
    shard.runFor(DAY_MS);
    createStream(new Expiry(Expiry.UNSET, shard.nowMs + 5_000));

    shard.runFor(5_000);
    ErrorCode errorCode = shard.getErrorCode(new Query.Describe("expiring"));
    KnownIssues.expectFailure(
        "A fixed expiry is late by some downtime",
        "expected: STREAM_NOT_FOUND but was: null",
        () -> assertThat(errorCode).isEqualTo(ErrorCode.STREAM_NOT_FOUND));
    assertExpiresAfter(2 * DAY_MS);
  }

  /** The clocks also step ahead during one restart, which the machines do not measure. */
  @ParameterizedTest
  @ValueSource(longs = {0, 86_400_000})
  void fixedExpiryCountsTheDowntimeOfProcesses(long clockErrorMs) {
    AtomicLong errorMs = new AtomicLong();
    shard.machineClock =
        () -> new MachineClockReading(shard.leaderIndex, shard.nowMs - errorMs.get());
    restartWithClockStep(0);
    for (int leaderIndex : List.of(1, 0, 1, 0)) {
      shard.writeCheckpoints();
      restartWithClockStep(DAY_MS);
      shard.electLeader(leaderIndex);
      shard.runUntilIdle();
    }
    errorMs.set(clockErrorMs);
    restartWithClockStep(DAY_MS + clockErrorMs);

    createStream(new Expiry(Expiry.UNSET, shard.nowMs - clockErrorMs + 5_000));
    shard.runFor(4_900);

    assertThat(shard.getErrorCode(new Query.Describe("expiring"))).isNull();
    shard.runFor(200);
    assertThat(shard.getErrorCode(new Query.Describe("expiring")))
        .isEqualTo(ErrorCode.STREAM_NOT_FOUND);
  }

  @Test
  void maxClockErrorBoundsTheDelayOfAFixedExpiryAfterDowntime() {
    var settings =
        new ShardSettings(Limits.DEFAULT, DAY_MS, Expiry.UNSET, 2_000, DAY_MS, DAY_MS, 60_000);
    shard = new TestShard(2, ReplicaSettings.DEFAULT.withShardSettings(settings), 1);
    restartWithClockStep(30 * DAY_MS);
    shard.runFor(DAY_MS);
    createStream(new Expiry(Expiry.UNSET, shard.nowMs + 5_000));

    assertExpiresAfter(65_000);
  }

  @Test
  void shortBackwardStepDelaysNoLaterFixedExpiry() {
    shard.stepWallClocks(-2 * DAY_MS);
    shard.runFor(600_000);
    shard.stepWallClocks(2 * DAY_MS);
    createStream(new Expiry(Expiry.UNSET, shard.nowMs + 5_000));

    assertExpiresAfter(5_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nameDeletedUnderWrongClocksIsUsableAfterTheCorrection(boolean recreated) {
    TestAttempt writer = new TestAttempt("expiring", 1, 1);
    createStream(Expiry.NEVER);
    Command zombie = writer.open(shard.nowMs, 0);
    restartWithClockStep(2 * DAY_MS);
    shard.execute(new Command.Delete("expiring", 0));
    if (recreated) {
      createStream(Expiry.NEVER);
    }
    shard.stepWallClocks(-2 * DAY_MS);
    shard.runFor(2_000);

    assertThat(shard.getErrorCode(zombie)).isEqualTo(ErrorCode.FENCED);
    shard.execute(writer.open(shard.nowMs, 0));
  }

  @Test
  void wrongStartTimeFencesOnlyItsOwnNameUntilThatTime() {
    restartWithClockStep(5 * DAY_MS);
    Command zombie = attempt.open(shard.nowMs, 0);
    shard.execute(zombie, new Command.Delete("chat", 0));
    shard.stepWallClocks(-5 * DAY_MS);

    for (int day = 0; day < 8; day++) {
      shard.execute(new TestAttempt("unused" + day, 1, 1).open(shard.nowMs, 0));
      assertThat(shard.getErrorCode(zombie)).isEqualTo(ErrorCode.FENCED);
      shard.runFor(DAY_MS);
    }
    shard.execute(attempt.open(TestShard.START_MS + 5 * DAY_MS + 2_001, 0));
  }

  @Test
  void clocksThatWereWrongForDaysFenceNoNameAnHourAfterTheCorrection() {
    restartWithClockStep(365 * DAY_MS);
    shard.execute(attempt.open(shard.nowMs, 0), new Command.Delete("chat", 0));
    shard.runFor(3 * DAY_MS);
    assertThat(shard.getLeader().dumpRows(Table.STATE)).as("the shard row").hasSize(1);
    shard.stepWallClocks(-365 * DAY_MS);
    shard.runFor(TimeUnit.MINUTES.toMillis(61));

    shard.execute(new TestAttempt("unused", 1, 1).open(shard.nowMs, 0));
  }

  @Test
  void backwardStepAdmitsNoZombieAndRefusesNoNewAttempt() {
    shard.execute(attempt.open());
    shard.runFor(10_000);
    long startedAtMs = shard.nowMs;
    shard.stepWallClocks(-2 * DAY_MS);
    shard.execute(new Command.Delete("chat", 0));

    assertThat(shard.getErrorCode(attempt.open(startedAtMs, 0))).isEqualTo(ErrorCode.FENCED);
    shard.runFor(2_101);
    shard.execute(attempt.open(startedAtMs + 2_101, 0));
  }

  private void correctClocksBriefly(long foundingErrorMs) {
    shard.runFor(1_000);
    shard.stepWallClocks(-foundingErrorMs);
    shard.runFor(1_000);
    shard.stepWallClocks(LATER_ERROR_MS);
  }

  private void runForHours(int hourCount) {
    for (int i = 0; i < hourCount; i++) {
      shard.runFor(TimeUnit.HOURS.toMillis(1));
    }
  }

  private void restartWithClockStep(long stepMs) {
    shard.nowMs += stepMs;
    shard.crashNode(1);
    shard.crashNode(0);
    shard.runUntilIdle();
  }

  private void assertExpiresAfter(long durationMs) {
    shard.runFor(durationMs - 100);
    assertThat(shard.getErrorCode(new Query.Describe("expiring"))).isNull();
    shard.runFor(100);
    assertThat(shard.getErrorCode(new Query.Describe("expiring")))
        .isEqualTo(ErrorCode.STREAM_NOT_FOUND);
  }

  private void createStreamWithTtl(long ttlMs) {
    createStream(new Expiry(ttlMs, Expiry.UNSET));
  }

  private void createStream(Expiry expiry) {
    shard.execute(
        new Command.Create("expiring", TestAttempt.CONTENT_TYPE, expiry, RecordBatch.EMPTY, false));
  }
}
