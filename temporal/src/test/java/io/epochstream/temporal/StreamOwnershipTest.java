package io.epochstream.temporal;

import static io.epochstream.temporal.OwnershipTestBase.WriterKind.ACTIVITY;
import static io.epochstream.temporal.OwnershipTestBase.WriterKind.CHILD;
import static io.epochstream.temporal.TestWorker.FAST_RESOLVER;
import static io.epochstream.temporal.TestWorker.IDLE_RESOLVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.client.FencedException;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.StreamNames;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.workflow.ChildWorkflowOptions;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No execution gets the stream, the records or the end marker of another one. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class StreamOwnershipTest extends OwnershipTestBase {
  @ParameterizedTest
  @EnumSource
  void runningWorkflowWritesAgainAfterADelete(WriterKind kind) {
    startWorker(FAST_RESOLVER);
    String name = worker.getStreamName(startExecution());
    writeRecord(kind, "before");
    poll().until(() -> readCommittedRecords(name).size() == 1);

    deleteStream(name);
    writeRecord(kind, "after");
    endRun("completed");

    assertThat(readStream(name)).containsExactly("after", "end:completed");
  }

  @ParameterizedTest
  @EnumSource(names = {"ACTIVITY", "CHILD"})
  void zombieDoesNotTakeOverTheNameFromTheNextExecution(WriterKind kind) {
    startWorker(FAST_RESOLVER);
    startExecution();
    Runnable resumeZombie = startZombie(kind, "zombie");
    endRun("terminated");
    startExecution();
    writeRecord(ACTIVITY, "second");

    resumeZombie.run();
    endRun("completed");

    assertThat(readStream(baseName)).containsExactly("second", "end:completed");
  }

  @ParameterizedTest
  @CsvSource({"running, false", "running, true", "completed, false", "terminated, true"})
  void resetKeepsOnlyTheStepsBeforeItsPoint(String state, boolean keepsStep) {
    startWorker(FAST_RESOLVER);
    WorkflowExecution firstRun = startExecution();
    writeRecord(ACTIVITY, "earlier run");
    endRun("continued");
    writeRecord(CHILD, "step");
    if (!state.equals("running")) {
      endRun(state);
      assertThat(readStream(baseName)).containsExactly("earlier run", "step", "end:" + state);
    }

    resetCurrentRun(/* usesLastTask= */ keepsStep);
    writeRecord(ACTIVITY, "reset run");
    endRun("completed");

    List<String> expected = new ArrayList<>(List.of("earlier run", "reset run", "end:completed"));
    expected.addAll(1, keepsStep ? List.of("step") : List.of());
    assertThat(readStream(worker.getStreamName(currentRun))).isEqualTo(expected);
    assertThat(readStream(baseName)).isEqualTo(expected);
    assertThat(readStream(worker.getStreamName(firstRun)))
        .isEqualTo(
            state.equals("running") ? expected : List.of("earlier run", "step", "end:" + state));
  }

  @Test
  void runThatEndedWithoutOutputDoesNotGetTheStreamOfALaterReset() {
    startWorker(FAST_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "first run");
    endRun("completed");
    readStream(baseName);
    WorkflowExecution secondRun = resetCurrentRun();
    endRun("failed");

    resetCurrentRun();
    writeRecord(ACTIVITY, "third run");
    endRun("completed");

    assertThat(worker.getStreamName(secondRun)).isNotEqualTo(worker.getStreamName(currentRun));
    assertThat(readStream(baseName)).containsExactly("third run", "end:completed");
  }

  @Test
  void resetBetweenManyRunsWithoutOutputGetsAnotherStream() {
    startWorker(IDLE_RESOLVER);
    String firstName = worker.getStreamName(startExecution());
    writeRecord(ACTIVITY, "first run");
    continueRuns(17);
    endRun("terminated");
    resetCurrentRun();
    continueRuns(17);

    writeRecord(ACTIVITY, "last run");
    endRun("completed");

    String name = worker.getStreamName(currentRun);
    assertThat(name).isNotEqualTo(firstName);
    assertThat(readStream(name)).containsExactly("first run", "last run", "end:completed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void executionWithoutOutputEndsAfterAnotherOneIsDeleted(boolean isEarlier) {
    startWorker(FAST_RESOLVER);
    String silentName = null;
    String deletedName = null;
    for (boolean isSilent : List.of(isEarlier, !isEarlier)) {
      String name = worker.getStreamName(startExecution());
      if (isSilent) {
        silentName = name;
      } else {
        deletedName = name;
        writeRecord(ACTIVITY, "record");
      }
      endRun(isSilent ? "failed" : "completed");
    }

    readStream(deletedName);
    deleteStream(deletedName);

    assertThat(readStream(silentName)).containsExactly("end:failed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedStreamDoesNotReturn(boolean hasRecords) {
    startWorker(FAST_RESOLVER);
    WorkflowExecution run = startExecution();
    if (hasRecords) {
      writeRecord(CHILD, "record");
    }
    endRun("failed");
    String name = worker.getStreamName(run);
    readStream(name);

    deleteStream(name);
    startExecution();
    createResolverSource(worker, streamNamer).createStreamIfEnded(name);

    assertThatThrownBy(() -> worker.getStreamName(run)).isInstanceOf(FencedException.class);
    assertThat(findStream(name)).isEmpty();
  }

  @Test
  void streamThatWasCreatedInAdvanceEndsWithoutAWrite() {
    startWorker(FAST_RESOLVER);
    createStream(new Expiry(Duration.ofDays(1).toMillis(), Expiry.UNSET));
    startExecution();

    endRun("failed");

    poll().until(() -> findStream(baseName).orElseThrow().closed());
    assertThat(readStream(baseName)).containsExactly("end:failed");
  }

  @Test
  void delayedCloseDoesNotEndTheStreamOfAResetRun() {
    startWorker(IDLE_RESOLVER);
    String firstName = worker.getStreamName(startExecution());
    writeRecord(ACTIVITY, "first run");
    endRun("terminated");
    resetCurrentRun();
    writeRecord(ACTIVITY, "before the close");

    client.getAdmin().closeStream(firstName, 0, "terminated").join();
    writeRecord(ACTIVITY, "after the close");
    endRun("completed");

    assertThat(readStream(worker.getStreamName(currentRun)))
        .containsExactly("before the close", "after the close", "end:completed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void descendantWritesToAResetRunOnlyIfThatInheritedIt(boolean isInherited) {
    startWorker(FAST_RESOLVER);
    startExecution();
    var policy = ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE;
    WorkflowExecution child = startChild(workflowId, policy);
    WorkflowExecution grandchild = startChild(child.getWorkflowId(), policy);
    writeChildRecord(child, "child");
    writeRecord(ACTIVITY, "root");

    resetCurrentRun(/* usesLastTask= */ isInherited);
    writeChildRecord(grandchild, "grandchild");
    writeRecord(ACTIVITY, "reset");
    endRun("completed");

    assertThat(readStream(worker.getStreamName(currentRun)))
        .isEqualTo(
            isInherited
                ? List.of("child", "root", "grandchild", "reset", "end:completed")
                : List.of("reset", "end:completed"));
  }

  @Test
  void abandonedChildKeepsItsOwnStreamThroughAResetOfItsRoot() {
    startWorker(FAST_RESOLVER);
    startExecution();
    WorkflowExecution child = startChild(workflowId, ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON);
    writeChildRecord(child, "before");
    writeRecord(ACTIVITY, "root");
    endRun("terminated");

    resetCurrentRun(/* usesLastTask= */ true);
    writeChildRecord(child, "after");
    worker.getClient().newUntypedWorkflowStub(child.getWorkflowId()).terminate("test");
    endRun("completed");

    assertThat(readStream(worker.getStreamName(child)))
        .containsExactly("before", "after", "end:terminated");
    assertThat(readStream(worker.getStreamName(currentRun)))
        .containsExactly("root", "end:completed");
  }

  /** The test resets only to a run's first task, so a reset discards exactly that run's records. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eachExecutionEndsWithItsSurvivingRecords(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    startWorker(FAST_RESOLVER);
    List<Runnable> zombies = new ArrayList<>();
    for (int executionIndex = 0; executionIndex < 4; executionIndex++) {
      String firstName = StreamNames.pinGeneration(baseName, startExecution().getRunId());
      List<String> expected = new ArrayList<>();
      int runStartIndex = 0;
      for (int index = 0; index < 8; index++) {
        WriterKind kind = List.of(WriterKind.values()).get(random.nextInt(3));
        switch (random.nextInt(6)) {
          case 0 -> {
            endRun("continued");
            runStartIndex = expected.size();
          }
          case 1 -> {
            resetCurrentRun();
            expected.subList(runStartIndex, expected.size()).clear();
          }
          case 2 -> {
            zombies.forEach(Runnable::run);
            zombies.clear();
          }
          default -> {
            expected.add("record " + executionIndex + "." + index);
            writeRecord(kind, expected.get(expected.size() - 1));
          }
        }
      }
      zombies.add(startZombie(ACTIVITY, "zombie " + executionIndex));
      String reason = List.of("completed", "failed", "terminated").get(random.nextInt(3));
      endRun(reason);

      expected.add("end:" + reason);
      String name = worker.getStreamName(currentRun);
      assertThat(readStream(name)).isEqualTo(expected);
      assertThat(readStream(firstName)).isEqualTo(expected);
      assertThat(readStream(baseName)).isEqualTo(expected);
      if (random.nextBoolean()) {
        deleteStream(name);
      }
    }
    zombies.forEach(Runnable::run);
  }

  private void continueRuns(int runCount) {
    for (int index = 0; index < runCount; index++) {
      endRun("continued");
    }
  }

  private void writeChildRecord(WorkflowExecution child, String record) {
    AtomicBoolean hasWritten = new AtomicBoolean();
    worker.addScript("write " + record, () -> EpochStream.write(record));
    worker.addScript(
        "signal " + record,
        () -> {
          TestWorker.runActivity("write " + record);
          hasWritten.set(true);
        });
    var stub = worker.getClient().newUntypedWorkflowStub(child.getWorkflowId());
    stub.signal("runInSignal", "signal " + record);
    poll().untilTrue(hasWritten);
  }

  private WorkflowExecution startChild(String parentId, ParentClosePolicy policy) {
    CompletableFuture<WorkflowExecution> child = new CompletableFuture<>();
    worker.addScript(
        "start child of " + parentId,
        () -> {
          var options = ChildWorkflowOptions.newBuilder().setParentClosePolicy(policy).build();
          var stub = Workflow.newUntypedChildWorkflowStub("ScriptedWorkflow", options);
          stub.executeAsync(Void.class, "main");
          child.complete(stub.getExecution().get());
        });
    var parent = worker.getClient().newUntypedWorkflowStub(parentId);
    parent.signal("runInSignal", "start child of " + parentId);
    poll().until(child::isDone);
    return child.join();
  }
}
