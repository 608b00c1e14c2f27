package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.failure.ActivityFailure;
import io.temporal.testing.TestActivityEnvironment;
import io.temporal.testing.TestEnvironmentOptions;
import io.temporal.testing.TestWorkflowEnvironment;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactoryOptions;
import io.temporal.workflow.Workflow;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InMemoryOutputTest {
  private final InMemoryOutput output = new InMemoryOutput();

  record Token(String text) {}

  @Test
  void recordsOfAnAttemptThatReturnsAreCommitted() {
    String result =
        output.callAttempt(
            () -> {
              EpochStream.write(Map.of("text", "Hel"));
              Consumer<Object> writer = EpochStream.getWriter();
              CompletableFuture.runAsync(() -> writer.accept(new Token("lo"))).join();
              assertThat(output.getRecords(Token.class)).isEmpty();
              return "result";
            });

    assertThat(result).isEqualTo("result");
    assertThat(output.getRecords(Token.class)).containsExactly(new Token("Hel"), new Token("lo"));
    assertThat(output.getWithdrawnRecords(Object.class)).isEmpty();
  }

  @Test
  void savepointWithdrawsOnlyItsOwnRecords() {
    output.runAttempt(
        () -> {
          Consumer<Object> outerWriter = EpochStream.getWriter();
          Runnable failingBlock =
              () -> {
                outerWriter.accept("x");
                Consumer<Object> innerWriter = EpochStream.getWriter();
                CompletableFuture.runAsync(() -> outerWriter.accept("parallel")).join();
                CompletableFuture.runAsync(() -> innerWriter.accept("y")).join();
                EpochStream.runInSavepoint(() -> EpochStream.write("z"));
                throw new IllegalStateException("injected failure");
              };
          assertThatThrownBy(() -> EpochStream.runInSavepoint(failingBlock))
              .hasMessage("injected failure");
          EpochStream.runInSavepoint(() -> EpochStream.write("kept"));
          assertThatThrownBy(() -> EpochStream.saveCheckpoint(1))
              .hasMessageContaining("needs an earlier restoreCheckpoint");
          assertThatThrownBy(() -> EpochStream.restoreCheckpoint(Integer.class))
              .hasMessageContaining("before any write");
        });

    assertThat(output.getRecords(String.class)).containsExactly("parallel", "kept");
    assertThat(output.getWithdrawnRecords(String.class)).containsExactly("x", "y", "z");
    assertThatThrownBy(() -> EpochStream.runInSavepoint(() -> {}))
        .hasMessageContaining("requires an activity thread");
  }

  @Test
  void valueThatIsNotJsonThrowsAndStoresNothing() {
    output.runAttempt(
        () -> {
          assertThatThrownBy(() -> EpochStream.write(List.of("valid", new Object())))
              .isInstanceOf(IllegalArgumentException.class)
              .hasMessageContaining("not serializable as JSON");
          EpochStream.write("later");
        });

    assertThat(output.getRecords(Object.class)).containsExactly("later");
  }

  @Test
  void writeOutsideAnAttemptThrowsAndStoresNothing() {
    Consumer<Object> writer = output.callAttempt(EpochStream::getWriter);

    assertThatThrownBy(() -> writer.accept("late"))
        .isInstanceOf(IllegalStateException.class)
        .hasMessage("write after the activity method returned");
    assertThatThrownBy(() -> EpochStream.write("outside"))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("InMemoryOutput");
    assertThat(output.getRecords(Object.class)).isEmpty();
    assertThat(output.getWithdrawnRecords(Object.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(classes = {ActivityEnvironmentCheck.class, WorkflowEnvironmentCheck.class})
  void worksInTemporalsTestEnvironment(Class<?> mainClass, @TempDir Path directory)
      throws Exception {
    JavaPrograms.assertProgramSucceeds(
        directory, JavaPrograms.TESTING_SDK_CLASS_PATH, mainClass.getName());
  }

  private static TestEnvironmentOptions createOptions(InMemoryOutput output) {
    return TestEnvironmentOptions.newBuilder()
        .setWorkerFactoryOptions(
            WorkerFactoryOptions.newBuilder()
                .setWorkerInterceptors(output)
                // Each task replays the history.
                .setWorkflowCacheSize(0)
                .build())
        .build();
  }

  private static void writeOrFail(String name) {
    EpochStream.write(name);
    if (name.equals("failed")) {
      throw new IllegalStateException("injected failure");
    }
  }

  static final class ActivityEnvironmentCheck {
    private ActivityEnvironmentCheck() {}

    public static void main(String[] arguments) {
      var output = new InMemoryOutput();
      var environment = TestActivityEnvironment.newInstance(createOptions(output));
      try {
        environment.registerActivitiesImplementations(
            (TestWorker.ScriptedActivity) InMemoryOutputTest::writeOrFail);
        var activity = environment.newActivityStub(TestWorker.ScriptedActivity.class);

        assertThatThrownBy(() -> activity.runScript("failed")).isInstanceOf(ActivityFailure.class);
        activity.runScript("completed");

        assertThat(output.getRecords(String.class)).containsExactly("completed");
        assertThat(output.getWithdrawnRecords(String.class)).containsExactly("failed");
      } finally {
        environment.close();
      }
      // The environment leaves threads running.
      System.exit(0);
    }
  }

  static final class WorkflowEnvironmentCheck {
    private WorkflowEnvironmentCheck() {}

    public static void main(String[] arguments) {
      var output = new InMemoryOutput();
      try (var environment = TestWorkflowEnvironment.newInstance(createOptions(output))) {
        Worker worker = environment.newWorker("queue");
        worker.registerWorkflowImplementationTypes(WritingWorkflow.class);
        worker.registerActivitiesImplementations(
            (TestWorker.ScriptedActivity) InMemoryOutputTest::writeOrFail);
        environment.start();
        var options = WorkflowOptions.newBuilder().setTaskQueue("queue").build();
        WorkflowStub workflow =
            environment.getWorkflowClient().newUntypedWorkflowStub("ScriptedWorkflow", options);

        workflow.start("activity");
        workflow.getResult(Void.class);
        workflow.query("writeInQuery", String.class);

        assertThat(output.getRecords(String.class)).containsExactly("first", "activity", "finally");
      }
    }
  }

  public static final class WritingWorkflow implements TestWorker.ScriptedWorkflow {
    @Override
    public void runScript(String name) {
      try {
        EpochStream.write("first");
        TestWorker.runActivity(name);
        Workflow.sleep(Duration.ofDays(1));
      } finally {
        EpochStream.write("finally");
      }
    }

    @Override
    public void runInSignal(String name) {}

    @Override
    public String writeInQuery() {
      EpochStream.write("query");
      return "result";
    }

    @Override
    public void writeInUpdate(boolean valid) {}

    @Override
    public void writeInValidator(boolean valid) {}
  }
}
