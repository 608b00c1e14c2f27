package io.epochstream.shard;

import static io.epochstream.shard.TestShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.StreamNames;
import io.epochstream.storage.Table;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests how the workflows that ran during a data loss continue, and what their readers see. */
class GenerationLossTest {
  private static final String NAME = "chat";
  private static final String FIRST = StreamNames.pinGeneration(NAME, "run-1");
  private static final String SECOND = StreamNames.pinGeneration(NAME, "run-2");
  private static final String CONVERSATION = StreamNames.getConversation(NAME);
  private static final String OWNER = AttemptId.DEFAULT_PRODUCER;
  private static final int PAGE_BYTES = 1 << 20;

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);
  private long restoreId;
  private long task;

  @AfterEach
  void compareReplicas() {
    shard.writeCheckpoints();
    assertThat(shard.nodes.get(1).dumpRows(Table.STATE))
        .isEqualTo(shard.getLeader().dumpRows(Table.STATE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workflowContinuesInANewGenerationBehindANotice(boolean readsConversationFirst) {
    write(FIRST, OWNER, START_MS, "before");
    long conversationIncarnation = shard.describeStream(CONVERSATION).incarnation();
    declareRestore();
    if (readsConversationFirst) {
      assertThat(readConversation()).containsExactly("before", "data-lost");
    }

    String continuation = write(FIRST, OWNER, START_MS, "after");

    assertThat(write(FIRST, "child", START_MS, "child")).isEqualTo(continuation);
    assertThat(shard.describeStream(FIRST).endReason()).isEqualTo("data-lost");
    assertThat(shard.describeStream(FIRST).getNextToRead()).isNull();
    assertThat(shard.readStream(FIRST, PAGE_BYTES)).containsExactly("before");
    assertThat(shard.readStream(NAME, PAGE_BYTES)).containsExactly("after", "child");
    assertThat(readConversation()).containsExactly("before", "data-lost", "after", "child");
    assertThat(shard.getErrorCode(new Query.Read(CONVERSATION, conversationIncarnation, 1, 1)))
        .isEqualTo(ErrorCode.STREAM_REPLACED);
  }

  @Test
  void epochThatWasFencedBeforeTheLossGetsNoContinuation() {
    write(FIRST, OWNER, START_MS, "committed");
    shard.execute(new TestAttempt(FIRST, task + 1, 2).open());
    declareRestore();

    assertThat(shard.getErrorCode(new TestAttempt(FIRST, task, 2).open()))
        .isEqualTo(ErrorCode.FENCED);
    assertThat(shard.getErrorCode(new TestAttempt(FIRST, task + 1, 1).open()))
        .isEqualTo(ErrorCode.FENCED);
    assertThat(shard.getErrorCode(new TestAttempt(FIRST, task + 1, 3).open()))
        .isEqualTo(ErrorCode.SUPERSEDED);
  }

  @Test
  void laterExecutionFollowsTheNoticeEvenIfEveryGenerationHadEnded() {
    write(FIRST, OWNER, START_MS, "before");
    shard.execute(new Command.Close(FIRST, 0, "completed"));
    declareRestore();

    assertThat(write(SECOND, OWNER, shard.nowMs, "after")).isEqualTo(SECOND);

    assertThat(readConversation()).containsExactly("before", "data-lost", "after");
  }

  @Test
  void preparedAttemptCommitsBehindTheNotice() {
    write(FIRST, OWNER, START_MS, "before");
    TestAttempt prepared = new TestAttempt(FIRST, ++task, 1);
    shard.execute(prepared.open(), prepared.append(0, "prepared"), prepared.prepare(1));
    declareRestore();

    shard.execute(prepared.open(), prepared.prepare(1), prepared.commit());

    assertThat(readConversation()).containsExactly("before", "data-lost", "prepared");
  }

  @ParameterizedTest
  @ValueSource(strings = {NAME, NAME + StreamNames.SEPARATOR + "run-1"})
  void streamThatTheBackupLacksEndsWithDataLostIfItsChainIsOlder(String stream) {
    declareRestore();

    String continuation = write(stream, OWNER, START_MS, "after");

    assertThat(continuation).isNotEqualTo(stream);
    assertThat(shard.describeStream(stream).endReason()).isEqualTo("data-lost");
    assertThat(shard.readStream(continuation, PAGE_BYTES)).containsExactly("after");
  }

  @Test
  void seedOfAnOlderChainEndsWithDataLost() {
    declareRestore();

    shard.execute(createSeed(FIRST, "", START_MS));

    assertThat(shard.describeStream(NAME).endReason()).isEqualTo("data-lost");
    write(FIRST, OWNER, START_MS, "after");
    assertThat(readConversation()).containsExactly("data-lost", "after");
  }

  @Test
  void secondLossEndsTheContinuationWhetherOrNotItExists() {
    write(FIRST, OWNER, START_MS, "a");
    write(SECOND, OWNER, START_MS, "a");
    declareRestore();
    String written = write(FIRST, OWNER, START_MS, "b");
    String absent = shard.describeStream(SECOND).next();
    declareRestore();

    assertThat(write(FIRST, OWNER, START_MS, "c")).isNotEqualTo(written);
    assertThat(write(SECOND, OWNER, START_MS, "c")).isNotEqualTo(absent);
    assertThat(shard.describeStream(written).endReason()).isEqualTo("data-lost");
    assertThat(shard.describeStream(absent).endReason()).isEqualTo("data-lost");
  }

  @Test
  void childrenOfAForkKeepTheirSidesAcrossALoss() {
    write(FIRST, OWNER, START_MS, "a");
    shard.execute(new Command.Supersede(FIRST, SECOND));
    shard.execute(createSeed(SECOND, FIRST, START_MS + 1));
    declareRestore();
    String continuation = write(SECOND, OWNER, START_MS + 1, "owner");

    assertThat(write(FIRST, "child/1/a", START_MS, "kept")).isEqualTo(continuation);
    assertThat(write(FIRST, "child/2/a", START_MS, "discarded"))
        .isEqualTo(StreamNames.getSideGeneration(continuation));
  }

  private void declareRestore() {
    shard.runFor(1_000);
    shard.writeCheckpoints();
    shard.crashNode(shard.leaderIndex);
    restoreId++;
    shard.nodes.forEach(node -> node.context.setRestoreId(restoreId));
    shard.electLeader(shard.leaderIndex);
    shard.runUntilIdle();
    shard.advanceClocks(1);
  }

  /** Commits {@code record} as a writer does, and returns the stream that got it. */
  @CanIgnoreReturnValue
  private String write(String stream, String producer, long chainStartedAtMs, String record) {
    TestAttempt attempt = new TestAttempt(stream, producer, ++task, 1);
    while (shard.call(createOpen(attempt, chainStartedAtMs)) instanceof Response.Refused refusal) {
      assertThat(refusal.code()).isEqualTo(ErrorCode.SUPERSEDED);
      attempt = new TestAttempt(refusal.next());
    }
    shard.execute(attempt.append(0, record), attempt.prepare(1), attempt.commit());
    return attempt.id().stream();
  }

  private Command createOpen(TestAttempt attempt, long chainStartedAtMs) {
    return new Command.Open(
        attempt.id(),
        shard.nowMs,
        List.of(),
        0,
        TestAttempt.CONTENT_TYPE,
        "",
        SeedPolicy.NONE,
        chainStartedAtMs);
  }

  private static Command createSeed(String stream, String predecessor, long startedAtMs) {
    return new Command.Seed(
        stream,
        predecessor,
        List.of(),
        List.of("child/1/"),
        TestAttempt.CONTENT_TYPE,
        "",
        startedAtMs);
  }

  private List<String> readConversation() {
    var page =
        (Response.ConversationPage) shard.call(new Query.Read(CONVERSATION, 0, 0, PAGE_BYTES));
    return page.entries().stream()
        .map(
            entry ->
                entry instanceof ConversationEntry.DataLost
                    ? "data-lost"
                    : TestAttempt.toStrings(((ConversationEntry.Records) entry).records()).get(0))
        .toList();
  }
}
