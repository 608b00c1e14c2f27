package io.epochstream.shard;

import static io.epochstream.shard.TestShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.OffsetRange;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.storage.Table;
import io.epochstream.testsupport.KnownIssues;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  private long task;

  @AfterEach
  void compareReplicas() {
    shard.writeCheckpoints();
    assertThat(shard.nodes.get(1).dumpRows(Table.STATE))
        .isEqualTo(shard.getLeader().dumpRows(Table.STATE));
  }

  /** The lost history had the workflow's first task. */
  @Test
  void lostStreamIsMarkedForAWriterWithoutAChainStart() throws Exception {
    task = 1;
    shard.declareRestore();

    write(FIRST, OWNER, /* chainStartedAtMs= */ 0, "second task");

    KnownIssues.expectFailure(
        "A stream that a restore has lost can start again unmarked",
        "data-lost",
        () -> assertThat(shard.describeStream(FIRST).endReason()).isEqualTo("data-lost"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workflowContinuesInANewGenerationBehindANotice(boolean readsConversationFirst) {
    write(FIRST, OWNER, START_MS, "before");
    long conversationIncarnation = shard.describeStream(CONVERSATION).incarnation();
    shard.declareRestore();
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

  @ParameterizedTest
  @ValueSource(strings = {NAME, NAME + StreamNames.SEPARATOR + "run-1"})
  void epochThatWasFencedBeforeTheLossGetsNoContinuation(String stream) {
    write(stream, OWNER, START_MS, "committed");
    write(stream, "child", START_MS, "child");
    write(stream, OWNER, START_MS, "committed");
    shard.execute(new TestAttempt(stream, task + 1, 2).open());
    shard.declareRestore();
    assertThat(shard.describeStream(stream).endReason()).isEqualTo("data-lost");
    shard.writeCheckpoints();
    shard.crashNode(shard.leaderIndex);

    assertThat(shard.getErrorCode(new TestAttempt(stream, "child", task - 1, 2).open()))
        .isEqualTo(ErrorCode.FENCED);
    assertThat(shard.getErrorCode(new TestAttempt(stream, task, 2).open()))
        .isEqualTo(ErrorCode.FENCED);
    assertThat(shard.getErrorCode(new TestAttempt(stream, task + 1, 1).open()))
        .isEqualTo(ErrorCode.FENCED);
    assertThat(shard.getErrorCode(new TestAttempt(stream, task + 1, 3).open()))
        .isEqualTo(ErrorCode.SUPERSEDED);
  }

  @Test
  void laterExecutionFollowsTheNoticeEvenIfEveryGenerationHadEnded() {
    write(FIRST, OWNER, START_MS, "before");
    shard.execute(new Command.Close(FIRST, 0, "completed"));
    shard.declareRestore();

    assertThat(write(SECOND, OWNER, shard.nowMs, "after")).isEqualTo(SECOND);

    assertThat(readConversation()).containsExactly("before", "data-lost", "after");
  }

  @Test
  void preparedAttemptCommitsBehindTheNotice() {
    write(FIRST, OWNER, START_MS, "before");
    TestAttempt prepared = new TestAttempt(FIRST, ++task, 1);
    shard.execute(prepared.open(), prepared.append(0, "prepared"), prepared.prepare(1));
    shard.declareRestore();

    shard.execute(prepared.open(), prepared.prepare(1), prepared.commit());

    assertThat(readConversation()).containsExactly("before", "data-lost", "prepared");
  }

  @ParameterizedTest
  @ValueSource(strings = {NAME, NAME + StreamNames.SEPARATOR + "run-1"})
  void streamThatTheBackupLacksEndsWithDataLostIfItsChainIsOlder(String stream) {
    shard.declareRestore();

    String continuation = write(stream, OWNER, START_MS, "after");

    assertThat(continuation).isNotEqualTo(stream);
    assertThat(shard.describeStream(stream).endReason()).isEqualTo("data-lost");
    assertThat(shard.readStream(continuation, PAGE_BYTES)).containsExactly("after");
  }

  @Test
  void seedOfAnOlderChainEndsWithDataLost() {
    shard.declareRestore();

    shard.execute(createSeed(FIRST, "", START_MS));

    assertThat(shard.describeStream(NAME).endReason()).isEqualTo("data-lost");
    write(FIRST, OWNER, START_MS, "after");
    assertThat(readConversation()).containsExactly("data-lost", "after");
  }

  @Test
  void secondLossEndsTheContinuationWhetherOrNotItExists() {
    write(FIRST, OWNER, START_MS, "a");
    write(SECOND, OWNER, START_MS, "a");
    shard.declareRestore();
    String written = write(FIRST, OWNER, START_MS, "b");
    String absent = shard.describeStream(SECOND).next();
    shard.declareRestore();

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
    shard.declareRestore();
    String continuation = write(SECOND, OWNER, START_MS + 1, "owner");

    assertThat(write(FIRST, "child/1/a", START_MS, "kept")).isEqualTo(continuation);
    assertThat(write(FIRST, "child/2/a", START_MS, "discarded"))
        .isEqualTo(StreamNames.getSideGeneration(continuation));
  }

  @Test
  void forkKeepsTheGapOfItsBase() {
    write(FIRST, OWNER, START_MS, "before");
    shard.declareRestore();
    write(FIRST, OWNER, START_MS, "kept");
    write(FIRST, OWNER, START_MS, "discarded");

    fork(FIRST, SECOND, shard.nowMs, 1, 1);
    String continuation = write(SECOND, OWNER, shard.nowMs, "again");

    assertThat(shard.readStream(SECOND, PAGE_BYTES)).containsExactly("before");
    assertThat(shard.describeStream(SECOND).endReason()).isEqualTo("data-lost");
    assertThat(shard.describeStream(SECOND).next()).isEqualTo(continuation);
    assertThat(shard.readStream(NAME, PAGE_BYTES)).containsExactly("kept", "again");
    assertThat(readConversation()).containsExactly("before", "data-lost", "kept", "again");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forkDiscardsRecordsFromBeforeTheLoss(boolean writesContinuation) {
    write(FIRST, OWNER, START_MS, "kept");
    write(FIRST, OWNER, START_MS, "discarded");
    shard.declareRestore();
    if (writesContinuation) {
      write(FIRST, OWNER, START_MS, "discarded too");
    }

    fork(FIRST, SECOND, shard.nowMs, 1);
    write(SECOND, OWNER, shard.nowMs, "again");

    assertThat(readConversation()).containsExactly("kept", "data-lost", "again");
  }

  @Test
  void forkFromBeforeTheLossHasAGapAlthoughTheAliasIsNewer() {
    write(FIRST, OWNER, START_MS, "before");
    shard.declareRestore();
    write(FIRST, "child/1/a", START_MS, "child");

    fork(FIRST, SECOND, START_MS + 1, 1);

    assertThat(shard.describeStream(NAME).name()).isEqualTo(SECOND);
    assertThat(shard.describeStream(SECOND).endReason()).isEqualTo("data-lost");
    assertThat(shard.readStream(SECOND, PAGE_BYTES)).containsExactly("before");
  }

  @Test
  void forkOfAStreamThatHadEndedHasNoGap() {
    write(FIRST, OWNER, START_MS, "before");
    shard.execute(new Command.Close(FIRST, 0, "completed"));
    shard.declareRestore();

    fork(FIRST, SECOND, shard.nowMs, 1);

    assertThat(write(SECOND, OWNER, shard.nowMs, "again")).isEqualTo(SECOND);
    assertThat(shard.readStream(NAME, PAGE_BYTES)).containsExactly("before", "again");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void preparedAttemptBlocksItsSuccessorInTheContinuation(boolean isPlain, boolean isChild) {
    String stream = isPlain ? NAME : FIRST;
    TestAttempt first = stageRecord(new TestAttempt(stream, 1, 1), START_MS, "first");
    shard.execute(first.prepare(1));
    shard.declareRestore();
    write(stream, "unordered", START_MS, "other");
    shard.declareRestore();
    TestAttempt second =
        stageRecord(new TestAttempt(stream, isChild ? "child" : OWNER, 2, 1), START_MS, "second");
    Command prepare = new Command.Prepare(second.id(), 1, false, /* ordered= */ isChild);

    assertThat(((Response.Opened) shard.call(createOpen(second, START_MS))).prepared())
        .extracting(AttemptInfo::id)
        .containsExactly(first.id());
    assertThat(shard.getErrorCode(prepare)).isEqualTo(ErrorCode.IN_DOUBT);
    assertThat(((Response.Refused) shard.call(prepare)).prepared())
        .extracting(AttemptInfo::id)
        .containsExactly(first.id());
    shard.execute(first.commit(), prepare, second.commit());
  }

  @Test
  void firstOpenInTheContinuationListsThePreparedAttempt() {
    TestAttempt child = stageRecord(new TestAttempt(FIRST, "child", 1, 1), START_MS, "child");
    shard.execute(child.prepare(1));
    shard.declareRestore();
    String continuation = shard.describeStream(FIRST).next();

    for (int parentTask = 1; parentTask <= 2; parentTask++) {
      Response reply =
          shard.call(createOpen(new TestAttempt(continuation, parentTask, 1), START_MS));

      assertThat(((Response.Opened) reply).prepared())
          .extracting(AttemptInfo::id)
          .containsExactly(child.id());
    }
  }

  @Test
  void preparedAttemptBlocksNeitherItsRetryNorALowerTask() {
    shard.execute(
        new Command.Open(
            new TestAttempt(FIRST, 2, 1).id(),
            START_MS,
            List.of(1L),
            0,
            TestAttempt.CONTENT_TYPE,
            ""),
        new TestAttempt(FIRST, 2, 1).prepare(0));
    shard.declareRestore();

    shard.execute(stageRecord(new TestAttempt(FIRST, 1, 1), START_MS, "lower").prepare(1));
    TestAttempt lower = new TestAttempt(shard.describeStream(FIRST).next(), 1, 1);
    shard.execute(lower.commit());
    shard.execute(stageRecord(new TestAttempt(FIRST, 2, 2), START_MS, "retry").prepare(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nameThatWasCreatedInAdvanceYieldsToAGeneration(boolean isReadFirst) {
    Expiry expiry = new Expiry(60_000, Expiry.UNSET);
    shard.execute(
        new Command.Create(NAME, TestAttempt.CONTENT_TYPE, expiry, RecordBatch.EMPTY, false));
    long incarnation = shard.describeStream(NAME).incarnation();
    shard.declareRestore();
    if (isReadFirst) {
      assertThat(shard.describeStream(NAME).endReason()).isEqualTo("data-lost");
    }

    write(FIRST, OWNER, shard.nowMs, "after");

    assertThat(shard.readStream(NAME, PAGE_BYTES)).containsExactly("after");
    assertThat(shard.describeStream(NAME).expiry()).isEqualTo(expiry);
    assertThat(shard.getErrorCode(new Query.Read(NAME, incarnation, 1, 1)))
        .isEqualTo(ErrorCode.STREAM_REPLACED);
  }

  @Test
  void nameThatWasCreatedInAdvanceShowsTheGapOfItsOwnWriters() {
    shard.execute(
        new Command.Create(NAME, TestAttempt.CONTENT_TYPE, Expiry.NEVER, RecordBatch.EMPTY, false));
    shard.declareRestore();

    write(NAME, OWNER, 0, "after");

    assertThat(shard.describeStream(NAME).endReason()).isEqualTo("data-lost");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closeEndsTheContinuation(boolean writesContinuation) {
    write(FIRST, OWNER, START_MS, "before");
    shard.declareRestore();
    String alias = writesContinuation ? write(FIRST, OWNER, START_MS, "after") : FIRST;

    shard.execute(new Command.Close(FIRST, 0, "completed"));

    assertThat(shard.describeStream(FIRST).endReason()).isEqualTo("data-lost");
    assertThat(shard.describeStream(shard.describeStream(FIRST).next()).endReason())
        .isEqualTo("completed");
    assertThat(shard.describeStream(NAME).name()).isEqualTo(alias);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void closingPlainAppendEndsTheContinuation(boolean isPlain, boolean namesGeneration) {
    String stream = isPlain ? NAME : FIRST;
    write(stream, OWNER, START_MS, "before");
    shard.declareRestore();

    shard.execute(createEmptyAppend(stream, /* close= */ false));
    String continuation = shard.describeStream(stream).next();
    assertThat(shard.getErrorCode(new Query.Describe(continuation)))
        .isEqualTo(ErrorCode.STREAM_NOT_FOUND);
    shard.execute(createEmptyAppend(namesGeneration ? stream : NAME, /* close= */ true));

    assertThat(shard.describeStream(continuation).endReason()).isEqualTo("closed");
    assertThat(shard.getErrorCode(createOpen(new TestAttempt(continuation, 9, 1), START_MS)))
        .isEqualTo(ErrorCode.STREAM_CLOSED);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2", "true, 1", "true, 2"})
  void closingCommitEndsTheContinuation(boolean writesContinuation, int lossCount) {
    TestAttempt attempt = prepareClosingAttempt();
    for (int i = 0; i < lossCount; i++) {
      shard.declareRestore();
      if (writesContinuation) {
        write(FIRST, "child", START_MS, "child");
      }
    }

    assertThat(shard.call(attempt.commit())).isEqualTo(new Response.Committed(0, 1));

    String last = FIRST;
    for (int i = 0; i < lossCount; i++) {
      assertThat(shard.describeStream(last).endReason()).isEqualTo("data-lost");
      last = shard.describeStream(last).next();
    }
    assertThat(shard.describeStream(last).endReason()).isEqualTo("completed");
    assertThat(shard.readStream(FIRST, PAGE_BYTES)).containsExactly("last");
    assertThat(shard.call(attempt.commit())).isEqualTo(new Response.Committed(0, 1));
  }

  @Test
  void closingAttemptThatDoesNotCommitLeavesTheContinuationOpen() {
    AttemptId id = prepareClosingAttempt().id();
    shard.declareRestore();

    AttemptId otherWriter = new AttemptId(id.stream(), id.producer(), id.epoch(), "other");
    assertThat(shard.call(new Command.Commit(otherWriter))).isInstanceOf(Response.Refused.class);
    shard.execute(new TestAttempt(id).abort());

    assertThat(shard.readStream(write(FIRST, OWNER, START_MS, "after"), PAGE_BYTES))
        .containsExactly("after");
  }

  @Test
  void positionInAConversationThatTheBackupLacksIsReplaced() {
    shard.declareRestore();

    assertThat(shard.getErrorCode(new Query.Read(CONVERSATION, 1, 1, PAGE_BYTES)))
        .isEqualTo(ErrorCode.STREAM_REPLACED);
    assertThat(shard.getErrorCode(new Query.Read(CONVERSATION, 0, 0, PAGE_BYTES)))
        .isEqualTo(ErrorCode.STREAM_NOT_FOUND);
  }

  @Test
  void absentContinuationOfAnEarlierLossEndsWithoutTheChainsStartTime() {
    write(FIRST, OWNER, 0, "before");
    shard.declareRestore();
    String absent = shard.describeStream(FIRST).next();
    shard.declareRestore();

    assertThat(write(FIRST, OWNER, 0, "after")).isNotEqualTo(absent);
    assertThat(shard.describeStream(absent).endReason()).isEqualTo("data-lost");
  }

  private TestAttempt prepareClosingAttempt() {
    TestAttempt attempt = stageRecord(new TestAttempt(FIRST, ++task, 1), START_MS, "last");
    shard.execute(new Command.Prepare(attempt.id(), 1, /* close= */ true));
    return attempt;
  }

  private static Command createEmptyAppend(String stream, boolean close) {
    return new Command.PlainAppend(
        stream, 0, TestAttempt.CONTENT_TYPE, RecordBatch.EMPTY, close, null, null);
  }

  /** Supersedes {@code base} and its continuations, and copies the first commits of each. */
  private void fork(String base, String stream, long startedAtMs, long... commitCounts) {
    List<SeedRange> ranges = new ArrayList<>();
    for (String source = base; !source.equals(stream); ) {
      var superseded = (Response.Superseded) shard.call(new Command.Supersede(source, stream));
      if (ranges.size() < commitCounts.length) {
        long incarnation = superseded.stream().incarnation();
        ranges.add(new SeedRange(source, incarnation, 0, commitCounts[ranges.size()]));
      }
      source = superseded.next();
    }
    shard.execute(
        new Command.Seed(
            stream, base, ranges, List.of(), TestAttempt.CONTENT_TYPE, "", startedAtMs));
  }

  /** Opens {@code attempt} where the shard sends it, and stages {@code record}. */
  private TestAttempt stageRecord(TestAttempt attempt, long chainStartedAtMs, String record) {
    TestAttempt current = attempt;
    while (shard.call(createOpen(current, chainStartedAtMs)) instanceof Response.Refused refusal) {
      assertThat(refusal.code()).isEqualTo(ErrorCode.SUPERSEDED);
      current = new TestAttempt(refusal.next());
    }
    shard.execute(current.append(0, record));
    return current;
  }

  /** Commits {@code record} as a writer does, and returns the stream that got it. */
  @CanIgnoreReturnValue
  private String write(String stream, String producer, long chainStartedAtMs, String record) {
    TestAttempt attempt =
        stageRecord(new TestAttempt(stream, producer, ++task, 1), chainStartedAtMs, record);
    shard.execute(attempt.prepare(1), attempt.commit());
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
    Map<Long, String> texts = new TreeMap<>();
    for (ConversationEntry entry : page.entries()) {
      if (entry instanceof ConversationEntry.Fork fork) {
        for (OffsetRange range : fork.discarded()) {
          LongStream.range(range.fromOffset(), range.toOffset()).forEach(texts::remove);
        }
      } else if (entry instanceof ConversationEntry.Records records) {
        texts.put(entry.offset(), TestAttempt.toStrings(records.records()).get(0));
      } else {
        assertThat(entry).isInstanceOf(ConversationEntry.DataLost.class);
        texts.put(entry.offset(), "data-lost");
      }
    }
    return List.copyOf(texts.values());
  }
}
