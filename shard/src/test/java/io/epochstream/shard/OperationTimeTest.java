package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.shard.state.ReplicaSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operation gets the shard time of its execution, however old its log entry is. */
class OperationTimeTest {
  private static final int TTL_MS = 6_000;
  private static final int STALL_MS = 5_000;
  private static final Command CREATE =
      new Command.Create(
          "chat", "text/plain", new Expiry(TTL_MS, Expiry.UNSET), RecordBatch.EMPTY, false);

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void renewalDuringStalledCommitsLastsForTheTtl(int nextLeaderIndex) {
    shard.execute(CREATE);
    executeAfterStall(new Command.RenewTtl("chat"));
    shard.execute(new TestAttempt("later", 1, 1).open());
    shard.electLeader(nextLeaderIndex);

    assertExpiryAfterTtl();
  }

  @Test
  void deleteDuringStalledCommitsFencesEarlierStart() {
    shard.execute(new TestAttempt("chat", 1, 1).writeAll("a"));
    executeAfterStall(new Command.Delete("chat", 0));
    Command zombieOpen = new TestAttempt("chat", 2, 1).open(shard.nowMs - 100, 0);

    assertThat(shard.getErrorCode(zombieOpen)).isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void processPauseWithOpenEntryDoesNotShortenTtl() {
    shard.execute(CREATE, new TestAttempt("other", 1, 1).open());
    shard.submit(new TestAttempt("other", 1, 1).append(0, "a"));
    shard.advanceClocks(STALL_MS);
    shard.execute(new Command.RenewTtl("chat"));

    assertExpiryAfterTtl();
  }

  /** Submits {@code command} after {@link #STALL_MS} of other writes, of which none commits. */
  private void executeAfterStall(Command command) {
    shard.commitsStalled = true;
    for (int elapsedMs = 0; elapsedMs < STALL_MS; elapsedMs += 100) {
      shard.submit(new Command.Abort(new TestAttempt("other", 1, 1 + elapsedMs).id(), shard.nowMs));
      shard.runFor(100);
    }
    shard.submit(command);
    shard.runUntilIdle();
    shard.commitsStalled = false;
    shard.runUntilIdle();
  }

  private void assertExpiryAfterTtl() {
    shard.runFor(TTL_MS - 1);
    assertThat(shard.getErrorCode(new Query.Describe("chat"))).isNull();
    shard.runFor(1);
    assertThat(shard.getErrorCode(new Query.Describe("chat")))
        .isEqualTo(ErrorCode.STREAM_NOT_FOUND);
  }
}
