package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.shard.leader.HeldPrepares;
import io.epochstream.shard.state.ReplicaSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A prepare that overtakes the outcome of the previous task. */
class HeldPrepareTest {
  private static final long HOLD_MS = TimeUnit.NANOSECONDS.toMillis(HeldPrepares.MAX_HOLD_NANOS);

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);
  private final TestAttempt first = new TestAttempt("stream", 1, 1);
  private final TestAttempt second = new TestAttempt("stream", 2, 1);
  private List<Response> responses;

  @BeforeEach
  void submitSecondPrepare() {
    shard.execute(first.open(), first.append(0, "first"), first.prepare(1));
    shard.execute(second.open(), second.append(0, "second"));
    responses =
        shard.submitSequentially(new Command.Prepare(second.id(), 1, false, /* ordered= */ true));
    shard.runUntilIdle();
    assertThat(responses).isEmpty();
  }

  @Test
  void succeedsInTheEntryOfTheCommitAndWakesNoResolver() {
    int entryCount = shard.log.size();
    shard.execute(first.commit());

    assertThat(responses).containsExactly(new Response.Done());
    assertThat(shard.log).hasSize(entryCount + 1);
    assertThat(readResolverRequests().requests()).isEmpty();
    shard.execute(second.commit());
    assertThat(shard.readStream("stream", 1 << 10)).containsExactly("first", "second");
    waitForLongestHold();
    assertThat(responses).hasSize(1);
  }

  @Test
  void isRefusedAndWakesTheResolversIfNoOutcomeArrives() {
    waitForLongestHold();

    assertThat(responses)
        .extracting(response -> ((Response.Refused) response).code())
        .containsExactly(ErrorCode.IN_DOUBT);
    assertThat(readResolverRequests().requests()).hasSize(1);
  }

  @Test
  void isNotHeldIfTheLaterCommandsOfItsCallerWouldPassIt() {
    waitForLongestHold();
    List<Response> pipelined = new ArrayList<>();

    shard
        .getLeader()
        .replica
        .submit(new Command.Prepare(second.id(), 1, false, /* ordered= */ true), pipelined::add);
    shard.getLeader().replica.submit(second.commit(), pipelined::add);
    shard.execute(first.commit());

    assertThat(pipelined)
        .extracting(
            response -> response instanceof Response.Refused refusal ? refusal.code() : null)
        .containsExactly(ErrorCode.IN_DOUBT, ErrorCode.NOT_PREPARED);
  }

  @Test
  void isRefusedAfterItsOwnAbort() {
    shard.execute(second.abort());

    assertThat(responses).singleElement().isInstanceOf(Response.Refused.class);
  }

  @Test
  void isAnsweredOnceByADeposedLeader() {
    shard.electLeader(1);
    waitForLongestHold();

    assertThat(responses).containsExactly(new Response.NotLeader(false));
  }

  private void waitForLongestHold() {
    shard.advanceClocks(HOLD_MS);
    shard.runUntilIdle();
  }

  private Response.ResolverRequests readResolverRequests() {
    return (Response.ResolverRequests) shard.call(new Query.AwaitResolverRequests(0, 0, 0));
  }
}
