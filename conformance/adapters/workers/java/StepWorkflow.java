import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.temporal.EpochStream;
import io.temporal.activity.ActivityCancellationType;
import io.temporal.activity.ActivityOptions;
import io.temporal.activity.LocalActivityOptions;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.common.RetryOptions;
import io.temporal.failure.ActivityFailure;
import io.temporal.failure.ApplicationFailure;
import io.temporal.failure.CanceledFailure;
import io.temporal.workflow.Async;
import io.temporal.workflow.CancellationScope;
import io.temporal.workflow.ChildWorkflowOptions;
import io.temporal.workflow.ContinueAsNewOptions;
import io.temporal.workflow.Promise;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

@WorkflowInterface
public interface StepWorkflow {
  @WorkflowMethod(name = "runSteps")
  void runSteps(JsonNode steps);

  final class Implementation implements StepWorkflow {
    private static final Duration TASK_TIMEOUT = Duration.ofSeconds(2);
    private static final RetryOptions UNLIMITED_RETRIES =
        RetryOptions.newBuilder()
            .setInitialInterval(Duration.ofMillis(50))
            .setBackoffCoefficient(1)
            .build();

    @Override
    public void runSteps(JsonNode steps) {
      steps.forEach(this::runStep);
    }

    private void runStep(JsonNode step) {
      switch (step.get("operation").asText()) {
        case "activity" -> runActivity(step);
        case "localActivity" -> runLocalActivity(step);
        case "sleep" -> Workflow.sleep(step.get("durationMs").asLong());
        case "parallel" -> runBranches(step.get("branches"));
        case "cancel" -> runAndCancel(step);
        case "child" -> runChild(step);
        case "continueAsNew" -> continueAsNew(step);
        case "fail" -> failEarlyAttempts(step.get("failureCount").asInt());
        case "workflowWrite" -> writeRecord();
        default -> throw new IllegalArgumentException("unknown operation in " + step);
      }
    }

    private static void runActivity(JsonNode step) {
      var options =
          ActivityOptions.newBuilder()
              .setTaskQueue(step.get("taskQueue").asText())
              .setStartToCloseTimeout(Duration.ofMillis(step.get("timeoutMs").asLong()))
              .setRetryOptions(UNLIMITED_RETRIES)
              .setCancellationType(ActivityCancellationType.TRY_CANCEL);
      Workflow.newActivityStub(StepActivities.class, options.build()).writeRecords(step);
    }

    private static void runLocalActivity(JsonNode step) {
      var options = LocalActivityOptions.newBuilder().setStartToCloseTimeout(Duration.ofMinutes(1));
      Workflow.newLocalActivityStub(StepActivities.class, options.build())
          .sleep(step.get("durationMs").asLong());
    }

    private void runBranches(JsonNode branches) {
      List<Promise<Void>> results = new ArrayList<>();
      branches.forEach(branch -> results.add(Async.procedure(() -> runSteps(branch))));
      Promise.allOf(results).get();
    }

    private void runAndCancel(JsonNode step) {
      List<Promise<Void>> results = new ArrayList<>();
      CancellationScope scope =
          Workflow.newCancellationScope(
              () -> results.add(Async.procedure(() -> runSteps(step.get("steps")))));
      scope.run();
      Workflow.sleep(step.get("afterMs").asLong());
      scope.cancel();
      try {
        results.get(0).get();
      } catch (ActivityFailure e) {
        if (!(e.getCause() instanceof CanceledFailure)) {
          throw e;
        }
      } catch (CanceledFailure e) {
        // The scope was canceled between two activities.
      }
    }

    private static void runChild(JsonNode step) {
      boolean isAbandoned = step.path("isAbandoned").asBoolean();
      int maximumAttempts = step.path("maximumAttempts").asInt(1);
      var options =
          ChildWorkflowOptions.newBuilder()
              .setTaskQueue(step.get("taskQueue").asText())
              .setWorkflowTaskTimeout(TASK_TIMEOUT)
              .setParentClosePolicy(
                  isAbandoned
                      ? ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON
                      : ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE);
      if (maximumAttempts > 1) {
        options.setRetryOptions(
            UNLIMITED_RETRIES.toBuilder().setMaximumAttempts(maximumAttempts).build());
      }
      var child = Workflow.newUntypedChildWorkflowStub("runSteps", options.build());
      Promise<Void> result = child.executeAsync(Void.class, step.get("steps"));
      (isAbandoned || step.path("isUnawaited").asBoolean() ? child.getExecution() : result).get();
    }

    private static void continueAsNew(JsonNode step) {
      var options =
          ContinueAsNewOptions.newBuilder()
              .setTaskQueue(step.get("taskQueue").asText())
              .setWorkflowTaskTimeout(TASK_TIMEOUT);
      Workflow.continueAsNew(options.build(), step.get("steps"));
    }

    private static void failEarlyAttempts(int failureCount) {
      if (Workflow.getInfo().getAttempt() <= failureCount) {
        throw ApplicationFailure.newFailure("injected failure", "Injected");
      }
    }

    private static void writeRecord() {
      String attemptId = Workflow.randomUUID().toString();
      EpochStream.write(Map.of("attemptId", attemptId, "index", 0));
      Workflow.upsertMemo(Map.of("workflowWrite", attemptId));
    }
  }
}
