package io.epochstream.client.cluster;

import static io.epochstream.client.cluster.TestMessages.APPEND;
import static io.epochstream.client.cluster.TestMessages.APPENDED;
import static io.epochstream.client.cluster.TestMessages.COMMIT;
import static io.epochstream.client.cluster.TestMessages.OPEN;
import static io.epochstream.client.cluster.TestMessages.OPENED;
import static io.epochstream.client.cluster.TestMessages.PLAIN_APPEND;
import static io.epochstream.client.cluster.TestMessages.STREAM;
import static io.epochstream.client.cluster.TestMessages.createOpen;
import static io.epochstream.client.cluster.TestMessages.createRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Command.IncarnationCommand;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.WireProtocol;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestPipelineTest {
  private final ScriptedShard shard =
      new ScriptedShard(ChannelOptions.DEFAULT.withSoftConnectionLimit(1));

  @Test
  void collectsOutstandingResponsesBeforeResendingInOrder() {
    shard.sendRequests(OPEN, APPEND);
    ScriptedNode leader = shard.getLeader();

    leader.sendResponse(createRefusal(ErrorCode.UNAVAILABLE));
    shard.sendRequests(COMMIT);
    shard.awaitBackoff();
    assertThat(leader.getUnansweredRequests()).containsExactly(APPEND);

    leader.sendResponses(WireProtocol.PREDECESSOR_DEFERRED);
    assertThat(leader.getUnansweredRequests()).containsExactly(OPEN, APPEND, COMMIT);
    assertThat(shard.results).isEmpty();
  }

  @Test
  void resendsOnlyUnansweredRequestsToNewLeader() {
    shard.sendRequests(OPEN, APPEND, COMMIT);
    shard.getLeader().sendResponses(OPENED);
    shard.electLeader(2);
    assertThat(shard.getLeader().getUnansweredRequests()).containsExactly(APPEND, COMMIT);
  }

  @Test
  void waitsForDeposedLeaderInsteadOfResendingNonIdempotentRequest() {
    shard.sendRequests(PLAIN_APPEND, OPEN);
    shard.electLeader(2);
    shard.runMillis(499);
    assertThat(shard.getLeader().getUnansweredRequests()).isEmpty();

    shard.runMillis(1);
    assertThat(shard.results)
        .map(TestMessages::getErrorCode)
        .containsExactly(ErrorCode.UNAVAILABLE);
    assertThat(shard.getLeader().getUnansweredRequests()).containsExactly(OPEN);
  }

  @Test
  void requestDoesNotOvertakeCommandThatMayBeRebound() {
    IncarnationCommand delete = new Command.Delete(STREAM, IncarnationCommand.ANY);
    shard.sendRequests(delete, OPEN);
    ScriptedNode leader = shard.getLeader();
    leader.sendResponses(new Response.NotCreated(7));
    assertThat(leader.getUnansweredRequests()).containsExactly(delete.withIncarnation(7), OPEN);
  }

  @Test
  void sendsOneOpenAtATimeWhileLeaderRefusesOpens() {
    Command otherOpen = createOpen("other");
    shard.sendRequests(OPEN);
    ScriptedNode leader = shard.getLeader();
    leader.sendResponses(createRefusal(ErrorCode.OVERLOADED));
    shard.sendRequests(APPEND, otherOpen);
    shard.awaitBackoff();
    assertThat(leader.getUnansweredRequests()).containsExactly(OPEN);

    leader.sendResponses(OPENED);
    assertThat(leader.getUnansweredRequests()).containsExactlyInAnyOrder(APPEND, otherOpen);
  }

  /** A leader that accepts the later open refuses the resent one as {@code FENCED}. */
  @Test
  void openDoesNotOvertakeTheRefusedOpenOfAnEarlierTask() {
    AttemptId laterAttempt =
        new AttemptId(STREAM, OPEN.attempt().producer(), new Epoch(1, 2, 1), "writer");
    shard.sendRequests(OPEN, new Command.Open(laterAttempt, 1, List.of(), 0, "text/plain", ""));
    ScriptedNode leader = shard.getLeader();
    leader.sendResponses(createRefusal(ErrorCode.OVERLOADED));
    assertThat(leader.getUnansweredRequests()).isEmpty();
    shard.awaitBackoff();
    assertThat(leader.getUnansweredRequests()).containsExactly(OPEN);
    assertThat(shard.results).isEmpty();
  }

  /** After a split, the leader refuses the requests that it held, and accepts all later ones. */
  @Test
  void queuedCommitDoesNotOvertakeCommitsThatASplitRefused() {
    Command laterCommit =
        new Command.Commit(new AttemptId(STREAM, "other", new Epoch(1, 1, 1), "writer"));
    for (int i = 0; i < WireProtocol.WINDOW_REQUESTS; i++) {
      shard.sendRequests(COMMIT);
    }
    shard.sendRequests(laterCommit);
    ScriptedNode leader = shard.getLeader();
    assertThat(leader.getUnansweredRequests()).hasSize(WireProtocol.WINDOW_REQUESTS);

    leader.sendResponses(new Response.NotLeader(/* maybeApplied= */ false));
    List<Request> overtakingRequests =
        leader.getUnansweredRequests().stream().filter(laterCommit::equals).toList();

    assertThat(overtakingRequests).isEmpty();
  }

  /** The leader refuses every append until the open succeeds, so each resend is wasted. */
  @Test
  void appendsAreNotResentWhileTheirStreamIsOverloaded() {
    shard.sendRequests(OPEN, APPEND);
    ScriptedNode leader = shard.getLeader();
    leader.sendResponses(
        new Response.Refused(
            ErrorCode.OVERLOADED, Response.Refused.STREAM_OVERLOAD_PREFIX + "scripted"));
    shard.awaitBackoff();
    assertThat(leader.getUnansweredRequests()).containsExactly(OPEN);

    leader.sendResponses(
        new Response.Refused(
            ErrorCode.OVERLOADED, Response.Refused.STREAM_OVERLOAD_PREFIX + "scripted"));
    assertThat(leader.getUnansweredRequests()).isEmpty();
    shard.awaitBackoff();
    leader.sendResponses(OPENED);
    assertThat(leader.getUnansweredRequests()).containsExactly(APPEND);
  }

  @Test
  void appendsOfParallelAttemptsAreNotResentWhileTheirStreamIsOverloaded() {
    AttemptId otherAttempt = new AttemptId(STREAM, "other", new Epoch(1, 1, 1), "writer");
    shard.sendRequests(
        OPEN, APPEND, new Command.Open(otherAttempt, 1, List.of(), 0, "text/plain", ""));
    Response overload =
        new Response.Refused(
            ErrorCode.OVERLOADED, Response.Refused.STREAM_OVERLOAD_PREFIX + "scripted");
    ScriptedNode leader = shard.getLeader();
    leader.sendResponses(overload);
    shard.awaitBackoff();
    assertThat(leader.getUnansweredRequests()).hasSize(2).contains(OPEN).doesNotContain(APPEND);

    leader.sendResponses(OPENED, overload);
    shard.awaitBackoff();
    assertThat(leader.getUnansweredRequests()).hasSize(2).startsWith(APPEND);
  }

  @Test
  void refusedOpenIsResentWithoutTheOpensThatWouldFenceIt() {
    Command secondOpen = createTaskOpen(2, List.of());
    Command thirdOpen = createTaskOpen(3, List.of());
    shard.sendRequests(OPEN, APPEND, COMMIT, secondOpen);
    ScriptedNode leader = shard.getLeader();
    Response overload = createRefusal(ErrorCode.OVERLOADED);

    leader.sendResponses(overload);
    shard.awaitBackoff();
    shard.sendRequests(thirdOpen);
    assertThat(leader.getUnansweredRequests()).containsExactly(OPEN);

    leader.sendResponses(OPENED);
    assertThat(leader.getUnansweredRequests())
        .containsExactly(APPEND, COMMIT, secondOpen, thirdOpen);
  }

  /** A retry has a higher memory limit than a new task, and its commit frees memory. */
  @Test
  void refusedOpenDelaysNoOpenOfAnEarlierOrConcurrentTask() {
    Command earlierOpen = createTaskOpen(0, List.of());
    Command concurrentOpen = createTaskOpen(2, List.of(0L, 1L));
    shard.sendRequests(OPEN);
    ScriptedNode leader = shard.getLeader();
    leader.sendResponses(createRefusal(ErrorCode.OVERLOADED));
    shard.sendRequests(APPEND, concurrentOpen, earlierOpen);
    shard.awaitBackoff();

    assertThat(leader.getUnansweredRequests()).containsExactly(OPEN, concurrentOpen, earlierOpen);
  }

  private static Command createTaskOpen(long task, List<Long> concurrentTasks) {
    AttemptId attempt =
        new AttemptId(STREAM, OPEN.attempt().producer(), new Epoch(1, task, 1), "writer");
    return new Command.Open(attempt, 1, concurrentTasks, 0, "text/plain", "");
  }

  @Test
  void commitIsSentWhileOpensOfItsStreamAreRefused() {
    AttemptId laterAttempt =
        new AttemptId(STREAM, OPEN.attempt().producer(), new Epoch(1, 2, 1), "writer");
    Command otherCommit =
        new Command.Commit(new AttemptId(STREAM, "other", new Epoch(1, 1, 1), "writer"));
    shard.sendRequests(
        OPEN, new Command.Open(laterAttempt, 1, List.of(), 0, "text/plain", ""), otherCommit);
    ScriptedNode leader = shard.getLeader();
    leader.sendResponses(createRefusal(ErrorCode.OVERLOADED));
    shard.awaitBackoff();

    assertThat(leader.getUnansweredRequests()).contains(otherCommit);
  }

  /** With one round trip per abort, a large HTTP batch exceeds the gateway's timeout. */
  @Test
  void abortBehindItsCommitDelaysNoLaterTask() {
    AttemptId laterAttempt =
        new AttemptId(STREAM, OPEN.attempt().producer(), new Epoch(1, 2, 1), "writer");
    Command laterOpen = new Command.Open(laterAttempt, 1, List.of(), 0, "text/plain", "");
    shard.sendRequests(OPEN, APPEND, COMMIT, new Command.Abort(OPEN.attempt(), 1), laterOpen);
    List<Request> sentRequests = shard.getLeader().getUnansweredRequests();
    assertThat(sentRequests).startsWith(OPEN, APPEND, COMMIT);

    assertThat(sentRequests).contains(laterOpen);
  }

  @Test
  void commitPassesTheRefusedAppendOfAnotherAttempt() {
    Command otherCommit =
        new Command.Commit(new AttemptId(STREAM, "other", new Epoch(1, 1, 1), "writer"));
    shard.sendRequests(APPEND, otherCommit);
    ScriptedNode leader = shard.getLeader();

    leader.sendResponses(createRefusal(ErrorCode.OVERLOADED));
    shard.awaitBackoff();
    leader.sendResponses(createRefusal(ErrorCode.OVERLOADED));

    assertThat(leader.getUnansweredRequests()).containsExactly(otherCommit);
  }

  @Test
  void commandFollowsTheResentOneAndNotALaterOneThatHasFinished() {
    Command otherCommit =
        new Command.Commit(new AttemptId(STREAM, "other", new Epoch(1, 1, 1), "writer"));
    shard.sendRequests(APPEND, otherCommit);
    ScriptedNode leader = shard.getLeader();
    leader.sendResponses(createRefusal(ErrorCode.OVERLOADED));
    shard.awaitBackoff();
    leader.sendResponses(createRefusal(ErrorCode.UNAVAILABLE), new Response.Committed(0, 0));
    shard.awaitBackoff();
    shard.sendRequests(COMMIT);
    assertThat(leader.getUnansweredRequests()).containsExactly(APPEND, COMMIT);

    leader.sendResponses(createRefusal(ErrorCode.OVERLOADED));

    assertThat(leader.getUnansweredRequests()).isEmpty();
  }

  /** The caller would repeat the first open, which an accepted second one has fenced. */
  @Test
  void opensBehindOneThatFailedAsOverloadedFailToo() {
    ScriptedShard gateway =
        new ScriptedShard(ChannelOptions.DEFAULT.withOverloadTimeout(Duration.ZERO));
    gateway.sendRequests(OPEN, APPEND, createTaskOpen(2, List.of()));

    gateway.getLeader().sendResponses(createRefusal(ErrorCode.OVERLOADED));

    assertThat(gateway.results).hasSize(3).containsOnly(createRefusal(ErrorCode.OVERLOADED));
  }

  @Test
  void deferralsResendEachCommandABoundedNumberOfTimes() {
    int commandCount = 2_000;
    for (int i = 0; i < commandCount; i++) {
      shard.sendRequests(new Command.Trim(STREAM, 7, i));
    }
    int transmissionCount = 0;

    while (shard.results.size() < commandCount) {
      transmissionCount += shard.getLeader().getUnansweredRequests().size();
      shard.getLeader().sendResponses(createRefusal(ErrorCode.STREAM_REPLACED));
    }

    assertThat(transmissionCount).isLessThanOrEqualTo(65 * commandCount);
  }

  @Test
  void resendsToLeaderWhatRelayRefuses() {
    sendOpenThroughRelay().sendResponses(createRefusal(ErrorCode.FENCED));
    assertThat(shard.getLeader().getUnansweredRequests()).containsExactly(OPEN);
    assertThat(shard.results).isEmpty();
  }

  @Test
  void resendsToLeaderWhenRelayTimesOut() {
    sendOpenThroughRelay();
    shard.runMillis(Duration.ofNanos(RelaySelector.TIMEOUT_NANOS).toMillis());
    assertThat(shard.getLeader().getUnansweredRequests()).containsExactly(OPEN);
  }

  @Test
  void leavesRelayForCommandThatCannotBeRelayed() {
    sendOpenThroughRelay();
    shard.sendRequests(PLAIN_APPEND);
    assertThat(shard.getLeader().getUnansweredRequests()).containsExactly(OPEN, PLAIN_APPEND);
    assertThat(shard.getLeader().relayedRequestCount).isZero();
  }

  /** Returns node 1, which becomes the relay by acknowledging appends that arrive at a low rate. */
  private ScriptedNode sendOpenThroughRelay() {
    shard.runMillis(1000);
    shard.sendRequests(APPEND);
    ScriptedNode relay = shard.getLeader();
    relay.sendResponses(APPENDED);
    shard.results.clear();
    shard.electLeader(2);
    shard.sendRequests(OPEN);
    assertThat(relay.relayedRequestCount).isEqualTo(1);
    assertThat(shard.nodes).containsOnlyKeys(1);
    return relay;
  }
}
