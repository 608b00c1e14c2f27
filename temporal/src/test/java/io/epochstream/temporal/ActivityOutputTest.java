package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkState;
import static io.epochstream.temporal.TestWorker.getActivityAttempt;
import static io.epochstream.temporal.TestWorker.runActivity;
import static io.epochstream.temporal.TestWorker.runLocalActivity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.client.StreamAdmin;
import io.epochstream.client.StreamReader;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.activity.Activity;
import io.temporal.activity.ActivityOptions;
import io.temporal.activity.LocalActivityOptions;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.client.WorkflowStub;
import io.temporal.common.RetryOptions;
import io.temporal.common.converter.DataConverterException;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.workflow.Async;
import io.temporal.workflow.Promise;
import io.temporal.workflow.Workflow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class ActivityOutputTest extends TemporalTestBase {
  private final CountDownLatch resumed = new CountDownLatch(1);

  @Test
  void retryWithdrawsTheFailedAttempt() {
    worker.addScript(
        "model",
        () -> {
          EpochStream.write("attempt " + getActivityAttempt());
          awaitLatch(resumed);
          checkState(getActivityAttempt() > 1, "injected failure");
        });
    try (StreamReader reader = openProvisionalReader()) {
      startWorkflow(
          () -> {
            EpochStream.write("before");
            runActivity("model");
            EpochStream.write("after");
          });
      assertThat(readUntil(reader, "attempt 1")).endsWith("attempt 1");
      waitForCommit("before");
      resumed.countDown();
      assertThat(readUntil(reader, "end:completed"))
          .containsSubsequence("withdraw", "attempt 2", "after");
    }
    assertThat(readStream()).containsExactly("before", "attempt 2", "after", "end:completed");
  }

  @Test
  void retryContinuesFromACheckpointWithoutRolledBackRecords() {
    Runnable failingBlock =
        () -> {
          EpochStream.write("rolled back");
          throw new IllegalStateException("injected failure");
        };
    worker.addScript(
        "model",
        () -> {
          for (int index = EpochStream.restoreCheckpoint(Integer.class).orElse(0);
              index < 4;
              index++) {
            assertThatThrownBy(() -> EpochStream.runInSavepoint(failingBlock))
                .hasMessage("injected failure");
            EpochStream.write(index + " in " + getActivityAttempt());
            checkState(index != 2 || getActivityAttempt() > 1, "injected failure");
            EpochStream.saveCheckpoint(index + 1);
          }
        });
    startWorkflow(() -> runActivity("model"));
    assertThat(readStream())
        .containsExactly("0 in 1", "1 in 1", "2 in 2", "3 in 2", "end:completed");
  }

  @Test
  void parallelActivitiesSurviveEachOtherAndAWorkflowTask() {
    CountDownLatch lateStart = new CountDownLatch(1);
    worker.addScript(
        "late",
        () -> {
          awaitLatch(lateStart);
          EpochStream.write("late");
        });
    worker.addScript(
        "slow",
        () -> {
          EpochStream.write("slow 1");
          awaitLatch(resumed);
          Consumer<Object> writer = EpochStream.getWriter();
          CompletableFuture.runAsync(() -> writer.accept("slow 2")).join();
        });
    worker.addScript("fast", () -> EpochStream.write("fast"));
    startWorkflow(
        () -> {
          Promise<Void> late = Async.procedure(() -> runActivity("late"));
          Promise<Void> slow = Async.procedure(() -> runActivity("slow"));
          Async.procedure(() -> runActivity("fast")).get();
          EpochStream.write("workflow");
          Promise.allOf(late, slow).get();
        });
    waitForCommit("workflow");
    resumed.countDown();
    waitForCommit("slow 2");
    lateStart.countDown();
    assertThat(readStream())
        .containsExactly("fast", "workflow", "slow 1", "slow 2", "late", "end:completed");
  }

  @Test
  void localActivityCommitsOnceInProgramOrderDespiteAFailedWorkflowTask() {
    AtomicInteger executionCount = new AtomicInteger();
    worker.addScript(
        "local",
        () -> {
          EpochStream.write("execution " + executionCount.incrementAndGet());
          checkState(executionCount.get() > 1, "injected activity failure");
        });
    startWorkflow(
        () -> {
          EpochStream.write("before");
          runLocalActivity("local", Duration.ofMinutes(1));
          checkState(executionCount.get() > 2, "injected workflow task failure");
          EpochStream.write("after");
        });
    assertThat(readStream()).containsExactly("before", "execution 3", "after", "end:completed");
  }

  @Test
  void localActivityThatTimesOutAcrossTaskHeartbeatsIsNotCommitted() {
    AtomicInteger invocationCount = new AtomicInteger();
    startWorkflow(
        options -> options.setWorkflowTaskTimeout(Duration.ofSeconds(3)),
        () -> {
          // A workflow task timeout restarts the activity at attempt 1 while the evicted invocation
          // still retries. With shared latches, the new attempt 1 could return before its timeout.
          String scriptName = "local " + invocationCount.incrementAndGet();
          worker.addScript(scriptName, createZombieScript());
          EpochStream.write("before");
          runLocalActivity(scriptName, Duration.ofSeconds(3));
          EpochStream.write("after");
        });
    assertThat(readStream()).containsExactly("before", "retry", "after", "end:completed");
    assertThat(worker.getClient().fetchHistory(workflowId).getEvents())
        .filteredOn(HistoryEvent::hasWorkflowTaskCompletedEventAttributes)
        .hasSizeGreaterThan(1);
  }

  /** Returns a script for one invocation. Attempt 1 times out, then returns during the retry. */
  private static Runnable createZombieScript() {
    CountDownLatch retryStarted = new CountDownLatch(1);
    CountDownLatch zombieReturning = new CountDownLatch(1);
    return () -> {
      if (getActivityAttempt() == 1) {
        EpochStream.write("zombie");
        awaitLatch(retryStarted);
        zombieReturning.countDown();
      } else {
        retryStarted.countDown();
        awaitLatch(zombieReturning);
        // Lets the zombie's successful return reach the plugin first.
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        EpochStream.write("retry");
      }
    };
  }

  @Test
  void asynchronousCompletionAfterAWriteFailsTheActivity() {
    worker.addScript(
        "async",
        () -> {
          EpochStream.write("unstamped");
          Activity.getExecutionContext().doNotCompleteOnReturn();
        });
    WorkflowStub workflow = startWorkflow(() -> runActivity("async"));
    assertThatThrownBy(() -> workflow.getResult(Void.class))
        .rootCause()
        .hasMessageContaining("cannot complete asynchronously");
    assertThat(readStream()).containsExactly("end:failed");
  }

  @Test
  void replayRestoresTheNumbersOfPendingActivities() {
    AtomicInteger executionCount = new AtomicInteger();
    worker.addScript("silent", () -> {});
    worker.addScript(
        "pending",
        () -> {
          awaitLatch(resumed);
          EpochStream.write("pending");
        });
    startWorkflow(
        () -> {
          // In replay, code after a marker runs while the SDK handles the next task's events.
          Workflow.sideEffect(Integer.class, () -> 0);
          Promise<Void> first = Async.procedure(() -> runActivity("pending"));
          runLocalActivity("silent", Duration.ofMinutes(1));
          Promise<Void> second = Async.procedure(() -> runActivity("pending"));
          runActivity("silent");
          checkState(executionCount.incrementAndGet() > 1, "injected failure that forces a replay");
          EpochStream.write("replayed");
          Promise.allOf(first, second).get();
        });
    waitForCommit("replayed");
    resumed.countDown();
    assertThat(readStream()).containsExactly("replayed", "pending", "pending", "end:completed");
  }

  @Test
  void refusedWriteFailsTheActivityEvenIfItsMethodReturns() {
    worker.addScript(
        "model",
        () -> {
          awaitLatch(resumed);
          EpochStream.write("refused");
        });
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              EpochStream.write("start");
              var options =
                  ActivityOptions.newBuilder()
                      .setStartToCloseTimeout(Duration.ofMinutes(1))
                      .setRetryOptions(RetryOptions.newBuilder().setMaximumAttempts(1).build());
              Workflow.newActivityStub(TestWorker.ScriptedActivity.class, options.build())
                  .runScript("model");
            });
    waitForCommit("start");
    client.getAdmin().closeStream(workflowId, StreamAdmin.ANY_INCARNATION, "closed").join();
    resumed.countDown();
    assertThatThrownBy(() -> workflow.getResult(Void.class))
        .rootCause()
        .hasMessageContaining("StreamClosedException");
  }

  /** No other worker's resolver knows this Temporal server. */
  @Test
  void activityWithALargeResultCommitsWithoutAResolver(@TempDir Path directory) throws IOException {
    try (var temporal = TemporalDevServer.start(directory.resolve("temporal.log"))) {
      worker.close();
      worker =
          new TestWorker(
              temporal.getTarget(), createPluginBuilder().runResolver(false).build(), workflowId);
      worker.addScript("model", () -> EpochStream.write("large"));
      var options =
          ActivityOptions.newBuilder().setStartToCloseTimeout(Duration.ofMinutes(1)).build();

      startWorkflow(
          () -> {
            Workflow.newActivityStub(TestWorker.LargeResultActivity.class, options)
                .runWithResult("model", 100_000);
            EpochStream.write("after");
          });

      assertThat(readStream()).containsExactly("large", "after", "end:completed");
      worker.close();
    }
  }

  @Test
  void activityWhoseResultExceedsTemporalsLimitIsWithdrawn() {
    worker.addScript("model", () -> EpochStream.write("not completed"));
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              var options =
                  ActivityOptions.newBuilder()
                      .setStartToCloseTimeout(Duration.ofMinutes(1))
                      .build();
              Workflow.newActivityStub(TestWorker.LargeResultActivity.class, options)
                  .runWithResult("model", 3 << 20);
            });

    assertThatThrownBy(() -> workflow.getResult(Void.class))
        .rootCause()
        .hasMessageContaining("exceeds size limit");
    assertThat(readStream()).containsExactly("end:failed");
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void activityWithAnUndecodableResultAndALostCommitPrecedesItsSuccessor() {
    replaceWorker(createPluginBuilder(), TestInterceptors.dropActivityCompletionResponses());
    worker.addScript("activity", () -> EpochStream.write("completed"));

    startWorkflow(
        () -> {
          var options = ActivityOptions.newBuilder().setStartToCloseTimeout(Duration.ofMinutes(1));
          try {
            Workflow.newUntypedActivityStub(options.build())
                .execute("RunWithResult", Integer.class, "activity", 1);
          } catch (DataConverterException | IllegalArgumentException e) {
            EpochStream.write("not decoded");
          }
          Workflow.await(() -> false);
        });

    try (StreamReader reader = client.openReader(workflowId)) {
      assertThat(readUntil(reader, "not decoded")).containsExactly("completed", "not decoded");
    }
  }

  @Test
  void completionThatAProxySendsTwiceCommitsDespiteNotFound() {
    var proxy =
        WorkflowServiceStubs.newServiceStubs(
            WorkflowServiceStubsOptions.newBuilder()
                .setTarget(servers.getTemporalTarget())
                .build());
    replaceWorker(
        createPluginBuilder(),
        TestInterceptors.rewriteRequests(
            RespondActivityTaskCompletedRequest.class,
            request -> {
              proxy.blockingStub().respondActivityTaskCompleted(request);
              proxy.shutdownNow();
              return request;
            }));
    worker.addScript("activity", () -> EpochStream.write("completed"));

    startWorkflow(
        () -> {
          runActivity("activity");
          EpochStream.write("after");
        });

    assertThat(readStream()).containsExactly("completed", "after", "end:completed");
  }

  @Test
  void localActivityCommitsEvenIfItsResultCannotBeDecoded() {
    worker.addScript("local", () -> EpochStream.write("completed"));

    startWorkflow(
        () -> {
          var stub =
              Workflow.newUntypedLocalActivityStub(
                  LocalActivityOptions.newBuilder()
                      .setStartToCloseTimeout(Duration.ofMinutes(1))
                      .build());
          try {
            stub.execute("RunWithResult", Integer.class, "local", 1);
          } catch (DataConverterException | IllegalArgumentException e) {
            EpochStream.write("not decoded");
          }
        });

    assertThat(readStream()).containsExactly("completed", "not decoded", "end:completed");
  }
}
