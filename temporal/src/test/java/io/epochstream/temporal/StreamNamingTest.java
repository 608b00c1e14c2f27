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
import io.epochstream.protocol.StreamNames;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.workflowservice.v1.DescribeNamespaceRequest;
import io.temporal.client.WorkflowStub;
import io.temporal.workflow.Async;
import io.temporal.workflow.ChildWorkflowOptions;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.parallel.ResourceLock;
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

    assertThat(getStreamName(first)).isEqualTo(pinName(first.getExecution()));
    assertThat(getStreamName(second)).isEqualTo(pinName(second.getExecution()));
    assertThat(worker.getStreamName(second.getExecution().toBuilder().clearRunId().build()))
        .isEqualTo(getStreamName(second));
    assertThat(readStream(getStreamName(first)))
        .containsExactly("first", "first", "first", "end:completed");
    assertThat(readStream()).isEqualTo(readStream(getStreamName(second)));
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

      deleteStream(getStreamName(first));
      replaceWorker(createPluginBuilder());
      worker.addScript("main", script);
      worker.addScript("signal", () -> EpochStream.write("signal"));
      worker.start();
      worker.getClient().newUntypedWorkflowStub(workflowId).signal("runInSignal", "signal");

      assertThat(readUntil(reader, "signal")).containsExactly("signal");
    }
  }

  /** A process reads the namespace's id during its lookup. */
  @Test
  void lookupThatStallsDuringADeleteAgreesWithALaterLookup() {
    WorkflowStub second = submitSecondExecution();
    CountDownLatch stalled = new CountDownLatch(1);
    CountDownLatch resumed = new CountDownLatch(1);
    var stall =
        TestInterceptors.rewriteRequests(
            DescribeNamespaceRequest.class,
            request -> {
              stalled.countDown();
              awaitLatch(resumed);
              return request;
            });
    try (TestWorker stalledWorker =
        new TestWorker(
            servers.getTemporalTarget(), createPluginBuilder().build(), workflowId, stall)) {
      var stalledLookup =
          CompletableFuture.supplyAsync(
              () -> stalledWorker.getStreamName(second.getExecution()),
              task -> new Thread(task).start());
      awaitLatch(stalled);
      deleteStream(workflowId);
      String name = getStreamName(second);
      resumed.countDown();

      assertThat(stalledLookup.join()).isEqualTo(name);
      assertThat(getStreamName(second)).isEqualTo(name);
    }
  }

  @Test
  void workerAndReaderAgreeAfterAllStreamsOfARunningWorkflowIdAreDeleted() {
    WorkflowStub second = submitSecondExecution();
    second.update("writeInUpdate", Void.class, true);
    client.getAdmin().deleteGenerations(workflowId).join();

    try (TestWorker reader =
        new TestWorker(servers.getTemporalTarget(), createPluginBuilder().build(), workflowId)) {
      String name = reader.getStreamName(second.getExecution());
      second.update("writeInUpdate", Void.class, true);
      second.cancel();

      assertThat(readStream(name)).containsExactly("update", "end:canceled");
    }
  }

  @Test
  void resetRunKeepsItsStreamWhenThoseOfEarlierRunsAreDeleted() {
    WorkflowStub workflow = startWorkflow(() -> EpochStream.write(answer));
    readStream();
    String secondName = worker.getStreamName(resetToFirstTask(workflow));
    readStream(secondName);
    worker.addScript("main", () -> Workflow.await(() -> false));
    WorkflowExecution third = resetToFirstTask(workflow);
    String thirdName = worker.getStreamName(third);

    deleteStream(getStreamName(workflow));
    deleteStream(secondName);

    assertThat(worker.getStreamName(third)).isEqualTo(thirdName);
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void concurrentLookupsAgreeAndASilentWorkflowEndsItsReaders() {
    enableResolver();
    worker.addScript("main", () -> {});
    WorkflowStub workflow = submitWorkflow(options -> options);
    assertThat(startConcurrentLookups(workflow))
        .map(CompletableFuture::join)
        .containsOnly(pinName(workflow.getExecution()));

    worker.start();

    assertThat(readStream()).containsExactly("end:completed");
  }

  @Test
  void lookupDoesNotRecreateADeletedStreamWhoseNameTheNextExecutionReuses() {
    WorkflowStub first = startWorkflow(() -> EpochStream.write(answer));
    assertThat(readStream()).containsExactly("first", "end:completed");
    deleteStream(workflowId);
    assertThatThrownBy(() -> getStreamName(first)).isInstanceOf(FencedException.class);

    answer = "second";
    WorkflowStub second =
        submitWorkflow(options -> options.setWorkflowTaskTimeout(Duration.ofSeconds(3)));

    assertThat(getStreamName(second)).isEqualTo(pinName(second.getExecution()));
    assertThat(readStream()).containsExactly("second", "end:completed");
    assertThatThrownBy(() -> getStreamName(first)).isInstanceOf(FencedException.class);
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
    assertThat(getStreamName(workflow)).isEqualTo(pinName(workflow.getExecution()));
    assertThat(worker.getStreamName(second)).isEqualTo(secondName);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void childThatOutlivesItsRootContinuesInItsOwnStream(boolean deleteRootStream) {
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
    if (deleteRootStream) {
      deleteStream(workflowId);
    }

    WorkflowStub child = worker.getClient().newUntypedWorkflowStub(childId);
    child.signal("runInSignal", "signal");
    child.cancel();

    assertThat(readStream(childId)).containsExactly("after the root", "end:canceled");
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void runningWorkflowContinuesAStreamWithAVersion1Reference() {
    enableResolver();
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

  /** Returns a running execution that has not written, after one that has taken the first name. */
  private WorkflowStub submitSecondExecution() {
    startWorkflow(() -> EpochStream.write(answer));
    assertThat(readStream()).containsExactly("first", "end:completed");
    worker.addScript("main", () -> Workflow.await(() -> false));
    return submitWorkflow(options -> options);
  }

  private List<CompletableFuture<String>> startConcurrentLookups(WorkflowStub workflow) {
    return Stream.generate(
            () ->
                CompletableFuture.supplyAsync(
                    () -> getStreamName(workflow), task -> new Thread(task).start()))
        .limit(8)
        .toList();
  }

  private String pinName(WorkflowExecution run) {
    return StreamNames.pinGeneration(workflowId, run.getRunId());
  }

  private void deleteStream(String name) {
    client.getAdmin().deleteStream(name, StreamAdmin.ANY_INCARNATION).join();
  }

  private String getStreamName(WorkflowStub workflow) {
    return worker.getStreamName(workflow.getExecution());
  }
}
