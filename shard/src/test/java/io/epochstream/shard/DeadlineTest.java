package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.storage.Table;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DeadlineTest {
  private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);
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
  void shardTimeFollowsAStepThatTheEngineConfirms() {
    shard.getLeader().loop.stepWallClock(10 * DAY_MS);
    shard.execute(attempt.open(shard.nowMs + 10 * DAY_MS, 0));
  }

  @Test
  void leaderThatStartsWithAWrongClockExpiresNothing() {
    createStreamWithTtl(DAY_MS);
    shard.nowMs += 10 * DAY_MS;
    shard.crashNode(1);
    shard.nodes.get(1).majorityWallClockMs = TestShard.START_MS;
    shard.electLeader(1);
    shard.runFor(1_000);

    assertThat(shard.describeStream("expiring").idleMs()).isLessThanOrEqualTo(1_000);
  }

  @Test
  void shardTimeIncludesDowntime() {
    createStreamWithTtl(DAY_MS);
    shard.nowMs += 2 * DAY_MS;
    shard.crashNode(1);
    shard.crashNode(0);

    assertThat(shard.getErrorCode(new Query.Describe("expiring")))
        .isEqualTo(ErrorCode.STREAM_NOT_FOUND);
  }

  private void createStreamWithTtl(long ttlMs) {
    Expiry expiry = new Expiry(ttlMs, Expiry.UNSET);
    shard.execute(
        new Command.Create("expiring", TestAttempt.CONTENT_TYPE, expiry, RecordBatch.EMPTY, false));
  }
}
