package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.epochstream.client.FencedException;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.epochstream.testsupport.KnownIssues;
import io.temporal.api.common.v1.WorkflowExecution;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes deletes, expiry, resets, children, zombies, streams created in advance and reuses of one
 * workflow id. A stream must hold one execution's records and end with that execution's reason, and
 * {@code getStreamName} must not change its answer while that stream exists.
 */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class RandomOwnershipTest extends OwnershipTestBase {
  private static final int OPERATION_COUNT = 40;

  private record Incarnation(String name, long number) {
    Incarnation(StreamInfo stream) {
      this(stream.name(), stream.incarnation());
    }
  }

  private static final class Execution {
    final List<WorkflowExecution> runs = new ArrayList<>();
    String endReason = "";

    /** The size of {@link #runs} at each end. */
    final List<Integer> endedRunCounts = new ArrayList<>();

    boolean hasDeletedStream;
    boolean hasOutput;

    /** Whether a delete of the workflow id's first name has fenced this execution's start time. */
    boolean isFencedOnFirstName;

    int countEndsBefore(String runId) {
      int index = Iterables.indexOf(runs, run -> run.getRunId().equals(runId));
      return (int) endedRunCounts.stream().filter(runCount -> runCount <= index).count();
    }

    String getId() {
      return runs.get(0).getRunId();
    }
  }

  private final List<Execution> executions = new ArrayList<>();
  private final Map<Incarnation, Execution> owners = new HashMap<>();
  private final Map<Incarnation, String> endReasons = new HashMap<>();
  private final Map<WorkflowExecution, Incarnation> streamsByRun = new HashMap<>();
  private final Map<WorkflowExecution, Runnable> zombiesByRun = new LinkedHashMap<>();
  private final List<String> operations = new ArrayList<>();
  private final Map<WorkflowExecution, Incarnation> laterStreamsByRun = new HashMap<>();
  private long firstNameFencedUntilMs;
  private Random random;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("audit.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("audit.seedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @Timeout(300)
  void eachStreamBelongsToOneExecution(long seed) {
    random = new Random(new Random(seed).nextLong());
    startWorker(TestWorker.FAST_RESOLVER);
    try {
      startNextExecution();
      for (int index = 0; index < OPERATION_COUNT; index++) {
        applyOperation();
        checkStreams();
      }
      if (isRunning()) {
        endExecution();
      }
      resumeZombies();
      executions.forEach(execution -> execution.runs.forEach(run -> checkName(execution, run)));
    } catch (AssertionError | RuntimeException | InterruptedException e) {
      throw new AssertionError("seed " + seed + " failed after " + operations + ": " + e, e);
    }
  }

  /** The reduced sequence of seed 77095. */
  @Test
  @Timeout(300)
  void lookupKeepsTheStreamThatReplacedADeletedEmptyOne() throws Exception {
    random = new Random(1);
    startWorker(TestWorker.FAST_RESOLVER);
    startNextExecution();
    WorkflowExecution firstRun = currentRun;
    endExecution();
    resetExecution();
    worker.getStreamName(firstRun);
    endExecution();
    checkStreams();
    deleteStream(baseName);
    Thread.sleep(FENCE_DURATION_MS);
    startNextExecution();
    writeRecord(WriterKind.ACTIVITY, createRecord("record"));
    String name = worker.getStreamName(firstRun);
    checkStreams();
    assertThat(findStream(name)).isPresent();

    KnownIssues.expectFailure(
        "A deleted stream without records cannot be told from one that never existed",
        () -> assertThatCode(() -> worker.getStreamName(firstRun)).doesNotThrowAnyException());
  }

  private void applyOperation() throws InterruptedException {
    switch (random.nextInt(16)) {
      case 0, 1 -> deleteRandomStream();
      case 2 -> createStreamInAdvance();
      case 3 -> resumeZombies();
      case 4, 5 -> {
        Execution execution = selectRandom(executions);
        checkName(execution, selectRandom(execution.runs));
      }
      case 6 -> resetExecution();
      default -> {
        if (isRunning()) {
          applyRunningOperation();
        } else {
          startNextExecution();
        }
      }
    }
  }

  private void applyRunningOperation() {
    WriterKind kind = selectRandom(List.of(WriterKind.values()));
    switch (random.nextInt(8)) {
      case 0, 1 -> endExecution();
      case 2 -> {
        operations.add("continue");
        endRun("continued");
        getExecution().runs.add(currentRun);
      }
      case 3 -> {
        operations.add("zombie " + kind);
        zombiesByRun.computeIfAbsent(currentRun, run -> startZombie(kind, createRecord("zombie")));
        endExecution();
      }
      default -> {
        operations.add("write " + kind);
        String record = createRecord("record");
        writeRecord(kind, record);
        getExecution().hasOutput = true;
        Incarnation stream =
            poll().until(() -> findStreamWithRecord(record), Optional::isPresent).orElseThrow();
        checkAnswer(currentRun, stream);
      }
    }
  }

  private void startNextExecution() {
    operations.add("start");
    executions.add(new Execution());
    getExecution().isFencedOnFirstName = System.currentTimeMillis() <= firstNameFencedUntilMs;
    getExecution().runs.add(startExecution());
  }

  /** Resets an ended execution only once no close is due, so that the end reason is determined. */
  private void resetExecution() {
    if (isRunning() || !hasUnclaimedStream()) {
      checkStreams();
      operations.add("reset");
      getExecution().endReason = "";
      getExecution().runs.add(resetCurrentRun());
    }
  }

  private void endExecution() {
    String reason = selectRandom(List.of("completed", "failed", "terminated"));
    operations.add(reason);
    endRun(reason);
    getExecution().endReason = reason;
    getExecution().endedRunCounts.add(getExecution().runs.size());
    // Only a deletion shortly before the end leaves a stream that was created in advance unclaimed.
    poll()
        .until(
            () ->
                !hasUnclaimedStream()
                    || owners.containsValue(getExecution())
                    || executions.stream().anyMatch(execution -> execution.hasDeletedStream));
  }

  private void resumeZombies() {
    operations.add("resume zombies");
    zombiesByRun.values().forEach(Runnable::run);
    zombiesByRun.clear();
  }

  private void deleteRandomStream() throws InterruptedException {
    List<StreamInfo> streams =
        listStreams().stream().filter(stream -> !stream.reference().isEmpty()).toList();
    if (!streams.isEmpty()) {
      StreamInfo stream = selectRandom(streams);
      operations.add("delete " + stream.name().substring(baseName.length()));
      getOwner(stream).hasDeletedStream = true;
      deleteStream(stream.name());
      if (stream.name().equals(baseName)) {
        recordFirstNameDelete();
      }
      Thread.sleep(random.nextBoolean() ? FENCE_DURATION_MS : 0);
    }
  }

  private void createStreamInAdvance() {
    if (findStream(baseName).isPresent()) {
      return;
    }
    boolean expires = isRunning() && random.nextBoolean();
    operations.add(expires ? "create and expire" : "create");
    if (!expires) {
      createStream(Expiry.NEVER);
      return;
    }
    createStream(new Expiry(Expiry.UNSET, System.currentTimeMillis() + 1500));
    Optional<Incarnation> created = findStream(baseName).map(Incarnation::new);
    getExecution().hasDeletedStream = true;
    writeRecord(WriterKind.CHILD, createRecord("record"));
    getExecution().hasOutput = true;
    poll().until(() -> created.filter(this::exists).isEmpty());
    recordFirstNameDelete();
  }

  private void recordFirstNameDelete() {
    firstNameFencedUntilMs = System.currentTimeMillis() + FENCE_DURATION_MS;
    executions.forEach(execution -> execution.isFencedOnFirstName = true);
  }

  /** Checks each stream's records and end marker, after waiting for those that must end. */
  private void checkStreams() {
    poll().until(() -> listStreams().stream().noneMatch(this::mustEnd));
    for (StreamInfo stream : listStreams()) {
      List<String> records = readCommittedRecords(stream.name());
      if (stream.reference().isEmpty()) {
        assertThat(records).as("records of the unclaimed stream %s", stream.name()).isEmpty();
        continue;
      }
      Execution owner = getOwner(stream);
      assertThat(owners.computeIfAbsent(new Incarnation(stream), key -> owner)).isSameAs(owner);
      assertThat(records).allMatch(record -> record.startsWith("record of " + owner.getId()));
      if (stream.hasEnded()) {
        assertThat(stream.endReason())
            .isEqualTo(endReasons.computeIfAbsent(new Incarnation(stream), key -> owner.endReason));
      }
    }
  }

  private boolean mustEnd(StreamInfo stream) {
    return !stream.hasEnded()
        && !stream.reference().isEmpty()
        && !getOwner(stream).endReason.isEmpty();
  }

  private void checkName(Execution execution, WorkflowExecution run) {
    operations.add("lookup " + executions.indexOf(execution) + "." + execution.runs.indexOf(run));
    Incarnation known = streamsByRun.get(run);
    boolean isFinallyDeleted =
        known != null
            && !execution.endReason.isEmpty()
            && !hasUnclaimedStream()
            && listStreams().stream().noneMatch(stream -> isOwner(execution, stream));
    // Known issue: a deleted stream without records can return.
    if (isFinallyDeleted && execution.hasOutput) {
      assertThatThrownBy(() -> worker.getStreamName(run)).isInstanceOf(FencedException.class);
      return;
    }
    String name;
    try {
      name = worker.getStreamName(run);
    } catch (FencedException e) {
      assertThat(execution.countEndsBefore(run.getRunId()))
          .as("ends before a fenced run")
          .isLessThan(execution.endedRunCounts.size());
      assertThat(known == null || !exists(known)).as("%s is deleted", known).isTrue();
      // Known issue: the delete of the first name can refuse an execution that never had a stream.
      assertThat(execution.hasDeletedStream || execution.isFencedOnFirstName).isTrue();
      return;
    }
    StreamInfo stream = findStream(name).orElseThrow();
    int endIndex = execution.countEndsBefore(run.getRunId());
    assertThat(getOwner(stream)).isSameAs(execution);
    String ownerRunId = StoredReference.fromText(stream.reference()).orElseThrow().run().runId();
    if (execution.countEndsBefore(ownerRunId) == endIndex || (known != null && exists(known))) {
      checkAnswer(run, new Incarnation(stream));
    } else {
      // Known issue: a run without a stream gets a later stream of its execution.
      assertThat(execution.countEndsBefore(ownerRunId)).isGreaterThan(endIndex);
      assertThat(endReasons.containsKey(known))
          .as("%s replaces the ended %s", name, known)
          .isFalse();
      Incarnation previous = laterStreamsByRun.put(run, new Incarnation(stream));
      if (previous != null && exists(previous)) {
        assertThat(new Incarnation(stream)).isEqualTo(previous);
      }
    }
    checkStreams();
  }

  private void checkAnswer(WorkflowExecution run, Incarnation stream) {
    Incarnation known = streamsByRun.put(run, stream);
    if (known != null && exists(known)) {
      assertThat(stream).as("stream of run %s", run.getRunId()).isEqualTo(known);
    }
  }

  private boolean hasUnclaimedStream() {
    return findStream(baseName).filter(stream -> stream.reference().isEmpty()).isPresent();
  }

  private boolean exists(Incarnation stream) {
    return findStream(stream.name()).map(Incarnation::new).equals(Optional.of(stream));
  }

  private Optional<Incarnation> findStreamWithRecord(String record) {
    return listStreams().stream()
        .filter(stream -> readCommittedRecords(stream.name()).contains(record))
        .map(Incarnation::new)
        .findFirst();
  }

  private List<StreamInfo> listStreams() {
    return executions.stream()
        .flatMap(
            execution ->
                IntStream.rangeClosed(0, execution.runs.size() + 1)
                    .mapToObj(
                        index -> CandidateSearch.formatName(baseName, execution.getId(), index)))
        .distinct()
        .flatMap(name -> findStream(name).stream())
        .toList();
  }

  private Execution getOwner(StreamInfo stream) {
    return executions.stream().filter(owner -> isOwner(owner, stream)).findFirst().orElseThrow();
  }

  private static boolean isOwner(Execution execution, StreamInfo stream) {
    return StoredReference.fromText(stream.reference())
        .filter(reference -> reference.firstRunId().equals(execution.getId()))
        .isPresent();
  }

  private String createRecord(String kind) {
    return kind + " of " + getExecution().getId() + " " + operations.size();
  }

  private Execution getExecution() {
    return Iterables.getLast(executions);
  }

  private boolean isRunning() {
    return getExecution().endReason.isEmpty();
  }

  private <T> T selectRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
