package io.epochstream.examples.agent;

import io.epochstream.temporal.EpochStream;
import io.temporal.activity.ActivityCancellationType;
import io.temporal.activity.ActivityOptions;
import io.temporal.failure.ActivityFailure;
import io.temporal.workflow.CancellationScope;
import io.temporal.workflow.SignalMethod;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One conversation. */
@WorkflowInterface
public interface ChatWorkflow {
  @WorkflowMethod
  void runChat();

  @SignalMethod
  void askQuestion(String question);

  @SignalMethod
  void stopAnswer();

  /** Answers questions in order, and ends after an hour without one. */
  final class Implementation implements ChatWorkflow {
    private final ModelActivity model =
        Workflow.newActivityStub(
            ModelActivity.class,
            ActivityOptions.newBuilder()
                .setStartToCloseTimeout(Duration.ofMinutes(5))
                .setHeartbeatTimeout(Duration.ofSeconds(10))
                // Lets a canceled activity complete, which commits its partial answer.
                .setCancellationType(ActivityCancellationType.WAIT_CANCELLATION_COMPLETED)
                .build());
    private final Queue<String> questions = new ArrayDeque<>();
    private @Nullable CancellationScope answerScope;

    @Override
    public void runChat() {
      while (Workflow.await(Duration.ofHours(1), () -> !questions.isEmpty())) {
        answerQuestion(questions.remove());
        if (questions.isEmpty() && Workflow.getInfo().isContinueAsNewSuggested()) {
          Workflow.continueAsNew();
        }
      }
    }

    private void answerQuestion(String question) {
      EpochStream.write(new ChatEvent("question", question));
      CancellationScope scope = Workflow.newCancellationScope(() -> model.generateAnswer(question));
      answerScope = scope;
      try {
        scope.run();
      } catch (ActivityFailure e) {
        // Temporal does not retry after a cancellation request, so a stop can cause any failure.
        EpochStream.write(new ChatEvent(scope.isCancelRequested() ? "stopped" : "failed", ""));
      }
      answerScope = null;
      EpochStream.write(new ChatEvent("done", ""));
    }

    @Override
    public void askQuestion(String question) {
      if (answerScope != null || !questions.isEmpty()) {
        EpochStream.write(new ChatEvent("queued", question));
      }
      questions.add(question);
    }

    @Override
    public void stopAnswer() {
      if (answerScope != null) {
        answerScope.cancel();
      }
    }
  }
}
