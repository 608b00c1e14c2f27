package io.epochstream.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamHash;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.AttemptHandle;
import io.epochstream.shard.state.ReplicaSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Appends that skip the lookup by name, at the leader and at a follower. */
class AttemptHandleTest {
  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);
  private final TestAttempt attempt = new TestAttempt("chat", 1, 1);
  private final AttemptHandle handle = new AttemptHandle();

  @Test
  void appendIsFencedByAnOpenThatIsStillInFlight() {
    callWithHandle(attempt.open());
    shard.submit(new TestAttempt("chat", 1, 2).open());

    assertRefused(attempt.append(0, "zombie"), ErrorCode.FENCED);
    assertThat(shard.log).noneMatch(entry -> new String(entry, UTF_8).contains("zombie"));
  }

  @Test
  void appendAfterTheTimeoutIsFencedBeforeAnyTimerRuns() {
    callWithHandle(attempt.open(shard.nowMs, 20));
    shard.advanceClocks(20);

    assertRefused(attempt.append(0, "late"), ErrorCode.FENCED);
  }

  @Test
  void handleOfAnotherWriterGrantsNothing() {
    callWithHandle(attempt.open());
    AttemptId id = attempt.id();
    var rival = new TestAttempt(new AttemptId(id.stream(), id.producer(), id.epoch(), "rival"));

    assertRefused(rival.append(0, "a"), ErrorCode.WRITER_CONFLICT);
    assertRefused(rival.append(0, "a"), ErrorCode.WRITER_CONFLICT);
  }

  @Test
  void recordsOfAJsonStreamAreStillValidated() {
    callWithHandle(
        new Command.Open(
            attempt.id(), shard.nowMs, List.of(), 0, ContentKind.DEFAULT_CONTENT_TYPE, ""));

    assertRefused(attempt.append(0, "{"), ErrorCode.INVALID_REQUEST);
    assertThat(callWithHandle(attempt.append(0, "{}"))).isEqualTo(new Response.Appended(1));
  }

  @Test
  void recordsOfATextStreamAreStillValidated() {
    callWithHandle(attempt.open());
    RecordBatch invalid = RecordBatch.of(List.of(new byte[] {'d', (byte) 0xE9, 'j'}));

    assertRefused(new Command.Append(attempt.id(), 0, invalid), ErrorCode.INVALID_REQUEST);
    assertThat(callWithHandle(attempt.append(0, "déj"))).isEqualTo(new Response.Appended(1));
  }

  @Test
  void textMustBeWholeCharacters() {
    callWithHandle(attempt.open());
    callWithHandle(attempt.append(0, "a"));

    assertRefused(
        new Command.Append(attempt.id(), 1, RecordBatch.of(List.of(new byte[] {(byte) 0xE9}))),
        ErrorCode.INVALID_REQUEST);
  }

  @Test
  void handleForgetsAnAppendThatAnElectionDiscarded() {
    callWithHandle(attempt.open());
    shard.commitsStalled = true;
    submitWithHandle(attempt.append(0, "lost"));
    shard.runUntilIdle();
    shard.electLeader(0);
    shard.commitsStalled = false;
    shard.runUntilIdle();

    assertRefused(attempt.append(1, "b"), ErrorCode.SEQUENCE_GAP);
  }

  @Test
  void resendThatOverlapsStoredRecordsLogsOnlyTheNewOnes() {
    callWithHandle(attempt.open());
    callWithHandle(attempt.append(0, "first"));

    assertThat(callWithHandle(attempt.append(0, "first", "second")))
        .isEqualTo(new Response.Appended(2));
    assertThat(new String(Iterables.getLast(shard.log), UTF_8))
        .contains("second")
        .doesNotContain("first");
    shard.execute(attempt.prepare(2), attempt.commit());
    shard.electLeader(1);
    assertThat(shard.readStream("chat", 100)).containsExactly("first", "second");
  }

  @Test
  void restartedFollowerFindsAttemptsOfStreamsWithEqualHashes() {
    List<TestAttempt> attempts =
        findCollidingNames().stream().map(name -> new TestAttempt(name, 1, 1)).toList();
    attempts.forEach(opened -> shard.execute(opened.open()));
    shard.writeCheckpoints();
    shard.crashNode(1);

    for (TestAttempt cold : attempts) {
      shard.execute(cold.append(0, cold.id().stream()), cold.prepare(1), cold.commit());
    }

    shard.electLeader(1);
    for (TestAttempt cold : attempts) {
      assertThat(shard.readStream(cold.id().stream(), 100)).containsExactly(cold.id().stream());
    }
  }

  private static List<String> findCollidingNames() {
    Map<Long, String> namesByHash = new HashMap<>();
    for (int i = 0; ; i++) {
      String name = "stream-" + i;
      String earlierName = namesByHash.put(StreamHash.hashName(name), name);
      if (earlierName != null) {
        return List.of(earlierName, name);
      }
    }
  }

  private List<Response> submitWithHandle(Command command) {
    List<Response> responses = new ArrayList<>();
    shard
        .getLeader()
        .replica
        .submit(
            command,
            command.getRoutingHash(),
            handle,
            /* isValidatedJson= */ false,
            RequestContext.IMMEDIATE,
            responses::add);
    return responses;
  }

  private Response callWithHandle(Command command) {
    List<Response> responses = submitWithHandle(command);
    shard.runUntilIdle();
    return Iterables.getOnlyElement(responses);
  }

  private void assertRefused(Command command, ErrorCode expectedCode) {
    assertThat(callWithHandle(command))
        .isInstanceOfSatisfying(
            Response.Refused.class, refusal -> assertThat(refusal.code()).isEqualTo(expectedCode));
  }
}
