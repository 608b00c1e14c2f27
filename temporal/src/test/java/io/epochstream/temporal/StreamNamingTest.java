package io.epochstream.temporal;

import static io.epochstream.temporal.TestWorker.runActivity;
import static io.epochstream.temporal.TestWorker.runChild;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.FencedException;
import io.epochstream.client.StreamAdmin;
import io.epochstream.client.StreamReader;
import io.epochstream.protocol.Epoch;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.client.WorkflowStub;
import io.temporal.workflow.Async;
import io.temporal.workflow.ChildWorkflowOptions;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class StreamNamingTest extends TemporalTestBase {
  private volatile String answer = "first";

  @Test
  void eachExecutionOfAWorkflowIdHasItsOwnStream() {
    worker.addScript("write", () -> EpochStream.write(answer));
    WorkflowStub first =
        startWorkflow(
            () -> {
              runChild("write");
              runActivity("write");
              Workflow.continueAsNew("write");
            });
    first.getResult(Void.class);
    answer = "second";
    WorkflowStub second = submitWorkflow(options -> options);
    second.getResult(Void.class);

    assertThat(getStreamName(first)).isEqualTo(workflowId);
    assertThat(getStreamName(second))
        .isEqualTo(workflowId + "~" + second.getExecution().getRunId());
    assertThat(worker.getStreamName(second.getExecution().toBuilder().clearRunId().build()))
        .isEqualTo(getStreamName(second));
    assertThat(readStream()).containsExactly("first", "first", "first", "end:completed");
    assertThat(readStream(getStreamName(second)))
        .containsExactly("second", "second", "second", "end:completed");
  }

  @Test
  void executionKeepsItsStreamWhenThatOfATerminatedPredecessorIsDeleted() {
    Runnable script =
        () -> {
          EpochStream.write(answer);
          Workflow.await(() -> false);
        };
    WorkflowStub first = startWorkflow(script);
    waitForCommit("first");
    first.terminate("test");
    answer = "second";
    WorkflowStub second = submitWorkflow(options -> options);
    try (StreamReader reader = client.openReader(getStreamName(second))) {
      assertThat(readUntil(reader, "second")).containsExactly("second");

      client.getAdmin().deleteStream(workflowId, StreamAdmin.ANY_INCARNATION).join();
      replaceWorker(createPluginBuilder());
      worker.addScript("main", script);
      worker.addScript("signal", () -> EpochStream.write("signal"));
      worker.start();
      worker.getClient().newUntypedWorkflowStub(workflowId).signal("runInSignal", "signal");

      assertThat(readUntil(reader, "signal")).containsExactly("signal");
    }
  }

  @Test
  void concurrentLookupsAgreeAndASilentWorkflowEndsItsReaders() {
    worker.addScript("main", () -> {});
    WorkflowStub workflow = submitWorkflow(options -> options);
    var lookups =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> getStreamName(workflow), task -> new Thread(task).start()))
            .limit(8)
            .toList();
    assertThat(lookups).map(CompletableFuture::join).containsOnly(workflowId);

    worker.start();

    assertThat(readStream()).containsExactly("end:completed");
  }

  @Test
  void lookupDoesNotRecreateADeletedStreamWhoseNameTheNextExecutionReuses() {
    WorkflowStub first = startWorkflow(() -> EpochStream.write(answer));
    assertThat(readStream()).containsExactly("first", "end:completed");
    client.getAdmin().deleteStream(workflowId, StreamAdmin.ANY_INCARNATION).join();
    assertThatThrownBy(() -> getStreamName(first)).isInstanceOf(FencedException.class);

    answer = "second";
    WorkflowStub second =
        submitWorkflow(options -> options.setWorkflowTaskTimeout(Duration.ofSeconds(3)));

    assertThat(getStreamName(second)).isEqualTo(workflowId);
    assertThat(readStream()).containsExactly("second", "end:completed");
    assertThat(getStreamName(first)).isNotEqualTo(workflowId);
  }

  @Test
  void eachResetOfAnEndedWorkflowHasItsOwnStream() {
    WorkflowStub workflow = startWorkflow(() -> EpochStream.write(answer));
    assertThat(readStream()).containsExactly("first", "end:completed");
    answer = "second";
    WorkflowExecution second = resetToFirstTask(workflow);
    String secondName = worker.getStreamName(second);
    assertThat(readStream(secondName)).containsExactly("second", "end:completed");
    answer = "third";
    WorkflowExecution third = resetToFirstTask(workflow);

    assertThat(readStream(worker.getStreamName(third))).containsExactly("third", "end:completed");
    assertThat(getStreamName(workflow)).isEqualTo(workflowId);
    assertThat(worker.getStreamName(second)).isEqualTo(secondName);
  }

  @Test
  void childThatOutlivesItsRootContinuesInItsOwnStream() {
    String childId = workflowId + "/child";
    worker.addScript("child", () -> Workflow.await(() -> false));
    worker.addScript("signal", () -> EpochStream.write("after the root"));
    startWorkflow(
        () -> {
          var options =
              ChildWorkflowOptions.newBuilder()
                  .setWorkflowId(childId)
                  .setParentClosePolicy(ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON);
          var child =
              Workflow.newChildWorkflowStub(TestWorker.ScriptedWorkflow.class, options.build());
          Async.procedure(child::runScript, "child");
          Workflow.getWorkflowExecution(child).get();
          EpochStream.write("root");
        });
    assertThat(readStream()).containsExactly("root", "end:completed");

    WorkflowStub child = worker.getClient().newUntypedWorkflowStub(childId);
    child.signal("runInSignal", "signal");
    child.cancel();

    assertThat(readStream(childId)).containsExactly("after the root", "end:canceled");
  }

  @Test
  void runningWorkflowContinuesAStreamWithAVersion1Reference() {
    worker.addScript("main", () -> EpochStream.write("after the upgrade"));
    WorkflowStub workflow = submitWorkflow(options -> options);
    AttemptWriter writer =
        client.openAttempt(
            AttemptSpec.builder(workflowId, new Epoch(1, 3, 1), System.currentTimeMillis())
                .reference(
                    "temporal1/default/" + workflow.getExecution().getRunId() + "/" + workflowId)
                .build());
    writer.append("\"before the upgrade\"");
    writer.prepare();
    writer.commit();

    worker.start();

    assertThat(readStream())
        .containsExactly("before the upgrade", "after the upgrade", "end:completed");
  }

  /** Temporal accepts ids of up to 1,000 bytes. The second prefix makes an invalid name of one. */
  @ParameterizedTest
  @ValueSource(strings = {"", "a prefix of more than twenty-four bytes\t/"})
  void workflowIdOfTheMaximumLengthHasAStream(String prefix) {
    replaceWorker(createPluginBuilder().streamNamer(id -> prefix + id));
    String longId = workflowId + "-" + "é".repeat(479);
    worker.addScript("main", () -> runActivity("write"));
    worker.addScript("write", () -> EpochStream.write(answer));
    worker.start();

    for (String record : List.of("first", "second")) {
      answer = record;
      WorkflowStub workflow = submitWorkflow(options -> options.setWorkflowId(longId));
      workflow.getResult(Void.class);
      assertThat(readStream(getStreamName(workflow))).containsExactly(record, "end:completed");
    }
  }

  private String getStreamName(WorkflowStub workflow) {
    return worker.getStreamName(workflow.getExecution());
  }
}
