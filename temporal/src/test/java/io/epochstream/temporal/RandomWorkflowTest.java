package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.client.WorkflowNotFoundException;
import io.temporal.client.WorkflowStub;
import io.temporal.workflow.Async;
import io.temporal.workflow.CancellationScope;
import io.temporal.workflow.ChildWorkflowCancellationType;
import io.temporal.workflow.ChildWorkflowOptions;
import io.temporal.workflow.CompletablePromise;
import io.temporal.workflow.Promise;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random workflows while signals arrive and the worker evicts them, and expects their records
 * in program order.
 */
@EnabledIfSystemProperty(named = "audit.large", matches = "true")
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class RandomWorkflowTest extends TemporalTestBase {
  private static final int STEP_COUNT = 14;
  private static final String PARALLEL_RECORD = "parallel activity";

  private final List<String> expectedRecords = new ArrayList<>();

  private record Step(int failureCount, ChildWorkflowCancellationType type, int kind) {}

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("audit.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("audit.seedCount", 40));
  }

  static LongStream listSeedsThatEndInEarlyResumption() {
    return listSeeds().filter(seed -> endsInEarlyResumption(generateSteps(new Random(seed))));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recordsAppearOnceInProgramOrder(long seed) throws Exception {
    checkRandomWorkflow(seed, /* sendsSignals= */ true);
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("listSeedsThatEndInEarlyResumption")
  void evictedWorkflowCanCompleteInAnEarlyResumption(long seed) throws Exception {
    checkRandomWorkflow(seed, /* sendsSignals= */ false);
  }

  private void checkRandomWorkflow(long seed, boolean sendsSignals) throws Exception {
    Random random = new Random(seed);
    worker.addScript("signal", () -> {});
    worker.addScript("waiting child", () -> Workflow.await(() -> false));
    worker.addScript(PARALLEL_RECORD, () -> writeAndFail(PARALLEL_RECORD, 2));
    List<Step> generatedSteps = generateSteps(random);
    List<Runnable> steps = new ArrayList<>();
    for (int index = 0; index < STEP_COUNT; index++) {
      steps.add(createStep(generatedSteps.get(index), index));
    }
    int parallelIndex = random.nextInt(STEP_COUNT);
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              steps.subList(0, parallelIndex).forEach(Runnable::run);
              Promise<Void> parallel =
                  Async.procedure(() -> TestWorker.runActivity(PARALLEL_RECORD));
              steps.subList(parallelIndex, STEP_COUNT).forEach(Runnable::run);
              parallel.get();
              if (sendsSignals && endsInEarlyResumption(generatedSteps)) {
                // The SDK fails a task for good if its workflow completes in an early resumption
                // and a signal follows in the same task.
                Workflow.sleep(1);
              }
            });
    expectedRecords.add("end:completed");

    var records = new FutureTask<List<String>>(this::readStream);
    new Thread(records, "reader").start();
    try {
      for (int count = 0; count < 30 && !records.isDone(); count++) {
        Thread.sleep(random.nextInt(300));
        if (random.nextBoolean()) {
          worker.evictWorkflows();
        } else if (sendsSignals) {
          workflow.signal("runInSignal", "signal");
        }
      }
    } catch (WorkflowNotFoundException e) {
      workflow.getResult(Void.class); // The workflow ended before a signal.
    }
    assertThat(records.get())
        .as("seed %d", seed)
        .containsOnlyOnce(PARALLEL_RECORD)
        .filteredOn(record -> !record.equals(PARALLEL_RECORD))
        .isEqualTo(expectedRecords);
  }

  @Test
  void workflowThatCompletesInAnEarlyResumptionKeepsItsLastRecord() {
    replaceWorker(
        createPluginBuilder(),
        TestInterceptors.rewriteRequests(
            RespondWorkflowTaskCompletedRequest.class,
            completion -> {
              worker.evictWorkflows();
              return completion;
            }));
    worker.addScript("waiting child", () -> Workflow.await(() -> false));
    startWorkflow(
        () -> {
          EpochStream.write("first");
          cancelChild(ChildWorkflowCancellationType.WAIT_CANCELLATION_REQUESTED);
          EpochStream.write("last");
        });

    assertThat(readStream()).containsExactly("first", "last", "end:completed");
  }

  private static List<Step> generateSteps(Random random) {
    var types = ChildWorkflowCancellationType.values();
    List<Step> steps = new ArrayList<>();
    for (int index = 0; index < STEP_COUNT; index++) {
      int failureCount = random.nextInt(4) == 0 ? 1 : 0;
      steps.add(new Step(failureCount, types[random.nextInt(types.length)], random.nextInt(8)));
    }
    return steps;
  }

  /** Returns whether the last step that blocks ends in an {@link EarlyResumption}. */
  private static boolean endsInEarlyResumption(List<Step> steps) {
    return steps.stream()
        .filter(step -> step.kind() != 3 && step.kind() != 4)
        .reduce((earlier, later) -> later)
        .filter(
            step ->
                step.kind() > 5
                    || (step.kind() == 5
                        && step.type()
                            == ChildWorkflowCancellationType.WAIT_CANCELLATION_REQUESTED))
        .isPresent();
  }

  private Runnable createStep(Step step, int index) {
    int failureCount = step.failureCount();
    return switch (step.kind()) {
      case 0 -> addWritingStep("activity " + index, failureCount, TestWorker::runActivity);
      case 1 ->
          addWritingStep(
              "local activity " + index,
              failureCount,
              name -> TestWorker.runLocalActivity(name, Duration.ofSeconds(5)));
      case 2 -> addWritingStep("child " + index, 0, TestWorker::runChild);
      case 3, 4 -> addWritingStep("code " + index, 0, EpochStream::write);
      case 5 -> () -> cancelChild(step.type());
      default -> () -> cancelChild(ChildWorkflowCancellationType.WAIT_CANCELLATION_REQUESTED);
    };
  }

  private Runnable addWritingStep(String record, int failureCount, Consumer<String> runner) {
    expectedRecords.add(record);
    worker.addScript(record, () -> writeAndFail(record, failureCount));
    return () -> runner.accept(record);
  }

  private static void writeAndFail(String record, int failureCount) {
    EpochStream.write(record);
    checkState(
        failureCount == 0 || TestWorker.getActivityAttempt() > failureCount, "injected failure");
  }

  private static void cancelChild(ChildWorkflowCancellationType type) {
    var options = ChildWorkflowOptions.newBuilder().setCancellationType(type).build();
    var child = Workflow.newChildWorkflowStub(TestWorker.ScriptedWorkflow.class, options);
    CompletablePromise<Void> result = Workflow.newPromise();
    CancellationScope scope =
        Workflow.newCancellationScope(
            () -> result.completeFrom(Async.procedure(child::runScript, "waiting child")));
    scope.run();
    Workflow.getWorkflowExecution(child).get();
    scope.cancel();
    result.exceptionally(failure -> null).get();
  }
}
