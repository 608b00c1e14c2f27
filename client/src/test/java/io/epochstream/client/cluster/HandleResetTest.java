package io.epochstream.client.cluster;

import static io.epochstream.client.cluster.TestMessages.OPENED;
import static io.epochstream.client.cluster.TestMessages.createOpen;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Response;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests when a client frees the attempt handles that its node holds. */
class HandleResetTest {
  private static final int ATTEMPT_COUNT = 100;

  private final ScriptedShard shard = new ScriptedShard(ChannelOptions.DEFAULT);

  @BeforeEach
  void openAttempts() {
    for (int index = 0; index < ATTEMPT_COUNT; index++) {
      shard.sendRequests(createOpen("s" + index));
      shard.getLeader().sendResponses(OPENED);
    }
  }

  @Test
  void activeAttemptIsBoundAgainAfterTheOthersHaveFinished() {
    for (int index = 1; index < ATTEMPT_COUNT; index++) {
      commitAttempt(index);
    }

    shard.runMillis(10_000);
    commitAttempt(0);

    assertThat(shard.getLeader().handleCount).isEqualTo(1);
  }

  /** Another process may decide these attempts. */
  @Test
  void undecidedAttemptsKeepTheirHandlesUntilTheyAreIdle() {
    shard.runMillis(5000);
    openAttempts();
    shard.runMillis(10_000);
    assertThat(shard.getLeader().handleCount).isEqualTo(ATTEMPT_COUNT);

    shard.runMillis(5000);

    assertThat(shard.getLeader().handleCount).isZero();
  }

  private void commitAttempt(int index) {
    Command commit = new Command.Commit(createOpen("s" + index).attempt());
    shard.sendRequests(commit);
    assertThat(shard.getLeader().getUnansweredRequests()).containsExactly(commit);
    shard.getLeader().sendResponses(new Response.Committed(0, 0));
  }
}
