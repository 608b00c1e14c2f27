package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.state.ShardCounters;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import io.epochstream.testsupport.KnownIssues;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AttemptMemoryLimitTest {
  private static final int BUDGET_BYTES = 4 << 20;
  private static final int REFERENCE_BYTES = 4096;
  private static final int MAX_OPEN_COUNT = BUDGET_BYTES / REFERENCE_BYTES;
  private static final int OVERFILLED_STREAM_COUNT = 20;
  private static final ReplicaSettings SETTINGS =
      ReplicaSettings.DEFAULT.withMemoryBudgetBytes(BUDGET_BYTES);

  private final TestShard shard = new TestShard(2, SETTINGS, 1);

  @Test
  void opensPastTheLimitAreRefusedBeforeTheLog() {
    int openedCount = openUntilRefused(index -> createOpen(createChild("chat", index, 1)));
    int entryCount = shard.log.size();

    Command refused = createOpen(createChild("chat", openedCount, 1));
    assertThat(shard.getErrorCode(refused)).isEqualTo(ErrorCode.OVERLOADED);

    assertThat(shard.log).hasSize(entryCount);
    assertThat(openedCount).isBetween(100, MAX_OPEN_COUNT / 2);
    assertThat(shard.nodes.get(1).context.getCacheBytes())
        .isBetween((long) openedCount * REFERENCE_BYTES, BUDGET_BYTES / 2L);
  }

  @Test
  void fencesOfConcurrentTasksCountTowardTheLimit() {
    List<Long> tasks = LongStream.range(0, 4000).boxed().toList();

    int openedCount =
        openUntilRefused(
            index ->
                createOpen(new TestAttempt("chat", "child-" + index, 4000, 1).id(), tasks, ""));

    assertThat(openedCount).isLessThan(BUDGET_BYTES / 2 / (tasks.size() * 3 * Long.BYTES));
  }

  @Test
  void duplicatesRetriesOutcomesAndOtherStreamsAreServedAtTheLimit() {
    int openedCount = openUntilRefused(index -> createOpen(createChild("chat", index, 1)));
    TestAttempt retry = createChild("chat", 1, 2);

    shard.execute(createOpen(createChild("chat", 0, 1)));
    shard.execute(new TestAttempt("other", 1, 1).writeAll("a"));
    shard.execute(createOpen(retry), retry.append(0, "b"), retry.prepare(1), retry.commit());
    shard.execute(createChild("chat", 2, 1).abort());

    shard.execute(createOpen(createChild("chat", openedCount, 1)));
  }

  @Test
  void limitCoversAllLargeStreamsUntilTheirAttemptsEnd() {
    int firstCount = openUntilRefused(index -> createOpen(createChild("first", index, 1)));
    shard.runFor(60_000);
    int secondCount = openUntilRefused(index -> createOpen(createChild("second", index, 1)));
    assertThat(secondCount).isLessThan(firstCount / 4);

    shard.execute(new Command.Delete("first", shard.describeStream("first").incarnation()));

    shard.execute(createOpen(createChild("second", secondCount, 1)));
  }

  @Test
  void limitHoldsAfterARestart() {
    int openedCount = openUntilRefused(index -> createOpen(createChild("chat", index, 1)));
    shard.writeCheckpoints();
    shard.crashNode(0);

    Command refused = createOpen(createChild("chat", openedCount, 1));
    assertThat(shard.getErrorCode(refused)).isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void limitCountsStreamsThatAreNotLoadedAfterARestart() {
    int firstCount = openUntilRefused(index -> createOpen(createChild("first", index, 1)));
    shard.writeCheckpoints();
    shard.crashNode(0);

    int secondCount = openUntilRefused(index -> createOpen(createChild("second", index, 1)));
    assertThat(secondCount).isLessThan(firstCount / 4);

    shard.execute(new Command.Delete("first", shard.describeStream("first").incarnation()));
    shard.execute(createOpen(createChild("second", secondCount, 1)));
  }

  @Test
  void storeAboveTheLimitServesConcurrentRequestsWithinTheBudget() {
    TestShard largeShard = createOverfilledShard();
    largeShard.writeCheckpoints();
    TestShard smallShard =
        new TestShard(List.of(largeShard.getLeader().store), TestShard.FULL_ROUTE, SETTINGS, 1);
    List<Response> responses = new ArrayList<>();

    for (int index = 0; index < OVERFILLED_STREAM_COUNT; index++) {
      smallShard
          .getLeader()
          .replica
          .submit(createChild("chat/" + index, 0, 1).abort(), responses::add);
    }
    for (int tick = 0; tick < 100; tick++) {
      smallShard.runFor(ShardContext.TICK_MS);
      assertThat(smallShard.getLeader().context.getCacheBytes()).isLessThan(BUDGET_BYTES);
    }

    assertThat(responses)
        .hasSize(OVERFILLED_STREAM_COUNT)
        .doesNotHaveAnyElementsOfTypes(Response.Refused.class, Response.NotLeader.class);
  }

  @Test
  void logAboveTheLimitIsReplayedWithinTheBudget() {
    List<byte[]> entries = createOverfilledShard().log;
    TestShard smallShard = new TestShard(1, SETTINGS, 1);

    for (byte[] entry : entries.subList(smallShard.log.size(), entries.size())) {
      smallShard.getLeader().replica.onLeadershipLost();
      smallShard.log.add(entry);
      smallShard.runFor(ShardContext.TICK_MS);
      assertThat(smallShard.getLeader().context.getCacheBytes()).isLessThan(BUDGET_BYTES);
    }

    smallShard.electLeader(0);
    List<Response> responses = smallShard.submit(new Query.Describe("chat/0"));
    smallShard.runFor(2000);
    assertThat(responses).singleElement().isInstanceOf(Response.Described.class);
  }

  /** Returns a shard whose resident streams take several times {@link #BUDGET_BYTES}. */
  private static TestShard createOverfilledShard() {
    TestShard largeShard = new TestShard(1, ReplicaSettings.DEFAULT, 1);
    for (int streamIndex = 0; streamIndex < OVERFILLED_STREAM_COUNT; streamIndex++) {
      String stream = "chat/" + streamIndex;
      largeShard.execute(
          IntStream.range(0, 80)
              .mapToObj(index -> createOpen(createChild(stream, index, 1)))
              .toList());
    }
    return largeShard;
  }

  @Test
  void rowOfOneProducerStaysBelowThePeerFrameLimit() {
    TestShard largeShard = new TestShard(1, SETTINGS.withMemoryBudgetBytes(1L << 30), 1);
    List<Long> tasks = LongStream.rangeClosed(1, 4000).boxed().toList();
    int maxOpenCount = (64 << 20) / REFERENCE_BYTES;
    int openedCount = 0;
    ErrorCode code = null;

    while (code == null && openedCount < maxOpenCount) {
      TestAttempt attempt = new TestAttempt("chat", openedCount % 4000 + 1, openedCount / 4000 + 1);
      List<Long> concurrentTasks = tasks.subList(0, openedCount % 4000);
      code =
          largeShard.getErrorCode(
              createOpen(attempt.id(), concurrentTasks, "r".repeat(REFERENCE_BYTES)));
      if (code == null) {
        // A retry withdraws only the attempts that are not prepared.
        largeShard.execute(attempt.prepare(0));
        openedCount++;
      }
    }

    assertThat(largeShard.describeStream("chat").undecidedAttemptCount()).isEqualTo(openedCount);
    assertThat(code).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(openedCount).isGreaterThan(4096);
  }

  @Test
  void loggedOpensApplyOnANodeWithASmallerBudget() throws Exception {
    TestShard largeShard = new TestShard(1, ReplicaSettings.DEFAULT, 1);
    largeShard.execute(
        IntStream.range(0, MAX_OPEN_COUNT)
            .mapToObj(index -> createOpen(createChild("chat", index, 1)))
            .toList());
    TestShard smallShard =
        new TestShard(List.of(new MemoryKeyValueStore()), TestShard.FULL_ROUTE, SETTINGS, 1);

    smallShard.log.addAll(largeShard.log.subList(1, largeShard.log.size()));
    smallShard.electLeader(0);

    assertThat(smallShard.describeStream("chat").undecidedAttemptCount()).isEqualTo(MAX_OPEN_COUNT);
    KnownIssues.expectFailure(
        "One stream that an earlier release overfilled needs a larger heap",
        "to be less than: 4194304L",
        () -> assertThat(smallShard.getLeader().context.getCacheBytes()).isLessThan(BUDGET_BYTES));
  }

  @Test
  void changedStreamsWithLongReferencesAreWrittenAndEvicted() {
    for (int index = 0; index < 2 * MAX_OPEN_COUNT; index++) {
      shard.execute(createOpen(createChild("chat/" + index, 0, 1)));
      shard.advanceClocks(2);
    }

    long loadCount = shard.getLeader().getCount(ShardCounters.Counter.ROW_LOADS);
    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < 2 * MAX_OPEN_COUNT; index++) {
      shard.getLeader().replica.submit(new Query.Describe("chat/" + index), responses::add);
    }
    shard.runUntilIdle();

    assertThat(responses).hasOnlyElementsOfType(Response.Described.class);
    assertThat(shard.getLeader().getCount(ShardCounters.Counter.ROW_LOADS) - loadCount)
        .as("the number of evicted streams")
        .isGreaterThan(MAX_OPEN_COUNT * 3 / 2);
  }

  /** Returns the number of accepted opens. */
  private int openUntilRefused(IntFunction<Command> openFactory) {
    for (int index = 0; index < MAX_OPEN_COUNT; index++) {
      ErrorCode code = shard.getErrorCode(openFactory.apply(index));
      if (code != null) {
        assertThat(code).isEqualTo(ErrorCode.OVERLOADED);
        return index;
      }
    }
    throw new AssertionError("the leader accepted all " + MAX_OPEN_COUNT + " opens");
  }

  private static TestAttempt createChild(String stream, int index, long attemptNumber) {
    return new TestAttempt(stream, "child-" + index, 1, attemptNumber);
  }

  private static Command createOpen(TestAttempt attempt) {
    return createOpen(attempt.id(), List.of(), "r".repeat(REFERENCE_BYTES));
  }

  private static Command createOpen(AttemptId id, List<Long> concurrentTasks, String reference) {
    return new Command.Open(
        id, TestShard.START_MS, concurrentTasks, 0, TestAttempt.CONTENT_TYPE, reference);
  }
}
