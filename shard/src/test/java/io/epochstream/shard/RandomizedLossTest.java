package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.storage.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs one workflow with sequential tasks through data losses, resets, lost commit requests and
 * interrupted seeds. The oracle is the engine's list of the current run's completed tasks: readers
 * get each task that the shard has once and in order, and {@code data-lost} for each other one.
 */
class RandomizedLossTest {
  private static final String NAME = "chat";
  private static final int STEP_COUNT = 40;
  private static final int PAGE_BYTES = 1 << 20;

  /** Stands for {@code data-lost} in a list of tasks. */
  private static final long MARKER = 0;

  private final List<Run> runs = new ArrayList<>();
  private final Set<Long> lostTasks = new HashSet<>();

  /** The attempts that the engine has completed, and whose commit requests were lost. */
  private final List<TestAttempt> preparedAttempts = new ArrayList<>();

  private TestShard shard;
  private int seededRunCount = 1;
  private long lastTask;

  /** {@code base} is null for the first run. The first {@code keptCount} tasks are the base's. */
  private record Run(String stream, long startedAtMs, Run base, int keptCount, List<Long> tasks) {}

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("epochstream.shard.seeds", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void readersGetEachTaskOnceAndInOrderOrAMarker(long seed) {
    shard = new TestShard(2, ReplicaSettings.DEFAULT.withMemoryBudgetBytes(1 << 20), seed);
    addRun(null, 0);
    for (int step = 0; step < STEP_COUNT; step++) {
      shard.advanceClocks(1);
      if (seed % 2 == 0) {
        shard.fillCaches();
      }
      int choice = shard.random.nextInt(100);
      if (choice < 12) {
        loseHistory();
      } else if (choice < 30) {
        resetWorkflow();
      } else if (choice < 40) {
        repeatCommittedTask();
      } else {
        runTask();
        if (preparedAttempts.isEmpty()) {
          checkReaders();
        }
      }
    }
    runTask();
    commitPreparedAttempts();
    shard.execute(new Command.Close(getRun().stream(), 0, "completed"));
    checkReaders();
    assertThat(Iterables.getLast(listStreams(getRun())).endReason()).isEqualTo("completed");
    shard.writeCheckpoints();
    assertThat(shard.nodes.get(1).dumpRows(Table.STATE))
        .isEqualTo(shard.nodes.get(0).dumpRows(Table.STATE));
  }

  private Run getRun() {
    return Iterables.getLast(runs);
  }

  private void addRun(Run base, int keptCount) {
    List<Long> tasks = new ArrayList<>(base == null ? List.of() : base.tasks.subList(0, keptCount));
    String stream = StreamNames.pinGeneration(NAME, "run-" + runs.size());
    runs.add(new Run(stream, shard.nowMs, base, keptCount, tasks));
  }

  private void resetWorkflow() {
    Run base = shard.random.nextBoolean() ? getRun() : runs.get(shard.random.nextInt(runs.size()));
    int size = base.tasks.size();
    addRun(base, Math.max(shard.random.nextInt(size + 1), shard.random.nextInt(size + 1)));
  }

  /** The engine continues after the backup, and the shard then resumes from that backup. */
  private void loseHistory() {
    if (seededRunCount < runs.size() && shard.random.nextBoolean()) {
      interruptSeed(runs.get(seededRunCount));
    }
    for (int count = shard.random.nextInt(4); count > 0; count--) {
      if (shard.random.nextInt(4) == 0) {
        resetWorkflow();
      } else {
        getRun().tasks.add(++lastTask);
        lostTasks.add(lastTask);
      }
    }
    shard.declareRestore();
  }

  private void runTask() {
    for (; seededRunCount < runs.size(); seededRunCount++) {
      Run run = runs.get(seededRunCount);
      if (shard.random.nextInt(3) == 0) {
        interruptSeed(run);
      }
      shard.execute(prepareSeed(run));
    }
    TestAttempt attempt = new TestAttempt(getRun().stream(), getProducer(++lastTask), lastTask, 1);
    while (shard.call(createOpen(attempt)) instanceof Response.Refused refusal) {
      assertThat(refusal.code()).isEqualTo(ErrorCode.SUPERSEDED);
      attempt = new TestAttempt(refusal.next());
    }
    shard.execute(attempt.append(0, Long.toString(lastTask)));
    Command prepare = new Command.Prepare(attempt.id(), 1, false, /* ordered= */ true);
    while (shard.call(prepare) instanceof Response.Refused refusal) {
      assertThat(refusal.code()).isEqualTo(ErrorCode.IN_DOUBT);
      TestAttempt blocking = new TestAttempt(refusal.prepared().get(0).id());
      assertThat(preparedAttempts.remove(blocking)).isTrue();
      shard.execute(blocking.commit());
    }
    getRun().tasks.add(lastTask);
    if (shard.random.nextInt(3) == 0) {
      preparedAttempts.add(attempt);
    } else {
      shard.execute(attempt.commit());
    }
  }

  private static String getProducer(long task) {
    return task % 3 == 0 ? "activity" : AttemptId.DEFAULT_PRODUCER;
  }

  private Command createOpen(TestAttempt attempt) {
    return new Command.Open(
        attempt.id(),
        shard.nowMs,
        List.of(),
        0,
        TestAttempt.CONTENT_TYPE,
        "",
        SeedPolicy.NONE,
        getRun().startedAtMs());
  }

  private void repeatCommittedTask() {
    Run run = getRun();
    if (run.tasks.size() == run.keptCount) {
      return;
    }
    long task = run.tasks.get(shard.random.nextInt(run.keptCount, run.tasks.size()));
    if (lostTasks.contains(task)) {
      return;
    }
    commitPreparedAttempts();
    TestAttempt attempt = new TestAttempt(run.stream(), getProducer(task), task, 2);
    Response response = shard.call(createOpen(attempt));
    while (response instanceof Response.Refused refusal && refusal.next() != null) {
      response = shard.call(createOpen(new TestAttempt(refusal.next())));
    }
    assertThat(response)
        .isInstanceOfSatisfying(
            Response.Refused.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.FENCED));
  }

