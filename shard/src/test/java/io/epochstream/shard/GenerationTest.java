package io.epochstream.shard;

import static io.epochstream.shard.TestShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.epochstream.core.ShardSettings;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.OffsetRange;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Redirection;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RetentionAction;
import io.epochstream.protocol.RetentionPolicy;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.testsupport.KnownIssues;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Aliases, forks and conversations, through a shard's requests. */
class GenerationTest {
  private static final String NAME = "chat";
  private static final String FIRST = StreamNames.pinGeneration(NAME, "run-1");
  private static final String SECOND = StreamNames.pinGeneration(NAME, "run-2");
  private static final String THIRD = StreamNames.pinGeneration(NAME, "run-3");
  private static final String CONVERSATION = StreamNames.getConversation(NAME);

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);

  @Test
  void plainNameMeansTheGenerationThatStartedLast() {
    write(SECOND, "workflow", 1, START_MS + 1, "second");
    write(FIRST, "workflow", 1, START_MS, "first");
    restartLeader();

    assertThat(shard.describeStream(NAME).name()).isEqualTo(SECOND);
    assertThat(shard.readStream(NAME, 1024)).containsExactly("second");
    var page =
        (Response.Records)
            shard.call(new Query.Read(NAME, shard.describeStream(FIRST).incarnation(), 0, 1024));
    assertThat(page.stream().name()).isEqualTo(FIRST);
    assertThat(shard.listStreams(CONVERSATION, 1)).containsExactly(FIRST, SECOND);
  }

  @Test
  void storedPlainStreamKeepsItsNameUntilItIsDeleted() {
    write(NAME, "workflow", 1, START_MS, "plain");
    write(FIRST, "workflow", 1, START_MS, "pinned");
    assertThat(shard.readStream(NAME, 1024)).containsExactly("plain");

    shard.execute(new Command.Delete(NAME, 0));

    assertThat(shard.readStream(NAME, 1024)).containsExactly("pinned");
  }

  @Test
  void cleanupByPlainNameSparesALaterRunningExecution() {
    write(FIRST, "workflow", 1, START_MS, "first");
    shard.execute(new Command.Close(NAME, 0, "completed"));
    long firstIncarnation = shard.describeStream(NAME).incarnation();
    write(SECOND, "workflow", 1, START_MS + 1, "second");

    for (Command cleanup :
        List.of(
            new Command.Delete(NAME, 0),
            new Command.Close(NAME, 0, ""),
            new Command.Trim(NAME, 0, 1))) {
      assertThat(shard.getErrorCode(cleanup)).isEqualTo(ErrorCode.STREAM_CONFLICT);
    }
    shard.execute(new Command.Delete(NAME, firstIncarnation));

    assertThat(shard.listStreams(CONVERSATION, 10)).containsExactly(SECOND);
    assertThat(shard.readStream(NAME, 1024)).containsExactly("second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"expired", "superseded"})
  void requestedCloseRetiresAGenerationWhateverItsReason(String reason) {
    write(FIRST, "workflow", 1, START_MS, "first");
    shard.execute(new Command.Close(FIRST, 0, reason));
    restartLeader();
    shard.execute(new Command.Delete(FIRST, 0));

    assertThat(shard.getErrorCode(new TestAttempt(FIRST, 2, 1).open(START_MS + 1, 0)))
        .isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void incarnationFromARestoreSelectsItsGeneration() {
    TestAttempt prepared = new TestAttempt(FIRST, 1, 1);
    shard.execute(prepared.open(), prepared.append(0, "first"), prepared.prepare(1));
    shard.declareRestore();
    StreamInfo restored = shard.describeStream(NAME);
    shard.execute(prepared.commit());
    write(restored.next(), "workflow", 2, shard.nowMs, "second");

    var page = (Response.Records) shard.call(new Query.Read(NAME, restored.incarnation(), 0, 1024));
    shard.execute(new Command.Delete(NAME, restored.incarnation()));

    assertThat(page.stream().name()).isEqualTo(FIRST);
    assertThat(shard.listStreams(CONVERSATION, 10)).containsExactly(restored.next());
  }

  @Test
  void conversationSeparatesEqualAttemptsOfTwoGenerations() {
    write(FIRST, "workflow", 1, START_MS, "first");
    write(SECOND, "workflow", 1, START_MS, "second");

    List<CommitInfo> commits =
        ((Response.CommitPage) shard.call(new Query.ListCommits(CONVERSATION, 0, 0))).commits();

    assertThat(commits).extracting(CommitInfo::recordCount).containsExactly(1L, 0L, 1L);
    assertThat(commits.get(0).isSameAttempt(commits.get(2))).isTrue();
    assertThat(commits.get(1).isSameAttempt(commits.get(2))).isFalse();
  }

  @Test
  void seedEndsWithDataLostIfASourceOutsideItsChainIsTrimmed() {
    String[] records =
        IntStream.range(0, 40)
            .mapToObj(index -> index + "x".repeat(100_000))
            .toArray(String[]::new);
    write(FIRST, "workflow", 1, START_MS, records);
    int entryCount = shard.log.size();
    shard.submit(createSeed(SECOND, "", START_MS + 1, getRange(FIRST, 0, 40)));
    shard.runUntil(() -> shard.log.size() > entryCount + 2);
    shard.execute(new Command.Trim(FIRST, 0, 35));

    List<String> copied = shard.readStream(SECOND, 1 << 20);
    assertThat(copied.equals(List.of(records).subList(0, copied.size()))).isTrue();
    assertThat(shard.describeStream(SECOND).endReason()).isEqualTo(StreamInfo.REASON_DATA_LOST);
  }

  @Test
  void repeatedDeleteOfAnEarlierExecutionIsReplaced() {
    write(FIRST, "workflow", 1, START_MS, "first");
    Command delete = new Command.Delete(NAME, shard.describeStream(NAME).incarnation());
    write(SECOND, "workflow", 1, START_MS + 1, "second");
    shard.execute(delete);
    shard.writeCheckpoints();

    assertThat(shard.getErrorCode(delete)).isEqualTo(ErrorCode.STREAM_REPLACED);
  }

  @Test
  void successorCannotBeCreatedBeforeItsSeed() {
    write(FIRST, "workflow", 1, START_MS, "kept");
    Command create =
        new Command.Create(
            SECOND, TestAttempt.CONTENT_TYPE, Expiry.NEVER, RecordBatch.EMPTY, false);
    shard.execute(new Command.Supersede(FIRST, SECOND));

    assertThat(shard.getErrorCode(create)).isEqualTo(ErrorCode.NOT_SEEDED);
    shard.execute(createSeed(SECOND, FIRST, START_MS + 1, getRange(FIRST, 0, 1)));
    shard.execute(create);
    assertThat(shard.readStream(SECOND, 1024)).containsExactly("kept");
  }

  @Test
  void seedOfAWrittenGenerationIsRefused() {
    write(FIRST, "workflow", 1, START_MS, "kept");
    write(SECOND, "workflow", 1, START_MS + 1, "early");

    assertThat(shard.getErrorCode(createSeed(SECOND, FIRST, START_MS + 1, getRange(FIRST, 0, 1))))
        .isEqualTo(ErrorCode.STREAM_CONFLICT);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void zombieOfAChildStaysFencedAfterAForkOfADeletedOrPlainStream(
      boolean isPlain, boolean isEarly) {
    String source = isPlain ? NAME : FIRST;
    shard.execute(new TestAttempt(source, "child/1/a", 1, 2).writeAll("a"));
    if (!isPlain || isEarly) {
      shard.execute(new Command.Close(source, 0, "completed"));
    }
    List<Command> commands =
        new ArrayList<>(
            List.of(new Command.Supersede(source, SECOND), createSeed(SECOND, source, START_MS)));
    if (!isPlain) {
      commands.add(isEarly ? 0 : 2, new Command.Delete(source, 0));
    }
    for (Command command : commands) {
      shard.execute(command);
      restartLeader();
      assertThat(shard.getErrorCode(new TestAttempt(source, "child/1/a", 1, 1).open()))
          .isEqualTo(ErrorCode.FENCED);
    }

    assertThat(shard.getErrorCode(new TestAttempt(source, "child/1/a", 1, 3).open(START_MS + 9, 0)))
        .isEqualTo(ErrorCode.FENCED);
    assertThat(getTarget(new TestAttempt(source, "child/1/a", 2, 1).open()).stream())
        .isEqualTo(SECOND);
  }

  @Test
  void deleteByPlainNameRemovesTheResolversTemporaryGenerations() {
    String unrelated = FIRST + ".2~side";
    write(FIRST, "workflow", 1, START_MS, "kept");
    for (String stream :
        List.of(
            FIRST + ".held~side", FIRST + "~side.held~side", SECOND + ".copy~side", unrelated)) {
      write(stream, "child/1/a", 1, START_MS, "copy");
    }
    shard.execute(new Command.Supersede(FIRST, SECOND));
    shard.execute(createSeed(SECOND, FIRST, START_MS + 1));

    shard.execute(new Command.Delete(NAME, 0));

    assertThat(shard.listStreams(CONVERSATION, 10)).containsExactly(unrelated);
  }

  @Test
  void abortFencesTheSideGenerationOfAnEndedFork() {
    write(FIRST, "workflow", 1, START_MS, "kept");
    TestAttempt discarded = new TestAttempt(FIRST, "child/2/a", 1, 1);
    shard.execute(new Command.Supersede(FIRST, SECOND));
    shard.execute(createSeed(SECOND, FIRST, START_MS + 1));
    shard.execute(new Command.Close(SECOND, 0, "completed"));

    shard.execute(discarded.abort());

    assertThat(shard.getErrorCode(new TestAttempt(getTarget(discarded.open())).open()))
        .isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void earlierExecutionDoesNotReplaceAnEmptyPlainStream() {
    writeMessage("m1", "question");
    write(SECOND, "workflow", 1, START_MS + 1, "second");
    shard.execute(new Command.Delete(SECOND, 0));
    shard.execute(
        new Command.Create(NAME, TestAttempt.CONTENT_TYPE, Expiry.NEVER, RecordBatch.EMPTY, false));

    write(FIRST, "workflow", 1, START_MS, "first");

    assertThat(shard.describeStream(NAME).name()).isEqualTo(NAME);
  }

  @ParameterizedTest
  @MethodSource("listStepCounts")
  void deleteByPlainNameReachesAForkThatBeginsDuringIt(int stepCount) {
    String head = FIRST;
    write(head, "workflow", 1, START_MS, "erased");
    for (int index = 0; index < 4; index++) {
      String fork = StreamNames.pinGeneration(NAME, "fork-" + index);
      shard.execute(new Command.Supersede(head, fork));
      shard.execute(createSeed(fork, head, START_MS, getRange(head, 0, 1)));
      head = fork;
    }
    Command seed = createSeed(SECOND, head, START_MS, getRange(head, 0, 1));

    List<Response> responses = shard.submitSequentially(new Command.Delete(NAME, 0));
    for (int step = 0; step < stepCount; step++) {
      shard.runStep();
    }
    shard.execute(new Command.Supersede(head, SECOND));
    shard.execute(seed);
    shard.runUntilIdle();

    assertThat(responses).containsExactly(new Response.Done());
    for (String stream : shard.listStreams(CONVERSATION, 10)) {
      assertThat(shard.readStream(stream, 1024)).as(stream).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void secondForkShowsTheGapOfAChildsTrimmedRecords(long trimOffset) {
    // The first record is a copy.
    boolean isTrimmed = trimOffset > 1;
    write(FIRST, "child/1/a", 1, START_MS, "step 1");
    shard.execute(new Command.Supersede(FIRST, SECOND));
    shard.execute(createSeed(SECOND, FIRST, START_MS, getRange(FIRST, 0, 1)));
    write(SECOND, "child/1/a", 2, START_MS, "step 2");
    write(SECOND, "child/1/a", 3, START_MS, "step 3");
    shard.execute(new Command.Trim(SECOND, 0, trimOffset));
    shard.execute(new Command.Supersede(SECOND, THIRD));

    shard.execute(
        createSeed(
            THIRD, FIRST, START_MS, getRange(FIRST, 0, 1), getRange(SECOND, isTrimmed ? 2 : 1, 3)));

    StreamInfo fork = shard.describeStream(THIRD);
    assertThat(fork.endReason()).isEqualTo(isTrimmed ? StreamInfo.REASON_DATA_LOST : null);
    assertThat(fork.nextOffset()).isEqualTo(isTrimmed ? 1 : 3);
    assertThat(shard.readStream(isTrimmed ? fork.next() : THIRD, 1024)).endsWith("step 3");
  }

  @Test
  void agePolicyKeepsAYoungCopyBeforeOlderOnes() {
    write(FIRST, "workflow", 1, START_MS, "old");
    write(FIRST, "workflow", 2, START_MS, "old", "old", "old");
    shard.runFor(100_000);
    write(FIRST, "child/1/a", 1, START_MS, "young");
    shard.execute(new Command.Supersede(FIRST, SECOND));
    shard.execute(
        createSeed(
            SECOND,
            FIRST,
            START_MS,
            getRange(FIRST, 0, 1),
            getRange(FIRST, 4, 5),
            getRange(FIRST, 1, 4)));

    Query preview =
        new Query.PreviewRetention(
            ScanCursor.START, RetentionPolicy.parsePolicies(List.of("age=50s:prefix=")));

    assertThat(((Response.RetentionPage) shard.call(preview)).actions())
        .extracting(RetentionAction::stream, RetentionAction::toOffset)
        .containsExactly(tuple(SECOND, 1L));
  }

  @Test
  void zombieOfAChildStaysFencedAfterAForkOfAnEndedGeneration() {
    shard.execute(new TestAttempt(FIRST, "child/1/a", 1, 2).writeAll("a"));
    shard.execute(new Command.Close(FIRST, 0, "completed"));
    restartLeader();
    shard.execute(new Command.Supersede(FIRST, SECOND));
    shard.execute(createSeed(SECOND, FIRST, START_MS, getRange(FIRST, 0, 1)));

    for (int attempt = 1; attempt <= 3; attempt++) {
      assertThat(shard.getErrorCode(new TestAttempt(FIRST, "child/1/a", 1, attempt).open()))
          .isEqualTo(ErrorCode.FENCED);
    }
    assertThat(getTarget(new TestAttempt(FIRST, "child/1/a", 2, 1).open()).stream())
        .isEqualTo(SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortOnASupersededGenerationFencesTheRedirectedOpen(boolean precedesSeed) {
    write(FIRST, "workflow", 1, START_MS, "kept");
    TestAttempt surviving = new TestAttempt(FIRST, "child/1/a", 1, 1);
    TestAttempt discarded = new TestAttempt(FIRST, "child/2/a", 1, 1);
    Command seed = createSeed(SECOND, FIRST, START_MS + 1);
    shard.execute(new Command.Supersede(FIRST, SECOND));
    shard.execute(precedesSeed ? List.of() : List.of(seed));
    shard.execute(surviving.abort(), discarded.abort());
    shard.execute(seed);
    restartLeader();

    assertThat(shard.getErrorCode(new TestAttempt(getTarget(surviving.open())).open()))
        .isEqualTo(ErrorCode.FENCED);
    Command open =
        precedesSeed ? discarded.open() : new TestAttempt(getTarget(discarded.open())).open();
    assertThat(shard.getErrorCode(open)).isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void abortOnASupersededGenerationSparesTheChildrenOfItsFork() {
    write(FIRST, "workflow", 1, START_MS, "kept");
    shard.execute(new Command.Supersede(FIRST, SECOND));
    shard.execute(createSeed(SECOND, FIRST, START_MS + 1));
    TestAttempt running = new TestAttempt(SECOND, "child/2/a", 1, 1);
    shard.execute(running.open());

    shard.execute(new TestAttempt(FIRST, "child/2/a", 1, 2).abort());

    assertThat(shard.call(running.append(0, "answer"))).isEqualTo(new Response.Appended(1));
  }

  @Test
  void forkRefusesAReplayOfACopiedTask() throws Exception {
    write(FIRST, "workflow", 1, START_MS, "kept");
    shard.execute(new Command.Supersede(FIRST, SECOND));
    shard.execute(createSeed(SECOND, FIRST, START_MS + 1, getRange(FIRST, 0, 1)));

    ErrorCode code = shard.getErrorCode(new TestAttempt(SECOND, 1, 1).open());

    KnownIssues.expectFailure(
        "A fork accepts a replay of a task whose commit it has copied",
        "but was: null",
        () -> assertThat(code).isEqualTo(ErrorCode.FENCED));
  }

  @Test
  void readerThatWaitedGetsTheFirstGenerationThatAppeared() {
    var absent =
        (Response.Absent) shard.call(new Query.DescribeAwaited(NAME, Query.DescribeAwaited.ANY));
    write(FIRST, "workflow", 1, START_MS, "first");
    write(SECOND, "workflow", 1, START_MS + 1, "second");
    Query awaited = new Query.DescribeAwaited(NAME, absent.deletedIncarnation());

    assertThat(((Response.Described) shard.call(awaited)).stream().name()).isEqualTo(FIRST);
    shard.execute(new Command.Delete(FIRST, 0));
    assertThat(shard.getErrorCode(awaited)).isEqualTo(ErrorCode.STREAM_NOT_FOUND);
  }

  @Test
  void emptyPlainStreamBecomesTheFirstGenerationAndSetsTheExpiryOfAll() {
    Expiry expiry = new Expiry(3_600_000, Expiry.UNSET);
    Command create =
        new Command.Create(NAME, TestAttempt.CONTENT_TYPE, expiry, RecordBatch.EMPTY, false);
    shard.execute(create);
    long incarnation = shard.describeStream(NAME).incarnation();
    assertThat(
            shard.getErrorCode(
                new Command.Open(
                    new TestAttempt(FIRST, 1, 1).id(),
                    START_MS,
                    List.of(),
                    0,
                    "application/json",
                    "")))
        .isEqualTo(ErrorCode.STREAM_CONFLICT);

    write(FIRST, "workflow", 1, START_MS, "first");
    write(SECOND, "workflow", 1, START_MS + 1, "second");

    assertThat(shard.describeStream(FIRST).incarnation()).isEqualTo(incarnation);
    assertThat(List.of(shard.describeStream(FIRST).expiry(), shard.describeStream(SECOND).expiry()))
        .containsOnly(expiry);
    assertThat(((Response.Written) shard.call(create)).stream().name()).isEqualTo(SECOND);
  }

  @Test
  void forkWaitsForItsSeedAndRoutesTheChildren() {
    write(FIRST, "workflow", 1, START_MS, "kept");
    write(FIRST, "workflow", 2, START_MS, "discarded");
    TestAttempt prepared = new TestAttempt(FIRST, "child/1/a", 1, 1);
    TestAttempt unprepared = new TestAttempt(FIRST, "child/2/a", 1, 1);
    shard.execute(
        prepared.open(), prepared.append(0, "child"), prepared.prepare(1), unprepared.open());
    Command survivor = new TestAttempt(FIRST, "child/1/a", 2, 1).open();
    assertThat(shard.getErrorCode(createOpen(SECOND, SeedPolicy.REQUIRED)))
        .isEqualTo(ErrorCode.NOT_SEEDED);

    shard.execute(new Command.Supersede(FIRST, SECOND), prepared.open(), prepared.commit());
    assertThat(shard.getErrorCode(unprepared.append(0, "late"))).isEqualTo(ErrorCode.SUPERSEDED);
    assertThat(shard.getErrorCode(survivor)).isEqualTo(ErrorCode.NOT_SEEDED);
    assertThat(((Response.Superseded) shard.call(new Command.Supersede(FIRST, THIRD))).next())
        .isEqualTo(SECOND);
    // The engine's clock has gone back.
    Command seed =
        createSeed(SECOND, FIRST, START_MS - 5, getRange(FIRST, 0, 1), getRange(FIRST, 2, 3));
    shard.execute(seed, seed);
    restartLeader();

    assertThat(shard.describeStream(FIRST).getNextToRead()).isEqualTo(SECOND);
    assertThat(shard.readStream(NAME, 1024)).containsExactly("kept", "child");
    assertThat(((Response.CommitPage) shard.call(new Query.ListCommits(SECOND, 0, 0))).commits())
        .extracting(CommitInfo::producer, CommitInfo::committedAtMs)
        .containsExactly(tuple("workflow", START_MS), tuple("child/1/a", START_MS));
    assertThat(getTarget(survivor).stream()).isEqualTo(SECOND);
    assertThat(getTarget(new TestAttempt(FIRST, "child/2/a", 1, 2).open()).stream())
        .isEqualTo(StreamNames.getSideGeneration(SECOND));
    assertThat(shard.getErrorCode(new TestAttempt(FIRST, 9, 1).open())).isEqualTo(ErrorCode.FENCED);
    shard.execute(createOpen(SECOND, SeedPolicy.REQUIRED));
  }

  @Test
  void zombieOfAChildStaysFencedThroughForksAndDeletes() {
    String side = StreamNames.getSideGeneration(SECOND);
    shard.execute(new TestAttempt(FIRST, "child/1/a", 1, 2).writeAll("a"));
    shard.execute(new Command.Supersede(FIRST, SECOND));
    shard.execute(createSeed(SECOND, FIRST, START_MS));
    shard.execute(new TestAttempt(SECOND, "child/1/b", 1, 2).writeAll("b"));
    shard.execute(new TestAttempt(side, "child/1/c", 1, 2).writeAll("c"));
    shard.execute(new Command.Supersede(SECOND, THIRD), new Command.Supersede(side, THIRD));
    shard.execute(createSeed(THIRD, SECOND, START_MS), new Command.Delete(FIRST, 0));

    for (String producer : List.of("child/1/a", "child/1/b", "child/1/c")) {
      restartLeader();
      assertThat(shard.getErrorCode(new TestAttempt(FIRST, producer, 1, 1).open()))
          .isEqualTo(ErrorCode.FENCED);
      assertThat(getTarget(new TestAttempt(FIRST, producer, 2, 1).open()).stream())
          .isEqualTo(THIRD);
    }
  }

  @Test
  void seedKeepsTheTrimPointAndIsEmptyAfterADelete() {
    write(FIRST, "workflow", 1, START_MS, "a", "b", "c");
    SeedRange range = getRange(FIRST, 0, 3);
    shard.execute(new Command.Trim(FIRST, 0, 2), new Command.Supersede(FIRST, SECOND));
    shard.execute(createSeed(SECOND, FIRST, START_MS + 1, range));
    shard.execute(new Command.Delete(FIRST, 0));
    shard.execute(createSeed(THIRD, "", START_MS + 2, range));

    assertThat(shard.describeStream(SECOND).firstOffset()).isEqualTo(2);
    assertThat(shard.readStream(SECOND, 1024)).containsExactly("c");
    assertThat(shard.describeStream(THIRD).nextOffset()).isZero();
  }

  @Test
  void forkOfADeletedSourceReportsTheLossBeforeItsOtherRecords() {
    write(FIRST, "workflow", 1, START_MS, "deleted");
    write(THIRD, "child/1/a", 1, START_MS, "kept");
    Command seed =
        createSeed(SECOND, FIRST, START_MS + 1, getRange(FIRST, 0, 1), getRange(THIRD, 0, 1));
    shard.execute(new Command.Supersede(FIRST, SECOND), new Command.Delete(FIRST, 0));
    shard.execute(seed);

    StreamInfo fork = shard.describeStream(SECOND);
    String continuation = getTarget(createOpen(SECOND, SeedPolicy.REQUIRED)).stream();
    write(continuation, "workflow", 2, START_MS + 1, "new");

    assertThat(fork.endReason()).isEqualTo(StreamInfo.REASON_DATA_LOST);
    assertThat(fork.nextOffset()).isZero();
    assertThat(shard.readStream(NAME, 1024)).containsExactly("kept", "new");
    assertThat(readConversation()).hasAtLeastOneElementOfType(ConversationEntry.DataLost.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forkDiscardsTheRecordsOfADeletedIncarnation(boolean isPurged) {
    writeMessage("m1", "question");
    write(FIRST, "workflow", 1, START_MS, "deleted");
    shard.execute(new Command.Delete(FIRST, 0));
    long delayMs = isPurged ? 2 * ShardSettings.DEFAULT.tombstoneGraceMs() : 1;
    shard.runFor(delayMs);
    write(FIRST, "workflow", 2, START_MS + delayMs, "discarded");
    shard.execute(new Command.Supersede(FIRST, SECOND));
    shard.execute(createSeed(SECOND, FIRST, START_MS + delayMs + 1));

    var page = (Response.ConversationPage) shard.call(new Query.Read(CONVERSATION, 0, 3, 1024));
    var expected = new ConversationEntry.Fork(3, "run-1", "run-2", List.of(new OffsetRange(1, 3)));
    assertThat(page.entries()).containsExactly(expected);
  }

  @Test
  void forkDiscardsTheRecordsOfAPurgedGeneration() {
    write(FIRST, "workflow", 1, START_MS, "deleted");
    writeMessage("m1", "question");
    shard.execute(new Command.Delete(FIRST, 0));
    shard.runFor(2 * ShardSettings.DEFAULT.tombstoneGraceMs());

    shard.execute(new Command.Supersede(FIRST, SECOND), createSeed(SECOND, FIRST, shard.nowMs));

    assertThat(readConversation())
        .endsWith(new ConversationEntry.Fork(2, "run-1", "run-2", List.of(new OffsetRange(0, 1))));
  }

  /** A resolver of 0.4.0 sends no range for trimmed survivors. */
  @Test
  void forkDiscardsNoTrimmedRecordBeforeTheFinalization() {
    TestShard previous = new TestShard(1, ReplicaSettings.DEFAULT, 1, /* featureLevel= */ 2);
    previous.execute(new TestAttempt(FIRST, 1, 1).writeAll("trimmed", "discarded"));
    previous.execute(new Command.Trim(FIRST, 0, 1), new Command.Supersede(FIRST, SECOND));

    previous.execute(createSeed(SECOND, FIRST, START_MS + 1));

    var page = (Response.ConversationPage) previous.call(new Query.Read(CONVERSATION, 0, 2, 1024));
    assertThat(page.entries())
        .containsExactly(
            new ConversationEntry.Fork(2, "run-1", "run-2", List.of(new OffsetRange(1, 2))));
  }

  @Test
  void conversationReadsADeletedGenerationFromItsFork() {
    write(FIRST, "workflow", 1, START_MS, "a", "b");
    write(FIRST, "workflow", 2, START_MS, "discarded");
    writeMessage("m1", "remark");
    write(FIRST, "child/1/a", 1, START_MS, "c");
    shard.execute(new Command.Supersede(FIRST, SECOND));
    shard.execute(
        createSeed(SECOND, FIRST, START_MS + 1, getRange(FIRST, 0, 2), getRange(FIRST, 3, 4)));
    shard.execute(new Command.Close(SECOND, 0, "completed"));
    List<ConversationEntry> expected = new ArrayList<>(readConversation());
    expected.set(1, new ConversationEntry.Omitted(2, "run-1", 1));

    shard.execute(new Command.Delete(FIRST, 0));
    shard.runFor(2 * ShardSettings.DEFAULT.tombstoneGraceMs());
    restartLeader();

    assertThat(readConversation()).isEqualTo(expected);
    assertThat(
            ((Response.CommitPage) shard.call(new Query.ListCommits(CONVERSATION, 0, 1))).commits())
        .filteredOn(commit -> !commit.producer().isEmpty())
        .extracting(CommitInfo::offset, CommitInfo::recordCount)
        .containsExactly(tuple(0L, 2L), tuple(4L, 1L));
  }

  @Test
  void conversationHasAGenerationOfAnotherMediaType() throws Exception {
    write(FIRST, "workflow", 1, START_MS, "answer");
    shard.execute(
        new Command.Create(
            SECOND, "application/json", Expiry.NEVER, RecordBatch.ofStrings("{}"), true));

    ConversationEntry entry = readConversation().get(1);

    KnownIssues.expectFailure(
        "A conversation omits generations of another media type than its first",
        "Omitted[",
        () -> assertThat(entry).isInstanceOf(ConversationEntry.Records.class));
  }

  @Test
  void descriptionByPlainNameDuringASeedNamesTheFork() {
    interruptSeed();

    assertThat(shard.describeStream(NAME).name()).isEqualTo(SECOND);
  }

  @ParameterizedTest
  @ValueSource(strings = {NAME, NAME + StreamNames.SEPARATOR + "run-1"})
  void trimOfASourceDuringItsSeedAlsoTrimsTheCopies(String stream) {
    String[] records = interruptSeed();
    long incarnation = shard.describeStream(FIRST).incarnation();

    List<Response> responses = shard.submitSequentially(new Command.Trim(stream, incarnation, 35));
    shard.runUntilIdle();

    assertThat(responses).singleElement().isInstanceOf(Response.Described.class);
    assertThat(shard.describeStream(FIRST).firstOffset()).isEqualTo(35);
    assertThat(shard.readStream(NAME, 1 << 20).equals(List.of(records).subList(35, 40))).isTrue();
  }

  @Test
  void seedOfALargeStreamContinuesAfterAFailover() {
    String[] records = interruptSeed();

    shard.execute(new Command.Supersede(SECOND, THIRD));

    assertThat(shard.readStream(NAME, 1 << 20)).containsExactly(records);
  }

  @Test
  void queriesOfAPartlySeededGenerationWaitForAllItsRecords() {
    String[] records = interruptSeed();

    List<Response> descriptions = shard.submit(new Query.Describe(SECOND));
    List<Response> pages = shard.submit(new Query.Read(SECOND, 0, 0, 1));
    shard.runUntil(() -> !descriptions.isEmpty() && !pages.isEmpty());

    assertThat(((Response.Described) descriptions.get(0)).stream().nextOffset()).isEqualTo(40);
    assertThat(((Response.Records) pages.get(0)).stream().nextOffset()).isEqualTo(40);
    assertThat(shard.readStream(NAME, 1 << 20)).containsExactly(records);
  }

  /** Leaves {@link #SECOND} with only some of the returned records, under a new leader. */
  private String[] interruptSeed() {
    String[] records =
        IntStream.range(0, 40)
            .mapToObj(index -> index + "x".repeat(100_000))
            .toArray(String[]::new);
    write(FIRST, "workflow", 1, START_MS, records);
    shard.execute(new Command.Supersede(FIRST, SECOND));
    int entryCount = shard.log.size();
    List<Response> responses =
        shard.submit(createSeed(SECOND, FIRST, START_MS + 1, getRange(FIRST, 0, 40)));
    shard.runUntil(() -> shard.log.size() > entryCount + 2);
    shard.electLeader(1);

    assertThat(responses).singleElement().isInstanceOf(Response.NotLeader.class);
    assertThat(((Response.Records) shard.call(new Query.Read(NAME, 0, 0, 1))).stream().name())
        .isEqualTo(FIRST);
    assertThat(shard.getErrorCode(createOpen(SECOND, SeedPolicy.NONE)))
        .isEqualTo(ErrorCode.NOT_SEEDED);
    // A query of SECOND would finish the seed, so its offset comes from the log.
    LogModel model = new LogModel();
    model.catchUp(shard.log);
    assertThat(model.streams.get(SECOND).getNextOffset()).isBetween(1L, 39L);
    return records;
  }

  @Test
  void subscriberSeesNothingOfASeedBeforeItsEnd() {
    RecordingSubscriber waiting = new RecordingSubscriber(shard, SECOND, false);
    shard.runUntilIdle();
    interruptSeed();
    RecordingSubscriber late = new RecordingSubscriber(shard, SECOND, false);
    shard.runUntilIdle();
    StreamChange absent = new StreamChange.Snapshot(null, List.of());
    assertThat(waiting.changes).containsExactly(absent, absent);
    assertThat(late.changes).containsExactly(absent);

    shard.describeStream(SECOND);

    for (RecordingSubscriber subscriber : List.of(waiting, late)) {
      assertThat(subscriber.changes)
          .filteredOn(change -> !change.equals(absent))
          .extracting(change -> ((StreamChange.Snapshot) change).stream().nextOffset())
          .containsExactly(40L);
    }
  }

  @Test
  void cleanupByPlainNameSparesALaterExecutionThatWroteFirst() {
    write(SECOND, "workflow", 1, START_MS + 1, "second");
    write(FIRST, "workflow", 1, START_MS, "first");

    assertThat(shard.getErrorCode(new Command.Delete(NAME, 0)))
        .isEqualTo(ErrorCode.STREAM_CONFLICT);
  }

  static IntStream listStepCounts() {
    return IntStream.range(0, 40);
  }

  /** Like a client, this looks up the incarnation, and repeats the command if that is replaced. */
  @ParameterizedTest
  @MethodSource("listStepCounts")
  void cleanupByPlainNameDuringASeedAlsoReachesTheFork(int stepCount) {
    write(FIRST, "workflow", 1, START_MS, "removed");
    write(
        FIRST,
        "workflow",
        2,
        START_MS,
        Collections.nCopies(30, "x".repeat(100_000)).toArray(String[]::new));
    shard.execute(new Command.Supersede(FIRST, SECOND));
    shard.submit(createSeed(SECOND, FIRST, START_MS + 1, getRange(FIRST, 0, 31)));
    for (int step = 0; step < stepCount; step++) {
      shard.runStep();
    }

    long unknown = Command.IncarnationCommand.UNKNOWN;
    Command.IncarnationCommand cleanup =
        stepCount % 2 == 0 ? new Command.Delete(NAME, unknown) : new Command.Trim(NAME, unknown, 1);
    while (true) {
      List<Response> responses = shard.submitSequentially(cleanup);
      shard.runUntil(() -> !responses.isEmpty());
      if (!(responses.get(0) instanceof Response.Refused refusal)) {
        break;
      }
      assertThat(refusal.code()).isEqualTo(ErrorCode.STREAM_REPLACED);
      cleanup = cleanup.withIncarnation(refusal.stream().incarnation());
    }
    shard.runUntilIdle();

    for (String stream : shard.listStreams(CONVERSATION, 10)) {
      if (stream.equals(SECOND) || cleanup instanceof Command.Delete) {
        assertThat(shard.readStream(stream, 1 << 20).contains("removed")).as(stream).isFalse();
      }
    }
  }

  @Test
  void expiryOfADeletedPlainStreamAppliesToNoLaterGeneration() {
    shard.execute(
        new Command.Create(
            NAME,
            TestAttempt.CONTENT_TYPE,
            new Expiry(3_600_000, Expiry.UNSET),
            RecordBatch.EMPTY,
            false));
    writeMessage("m1", "question");
    shard.execute(new Command.Delete(NAME, 0));

    write(FIRST, "workflow", 1, START_MS, "answer");

    assertThat(shard.describeStream(FIRST).expiry()).isEqualTo(Expiry.NEVER);
  }

  @Test
  void messageInheritsNoExpiryBeforeTheFinalization() {
    TestShard previous = new TestShard(1, ReplicaSettings.DEFAULT, 1, /* featureLevel= */ 2);
    String message = StreamNames.pinGeneration(NAME, "m1");
    previous.execute(
        new Command.Create(
            NAME,
            TestAttempt.CONTENT_TYPE,
            new Expiry(3_600_000, Expiry.UNSET),
            RecordBatch.EMPTY,
            false));

    previous.execute(
        new Command.Create(
            message, TestAttempt.CONTENT_TYPE, Expiry.NEVER, RecordBatch.EMPTY, true));

    assertThat(previous.describeStream(message).expiry()).isEqualTo(Expiry.NEVER);
  }

  @Test
  void seedOfManyShortRangesTakesFewEntries() {
    List<Command> commands = new ArrayList<>();
    IntStream.range(0, 2_000)
        .forEach(task -> commands.addAll(new TestAttempt(FIRST, task, 1).writeAll("r" + task)));
    shard.execute(commands);
    long incarnation = shard.describeStream(FIRST).incarnation();
    shard.execute(new Command.Supersede(FIRST, SECOND));
    int entryCount = shard.log.size();

    shard.execute(
        createSeed(
            SECOND,
            FIRST,
            START_MS,
            IntStream.range(0, 1_000)
                .mapToObj(index -> new SeedRange(FIRST, incarnation, 2L * index, 2L * index + 1))
                .toArray(SeedRange[]::new)));

    assertThat(shard.readStream(SECOND, 1 << 20))
        .isEqualTo(IntStream.range(0, 1_000).mapToObj(index -> "r" + 2 * index).toList());
    assertThat(shard.log.size() - entryCount).isLessThan(10);
  }

  @Test
  void invalidSeedChangesNothing() {
    write(FIRST, "workflow", 1, START_MS, "a");

    assertThat(shard.getErrorCode(createSeed(SECOND, "", START_MS, getRange(FIRST, 0, 2))))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(shard.getErrorCode(createSeed(SECOND, "", START_MS * 1000)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(shard.listStreams(CONVERSATION, 10)).containsExactly(FIRST);
  }

  @Test
  void trimOfAConversationDropsOnlyItsOwnRows() {
    write(FIRST, "workflow", 1, START_MS, "a", "b");
    writeMessage("m1", "c");
    write(FIRST, "workflow", 2, START_MS, "d", "e");

    shard.execute(new Command.Trim(CONVERSATION, 0, 1));
    assertThat(shard.getErrorCode(new Query.Read(CONVERSATION, 0, 0, 1024)))
        .isEqualTo(ErrorCode.OFFSET_TRIMMED);
    assertThat(
            ((Response.ConversationPage) shard.call(new Query.Read(CONVERSATION, 0, 1, 1024)))
                .entries()
                .get(0))
        .isEqualTo(
            new ConversationEntry.Records(
                1, "run-1", "workflow", new Epoch(1, 1, 1), RecordBatch.ofStrings("b"), START_MS));
    assertThat(shard.getErrorCode(new Command.Trim(CONVERSATION, 0, 6)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    var trimmed = (Response.Described) shard.call(new Command.Trim(CONVERSATION, 0, 4));
    writeMessage("m2", "f");
    restartLeader();

    assertThat(List.of(trimmed.stream().firstOffset(), trimmed.stream().nextOffset()))
        .containsExactly(4L, 5L);
    assertThat(
            ((Response.ConversationPage) shard.call(new Query.Read(CONVERSATION, 0, 4, 1024)))
                .entries())
        .extracting(ConversationEntry::generation)
        .containsExactly("run-1", "m2");
    assertThat(shard.readStream(FIRST, 1024)).containsExactly("a", "b", "d", "e");
  }

  @Test
  void redirectMapsAttemptsEvenAfterItsDelete() {
    shard.execute(createOpen(NAME, SeedPolicy.NONE));
    assertThat(shard.getErrorCode(createOpen(FIRST, SeedPolicy.IF_PLAIN)))
        .isEqualTo(ErrorCode.NOT_SEEDED);
    shard.execute(createOpen(StreamNames.pinGeneration("other", "run"), SeedPolicy.IF_PLAIN));

    shard.execute(new Command.Redirect(FIRST, "chat~old", new Redirection("owner", "old/", 100)));
    assertThat(shard.describeStream(FIRST).getNextToRead()).isEqualTo("chat~old");
    shard.execute(new Command.Delete(FIRST, 0));
    restartLeader();

    assertThat(getTarget(createOpen(FIRST, SeedPolicy.IF_PLAIN)))
        .isEqualTo(new AttemptId("chat~old", "owner", new Epoch(101, 9, 1), "writer"));
    assertThat(getTarget(new TestAttempt(FIRST, "child", 2, 1).open()))
        .isEqualTo(new AttemptId("chat~old", "old/child", new Epoch(1, 2, 1), "writer"));
  }

  @Test
  void registeredGenerationStaysAbsentAndKeepsItsReferenceForAGracePeriod() {
    long graceMs = ShardSettings.DEFAULT.tombstoneGraceMs();
    Command register = new Command.Register(FIRST, "reference");
    Query describe = new Query.DescribeAwaited(FIRST, Query.DescribeAwaited.ANY);
    shard.execute(register, new Command.Register(SECOND, "registered"));
    int entryCount = shard.log.size();
    shard.execute(register);
    assertThat(shard.log).hasSize(entryCount);
    write(SECOND, "workflow", 1, START_MS, "a");
    shard.execute(new Command.Register(SECOND, "late"));

    shard.runFor(graceMs * 3 / 4);
    shard.execute(register);
    shard.runFor(graceMs * 3 / 4);
    restartLeader();
    assertThat(shard.call(describe)).isEqualTo(new Response.Absent(0, null, null, "reference"));
    assertThat(shard.listStreams(NAME, 10)).containsExactly(SECOND);
    assertThat(shard.describeStream(SECOND).reference()).isNotIn("registered", "late");
    shard.runFor(graceMs);
    assertThat(shard.call(describe)).isEqualTo(new Response.Absent(0));
  }

  @Test
  void conversationOrdersAnswersMessagesAndForks() {
    writeMessage("m1", "question");
    write(FIRST, "workflow", 1, START_MS, "kept");
    writeMessage("m2", "remark");
    writeMessage("m2", "remark");
    write(FIRST, "workflow", 2, START_MS, "wrong-1", "wrong-2");
    assertThat(shard.describeStream(NAME).name()).isEqualTo(FIRST);
    shard.execute(new Command.Supersede(FIRST, SECOND));
    shard.execute(createSeed(SECOND, FIRST, START_MS + 1, getRange(FIRST, 0, 1)));
    write(SECOND, "workflow", 2, START_MS + 1, "right");
    write(StreamNames.getSideGeneration(SECOND), "child", 1, START_MS + 2, "discarded child");
    shard.execute(new Command.Delete(StreamNames.pinGeneration(NAME, "m1"), 0));
    restartLeader();

    var page = (Response.ConversationPage) shard.call(new Query.Read(CONVERSATION, 0, 0, 1 << 20));

    assertThat(page.entries())
        .containsExactly(
            new ConversationEntry.Omitted(0, "m1", 1),
            new ConversationEntry.Records(
                1,
                "run-1",
                "workflow",
                new Epoch(1, 1, 1),
                RecordBatch.ofStrings("kept"),
                START_MS),
            new ConversationEntry.Records(
                2, "m2", "", new Epoch(0, 0, 0), RecordBatch.ofStrings("remark"), START_MS),
            new ConversationEntry.Records(
                3,
                "run-1",
                "workflow",
                new Epoch(1, 2, 1),
                RecordBatch.ofStrings("wrong-1", "wrong-2"),
                START_MS),
            new ConversationEntry.Fork(5, "run-1", "run-2", List.of(new OffsetRange(3, 5))),
            new ConversationEntry.Records(
                6,
                "run-2",
                "workflow",
                new Epoch(1, 2, 1),
                RecordBatch.ofStrings("right"),
                START_MS));
    assertThat(page.stream().nextOffset()).isEqualTo(7);
    assertThat(shard.describeStream(NAME).name()).isEqualTo(SECOND);
  }

  @Test
  void laterAttemptsOfAGenerationLoadAndWriteNoOtherStream() {
    write(FIRST, "workflow", 1, START_MS, "a");
    restartLeader();

    write(FIRST, "workflow", 2, START_MS, "b");

    assertThat(shard.getLeader().replica.getCachedStreamCount()).isEqualTo(1);
    assertThat(shard.describeStream(CONVERSATION).nextOffset()).isEqualTo(2);
  }

  private List<ConversationEntry> readConversation() {
    return ((Response.ConversationPage) shard.call(new Query.Read(CONVERSATION, 0, 0, 1 << 20)))
        .entries();
  }

  private void restartLeader() {
    shard.writeCheckpoints();
    shard.crashNode(shard.leaderIndex);
    shard.runUntilIdle();
  }

  private void write(
      String stream, String producer, long task, long startedAtMs, String... records) {
    TestAttempt attempt = new TestAttempt(stream, producer, task, 1);
    shard.execute(
        attempt.open(startedAtMs, 0),
        attempt.append(0, records),
        attempt.prepare(records.length),
        attempt.commit());
  }

  private void writeMessage(String id, String record) {
    shard.execute(
        new Command.Create(
            StreamNames.pinGeneration(NAME, id),
            TestAttempt.CONTENT_TYPE,
            Expiry.NEVER,
            RecordBatch.ofStrings(record),
            true));
  }

  private SeedRange getRange(String stream, long fromOffset, long toOffset) {
    return new SeedRange(stream, shard.describeStream(stream).incarnation(), fromOffset, toOffset);
  }

  private AttemptId getTarget(Command open) {
    var refusal = (Response.Refused) shard.call(open);
    assertThat(refusal.code()).isEqualTo(ErrorCode.SUPERSEDED);
    return refusal.next();
  }

  private static Command createSeed(
      String stream, String predecessor, long startedAtMs, SeedRange... ranges) {
    return new Command.Seed(
        stream,
        predecessor,
        List.of(ranges),
        List.of("child/1/"),
        TestAttempt.CONTENT_TYPE,
        "",
        startedAtMs);
  }

  private static Command createOpen(String stream, SeedPolicy seed) {
    return new Command.Open(
        new TestAttempt(stream, 9, 1).id(),
        START_MS,
        List.of(),
        0,
        TestAttempt.CONTENT_TYPE,
        "reference",
        seed,
        0);
  }
}
