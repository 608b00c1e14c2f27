package io.epochstream.temporal;

import static io.epochstream.temporal.TestWorker.runActivity;
import static io.epochstream.temporal.TestWorker.runChild;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.protocol.Epoch;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.grpc.ClientInterceptor;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.client.WorkflowStub;
import io.temporal.client.WorkflowUpdateException;
import io.temporal.worker.WorkerFactory;
import io.temporal.workflow.Async;
import io.temporal.workflow.ChildWorkflowOptions;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class WorkflowOutputTest extends TemporalTestBase {
  private final AtomicInteger executionCount = new AtomicInteger();

  @Test
  void failedWorkflowTasksLeaveNoOutputEvenIfTheRetryIsSilent() {
    startWorkflow(
        options -> options.setWorkflowTaskTimeout(Duration.ofSeconds(2)),
        () -> {
          if (executionCount.incrementAndGet() <= 2) {
            EpochStream.write("failed");
            throw new IllegalStateException("injected failure");
          }
          Workflow.sleep(1);
          EpochStream.write("next task");
        });
    assertThat(readStream()).containsExactly("next task", "end:completed");
  }

  @Test
  void rejectedCompletionIsWithdrawnAndDoesNotCloseTheStream() {
    CountDownLatch running = new CountDownLatch(1);
    CountDownLatch signaled = new CountDownLatch(1);
    worker.addScript("signal", () -> EpochStream.write("signal"));
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              EpochStream.write("execution " + executionCount.incrementAndGet());
              running.countDown();
              awaitLatch(signaled);
            });
    awaitLatch(running);
    workflow.signal("runInSignal", "signal");
    signaled.countDown();
    assertThat(readStream()).containsExactly("signal", "execution 2", "end:completed");
  }

  @Test
  void replayQueriesAndValidatorsWriteNothing() {
    Runnable script =
        () -> {
          EpochStream.write("start");
          Workflow.await(() -> false);
        };
    startWorkflow(options -> options.setDisableEagerExecution(false), script);
    waitForCommit("start");
    replaceWorker(createPluginBuilder());
    worker.addScript("main", script);
    worker.start();

    WorkflowStub workflow = worker.getClient().newUntypedWorkflowStub(workflowId);
    assertThat(workflow.query("writeInQuery", String.class)).isEqualTo("result");
    for (int round = 0; round < 2; round++) {
      assertThatThrownBy(() -> workflow.update("writeInUpdate", Void.class, false))
          .isInstanceOf(WorkflowUpdateException.class);
      workflow.update("writeInUpdate", Void.class, true);
    }
    workflow.cancel();
    assertThat(readStream()).containsExactly("start", "update", "update", "end:canceled");
  }

  @Test
  void childOutputPrecedesTheParentsReaction() {
    worker.addScript("activity", () -> EpochStream.write("child activity"));
    worker.addScript(
        "child",
        () -> {
          runActivity("activity");
          Workflow.continueAsNew("continued child");
        });
    worker.addScript("continued child", () -> EpochStream.write("child"));
    startWorkflow(
        () -> {
          EpochStream.write("before");
          runChild("child");
          EpochStream.write("after");
        });
    assertThat(readStream())
        .containsExactly("before", "child activity", "child", "after", "end:completed");
  }

  @Test
  void finallyBlockOfAnEvictedWorkflowWritesNothing() {
    ClientInterceptor evictBeforeCompletion =
        TestInterceptors.rewriteRequests(
            RespondWorkflowTaskCompletedRequest.class,
            request -> {
              worker.evictWorkflows();
              return request;
            });
    replaceWorker(createPluginBuilder(), evictBeforeCompletion);

    startWorkflow(
        () -> {
          try {
            EpochStream.write("start");
            Workflow.sleep(1);
          } finally {
            EpochStream.write("finally");
          }
        });

    assertThat(readStream()).containsExactly("start", "finally", "end:completed");
  }

  /** The SDK destroys the other thread, whose {@code finally} block belongs to no task. */
  @Test
  void onlyTheThreadThatEndsARunWritesInItsFinallyBlock() {
    Runnable startBlockedThread =
        () -> {
          Async.procedure(
              () -> {
                try {
                  Workflow.await(() -> false);
                } finally {
                  EpochStream.write("other thread");
                }
              });
          Workflow.sleep(1);
        };
    worker.addScript("second run", startBlockedThread);
    startWorkflow(
        () -> {
          startBlockedThread.run();
          try {
            Workflow.continueAsNew("second run");
          } finally {
            EpochStream.write("main thread");
          }
        });

    assertThat(readStream()).containsExactly("main thread", "end:completed");
  }

  @Test
  void streamClosesIfOnlyAChildWrote() {
    worker.addScript("child", () -> EpochStream.write("child"));
    startWorkflow(() -> runChild("child"));
    assertThat(readStream()).containsExactly("child", "end:completed");
  }

  @Test
  void childCanOwnASeparateNamedStream() {
    replaceWorker(
        createPluginBuilder().separateChildStreams(true).streamNamer(id -> "named/" + id));
    worker.addScript("child", () -> EpochStream.write("child"));
    startWorkflow(
        () -> {
          var options =
              ChildWorkflowOptions.newBuilder().setWorkflowId(workflowId + "/child").build();
          Workflow.newChildWorkflowStub(TestWorker.ScriptedWorkflow.class, options)
              .runScript("child");
          EpochStream.write("parent");
        });
    assertThat(readStream("named/" + workflowId + "/child"))
        .containsExactly("child", "end:completed");
    assertThat(readStream("named/" + workflowId)).containsExactly("parent", "end:completed");
  }

  @Test
  void workflowWithoutOutputDoesNotNeedTheCluster() {
    EpochStreamPlugin plugin = createPluginBuilder().build();
    worker.close();
    worker = new TestWorker(servers.getTemporalTarget(), plugin, workflowId);
    worker.addScript("main", () -> runActivity("silent"));
    worker.addScript("silent", executionCount::incrementAndGet);
    worker.start();
    plugin.getClient().close();
    submitWorkflow(options -> options).getResult(Void.class);
    assertThat(executionCount).hasValue(1);
  }

  @Test
  void refusedWriteBlocksTheWorkflowTasksCompletion() {
    worker.addScript("signal", () -> EpochStream.write("refused"));
    WorkflowStub workflow =
        startWorkflow(
            options -> options.setWorkflowTaskTimeout(Duration.ofSeconds(2)),
            () -> {
              EpochStream.write("start");
              Workflow.await(() -> false);
            });
    waitForCommit("start");
    long eventCount = worker.getClient().streamHistory(workflowId).count();
    // An attempt of a later run fences the task.
    AttemptWriter later =
        client.openAttempt(
            AttemptSpec.builder(
                    worker.getStreamName(workflow.getExecution()),
                    new Epoch(1, 1, 1),
                    System.currentTimeMillis())
                .build());
    later.append("1");
    later.flush();
    workflow.signal("runInSignal", "signal");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                worker
                    .getClient()
                    .streamHistory(workflowId)
                    .skip(eventCount)
                    .anyMatch(HistoryEvent::hasWorkflowTaskTimedOutEventAttributes));
    assertThat(worker.getClient().streamHistory(workflowId).skip(eventCount))
        .noneMatch(HistoryEvent::hasWorkflowTaskCompletedEventAttributes);
  }

  @Test
  void misconfigurationIsRejected() {
    assertThatThrownBy(() -> EpochStream.write("record"))
        .hasMessageContaining("requires a workflow or activity thread");
    worker.start();
    assertThatThrownBy(WorkerFactory.newInstance(worker.getClient())::start)
        .hasMessageContaining("each WorkerFactory needs its own");
  }
}