  private void commitPreparedAttempts() {
    preparedAttempts.forEach(attempt -> shard.execute(attempt.commit()));
    preparedAttempts.clear();
  }

  private void interruptSeed(Run run) {
    shard.submit(prepareSeed(run));
    for (int count = shard.random.nextInt(80); count > 0; count--) {
      shard.runStep();
    }
    shard.electLeader(1 - shard.leaderIndex);
    shard.runUntilIdle();
  }

  /** Supersedes the predecessors of {@code run} as a resolver does, and returns its seed. */
  private Command prepareSeed(Run run) {
    String base = run.base.stream();
    shard.execute(createSeed(base, "", List.of(), run.base.startedAtMs()));
    String current = base;
    while (!current.equals(run.stream())) {
      current =
          ((Response.Superseded) shard.call(new Command.Supersede(current, run.stream()))).next();
    }
    commitPreparedAttempts();
    List<SeedRange> ranges = new ArrayList<>();
    for (StreamInfo stream : listStreams(run.base)) {
      var page = (Response.CommitPage) shard.call(new Query.ListCommits(stream.name(), 0, 0));
      for (CommitInfo commit : page.commits()) {
        if (run.tasks.subList(0, run.keptCount).contains(commit.epoch().task())) {
          ranges.add(
              new SeedRange(
                  stream.name(), stream.incarnation(), commit.offset(), commit.getEndOffset()));
        }
      }
    }
    return createSeed(run.stream(), base, ranges, run.startedAtMs());
  }

  private static Command createSeed(
      String stream, String predecessor, List<SeedRange> ranges, long startedAtMs) {
    return new Command.Seed(
        stream, predecessor, ranges, List.of(), TestAttempt.CONTENT_TYPE, "", startedAtMs);
  }

  /** Returns the generation of {@code run} and its continuations, which must exist. */
  private List<StreamInfo> listStreams(Run run) {
    List<StreamInfo> streams = new ArrayList<>(List.of(shard.describeStream(run.stream())));
    while (Iterables.getLast(streams).hasContinuation()) {
      streams.add(shard.describeStream(Iterables.getLast(streams).next()));
    }
    return streams;
  }

  private void checkReaders() {
    List<StreamInfo> streams = listStreams(getRun());
    List<Long> tasks = new ArrayList<>();
    for (StreamInfo stream : streams) {
      shard.readStream(stream.name(), PAGE_BYTES).forEach(text -> tasks.add(Long.valueOf(text)));
      if (StreamInfo.REASON_DATA_LOST.equals(stream.endReason())) {
        tasks.add(MARKER);
      }
    }
    checkTasks("the generations", tasks);
    checkTasks("the conversation", readConversation());
    assertThat(shard.describeStream(NAME).name()).isEqualTo(Iterables.getLast(streams).name());
  }

  private void checkTasks(String source, List<Long> actual) {
    List<Long> expected = getRun().tasks;
    String description = "%s: %s of %s without %s".formatted(source, actual, expected, lostTasks);
    assertThat(actual.stream().filter(task -> task != MARKER))
        .as(description)
        .containsExactlyElementsOf(
            expected.stream().filter(task -> !lostTasks.contains(task)).toList());
    int startIndex = 0;
    boolean isInGap = false;
    for (long task : expected) {
      int index = actual.indexOf(task);
      if (index >= 0 && isInGap) {
        assertThat(actual.subList(startIndex, index)).as(description).contains(MARKER);
      }
      isInGap = index < 0;
      startIndex = Math.max(startIndex, index);
    }
  }

  private List<Long> readConversation() {
    Query read = new Query.Read(StreamNames.getConversation(NAME), 0, 0, PAGE_BYTES);
    Map<Long, Long> tasksByOffset = new TreeMap<>();
    Response.ConversationPage page = (Response.ConversationPage) shard.call(read);
    for (long offset = 0; offset < page.stream().nextOffset(); ) {
      for (ConversationEntry entry : page.entries()) {
        if (entry instanceof ConversationEntry.Records records) {
          String text = Iterables.getOnlyElement(TestAttempt.toStrings(records.records()));
          tasksByOffset.put(entry.offset(), Long.valueOf(text));
        } else if (entry instanceof ConversationEntry.Fork fork) {
          fork.discarded()
              .forEach(
                  range ->
                      LongStream.range(range.fromOffset(), range.toOffset())
                          .forEach(tasksByOffset::remove));
        } else {
          assertThat(entry).isInstanceOf(ConversationEntry.DataLost.class);
          tasksByOffset.put(entry.offset(), MARKER);
        }
        offset = entry.getEndOffset();
      }
      read = new Query.Read(page.stream().name(), 0, offset, PAGE_BYTES);
      page = (Response.ConversationPage) shard.call(read);
    }
    return List.copyOf(tasksByOffset.values());
  }
}
