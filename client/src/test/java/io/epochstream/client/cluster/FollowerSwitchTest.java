package io.epochstream.client.cluster;

import static io.epochstream.client.cluster.TestMessages.PLAIN_APPEND;
import static io.epochstream.client.cluster.TestMessages.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

/** A request whose resend would lose its result, at a leader that is late but not deposed. */
class FollowerSwitchTest {
  private static final Response RESULT = new Response.Done();
  private static final Command CREATE =
      new Command.Create(STREAM, 7, "text/plain", Expiry.NEVER, RecordBatch.EMPTY, false);

  private final ScriptedShard shard = new ScriptedShard(ChannelOptions.DEFAULT);

  @Test
  void plainAppendWaitsForLateLeader() {
    ScriptedNode leader = sendToLateLeader(PLAIN_APPEND);
    leader.sendResponses(RESULT);

    assertThat(shard.results).containsExactly(RESULT);
  }

  @Test
  void plainAppendWaitsBehindPushes() {
    ScriptedNode leader = sendToLateLeader(PLAIN_APPEND);
    for (int i = 0; i < 40; i++) {
      leader.client.onFrame(Unpooled.EMPTY_BUFFER);
      runWithResponsiveFollowers(500);
    }
    leader.sendResponses(RESULT);

    assertThat(shard.results).containsExactly(RESULT);
  }

  @Test
  void createIsResentAfterThreeSecondsOfSilence() {
    sendToLateLeader(CREATE);
    runWithResponsiveFollowers(700);

    assertThat(shard.nodes.get(2).getUnansweredRequests()).containsExactly(CREATE);
  }

  @Test
  void createWaitsForLateLeader() {
    ScriptedNode leader = sendToLateLeader(CREATE);
    leader.sendResponses(RESULT);

    assertThat(shard.results).containsExactly(RESULT);
    assertThat(shard.nodes.values()).allMatch(node -> node.relayedRequestCount == 0);
  }

  @Test
  void plainAppendWaitsForFollowerAfterLeaderAnswersAgain() {
    ScriptedNode leader = sendToLateLeader(TestMessages.OPEN);
    ScriptedNode follower = shard.nodes.get(2);
    follower.sendResponses(TestMessages.OPENED);
    shard.sendRequests(PLAIN_APPEND);
    leader.client.onFrameProgress();
    runWithResponsiveFollowers(1000);
    follower.sendResponses(RESULT);

    assertThat(shard.results).containsExactly(TestMessages.OPENED, RESULT);
  }

  @Test
  void plainAppendFailsOnceLateLeaderIsDeposed() {
    sendToLateLeader(PLAIN_APPEND);
    shard.electLeader(2);
    runWithResponsiveFollowers(600);

    assertThat(shard.results)
        .map(TestMessages::getErrorCode)
        .containsExactly(ErrorCode.UNAVAILABLE);
  }

  /** Its copy may still be in transit, and is valid for 3 s. */
  @Test
  void plainAppendOnAClosedConnectionFailsOnceItsCopyIsInvalid() {
    sendToLateLeader(PLAIN_APPEND).close();

    runWithResponsiveFollowers(400);
    assertThat(shard.results).isEmpty();
    runWithResponsiveFollowers(200);

    assertThat(shard.results)
        .map(TestMessages::getErrorCode)
        .containsExactly(ErrorCode.UNAVAILABLE);
  }

  private ScriptedNode sendToLateLeader(Command command) {
    shard.sendRequests(command);
    ScriptedNode leader = shard.getLeader();
    runWithResponsiveFollowers(2500);
    return leader;
  }

  private void runWithResponsiveFollowers(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      shard.runMillis(100);
      shard.nodes.get(2).client.onFrameProgress();
      shard.nodes.get(3).client.onFrameProgress();
    }
  }
}
