package io.epochstream.temporal;

import static io.epochstream.temporal.OwnershipTestBase.WriterKind.ACTIVITY;
import static io.epochstream.temporal.OwnershipTestBase.WriterKind.CHILD;
import static io.epochstream.temporal.TestWorker.FAST_RESOLVER;
import static io.epochstream.temporal.TestWorker.IDLE_RESOLVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.FencedException;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.epochstream.testsupport.KnownIssues;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.temporal.activity.Activity;
import io.temporal.activity.ActivityInfo;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.workflow.ChildWorkflowOptions;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No execution gets the stream, the records or the end marker of another one. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class StreamOwnershipTest extends OwnershipTestBase {

  @Test
  void childClaimsTheDeletedStreamOfItsRootAgain() throws InterruptedException {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(CHILD, "before the delete");
    deleteStream(baseName);
    Thread.sleep(FENCE_DURATION_MS);
    writeRecord(CHILD, "after the delete");

    assertThat(findStream(baseName).orElseThrow().reference()).contains(currentRun.getRunId());
    endRun("completed");
    assertThat(readStream(baseName)).containsExactly("after the delete", "end:completed");
    startExecution();
    assertThat(worker.getStreamName(currentRun)).isNotEqualTo(baseName);
  }

  @Test
  void zombieDoesNotTakeOverTheStreamOfTheNextExecution() throws InterruptedException {
    startWorker(IDLE_RESOLVER);
    WorkflowExecution first = startExecution();
    writeRecord(ACTIVITY, "first");
    deleteStream(baseName);
    Thread.sleep(FENCE_DURATION_MS);
    Runnable resumeZombie = startZombie(ACTIVITY, "zombie");
    endRun("terminated");
    startExecution();
    assertThat(worker.getStreamName(currentRun)).isEqualTo(baseName);

    resumeZombie.run();

    assertThatThrownBy(() -> worker.getStreamName(first)).isInstanceOf(FencedException.class);
    writeRecord(ACTIVITY, "second");
    assertThat(worker.getStreamName(currentRun)).isEqualTo(baseName);
    endRun("completed");
    assertThat(readStream(baseName)).containsExactly("second", "end:completed");
  }

  /** The worker closes the stream after a completion, and the resolver after a termination. */
  @ParameterizedTest
  @ValueSource(strings = {"completed", "terminated"})
  void resetRunWithoutOutputKeepsTheStreamThatItEnded(String reason) {
    startWorker(reason.equals("terminated") ? FAST_RESOLVER : IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "first run");
    resetCurrentRun();
    endRun(reason);

    assertThat(readStream(baseName)).containsExactly("first run", "end:" + reason);
    assertThat(worker.getStreamName(currentRun)).isEqualTo(baseName);
  }

  @Test
  void resetRunKeepsAStreamThatAnAdministratorCloses() {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "first run");
    assertThat(worker.getStreamName(resetCurrentRun())).isEqualTo(baseName);

    client.getAdmin().closeStream(baseName, 0, "closed").join();

    assertThat(worker.getStreamName(currentRun)).isEqualTo(baseName);
  }

  /** Release 0.2.0 closed a stream without storing the last run. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterRunKeepsItsStreamWhenItIsResetAfterTheClose(boolean storesLastRun) {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "first run");
    endRun("continued");
    WorkflowExecution secondRun = currentRun;
    if (storesLastRun) {
      endRun("completed");
    } else {
      endRun("terminated");
      client.getAdmin().closeStream(baseName, 0, "terminated").join();
    }
    readStream(baseName);

    assertThat(worker.getStreamName(resetCurrentRun())).isNotEqualTo(baseName);
    assertThat(worker.getStreamName(secondRun)).isEqualTo(baseName);
  }

  /** Release 0.2.0 closed a stream with the reference of the last run that wrote. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetRunKeepsAStreamThatAnEarlierReleaseClosed(boolean hasSecondRun) {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "first run");
    resetCurrentRun();
    if (hasSecondRun) {
      endRun("continued");
    }
    WorkflowExecution lastRun = currentRun;
    endRun("terminated");
    client.getAdmin().closeStream(baseName, 0, "terminated").join();

    assertThat(worker.getStreamName(lastRun)).isEqualTo(baseName);
    assertThat(worker.getStreamName(resetCurrentRun())).isNotEqualTo(baseName);
    assertThat(worker.getStreamName(lastRun)).isEqualTo(baseName);
  }

  @Test
  void readerDoesNotRecreateAStreamThatWasDeletedDuringItsRun() throws InterruptedException {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "record");
    endRun("continued");
    deleteStream(baseName);
    Thread.sleep(FENCE_DURATION_MS);
    endRun("completed");

    assertThat(createResolverSource().createStreamIfEnded(baseName)).isFalse();
    assertThat(findStream(baseName)).isEmpty();
  }

  @Test
  void readerGetsTheEndOfAnExecutionWithoutOutputAfterADelete() throws InterruptedException {
    endSecondExecutionWithoutOutput();

    assertThat(createResolverSource().createStreamIfEnded(baseName)).isTrue();
  }

  @Test
  void executionWithoutOutputGetsAStreamAfterADelete() throws InterruptedException {
    endSecondExecutionWithoutOutput();

    assertThatCode(() -> worker.getStreamName(currentRun)).doesNotThrowAnyException();
    assertThat(readStream(baseName)).containsExactly("end:completed");
  }

  @Test
  void executionWithoutOutputGetsAStreamIfAnEarlierOneIsDeletedAfterItsEnd() throws Exception {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "first");
    endRun("completed");
    readStream(baseName);
    startExecution();
    endRun("failed");
    deleteStream(baseName);

    expectRefusalOfFailedRun(currentRun);
  }

  @Test
  void executionWithoutOutputGetsAStreamAfterALaterOneIsDeleted() throws Exception {
    startWorker(IDLE_RESOLVER);
    WorkflowExecution first = startExecution();
    endRun("failed");
    startExecution();
    writeRecord(ACTIVITY, "second");
    endRun("completed");
    readStream(baseName);
    deleteStream(baseName);

    expectRefusalOfFailedRun(first);
  }

  private void expectRefusalOfFailedRun(WorkflowExecution run) throws Exception {
    Throwable failure =
        catchThrowableOfType(FencedException.class, () -> worker.getStreamName(run));
    KnownIssues.expectFailure(
        "A deleted stream without records cannot be told from one that never existed",
        () -> {
          assertThat(failure).isNull();
          assertThat(readStream(worker.getStreamName(run))).containsExactly("end:failed");
        });
  }

  @Test
  void executionWithoutOutputGetsAStreamAfterADeleteAndAReuseOfItsId() throws InterruptedException {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "first");
    endRun("completed");
    readStream(baseName);
    WorkflowExecution second = startExecution();
    endRun("failed");
    deleteStream(baseName);
    worker.getStreamName(startExecution());

    assertThatCode(() -> worker.getStreamName(second)).doesNotThrowAnyException();
    assertThat(readStream(worker.getStreamName(second))).containsExactly("end:failed");
  }

  /** Temporal and the cluster reach the same state as in the previous test. */
  @Test
  void deletedStreamWithoutRecordsDoesNotReturn() throws Exception {
    startWorker(IDLE_RESOLVER);
    WorkflowExecution execution = startExecution();
    worker.getStreamName(execution);
    endRun("failed");
    readStream(baseName);
    deleteStream(baseName);
    worker.getStreamName(startExecution());

    Throwable failure = catchThrowable(() -> worker.getStreamName(execution));

    KnownIssues.expectFailure(
        "A deleted stream without records cannot be told from one that never existed",
        () -> assertThat(failure).isInstanceOf(FencedException.class));
  }

  /** A purge of unrelated tombstones refuses the same claim as the delete in this test. */
  @ParameterizedTest
  @ValueSource(strings = {"child", "reset"})
  void readerGetsTheEndOfAnExecutionWithoutOutputInSeveralHistories(String operation)
      throws InterruptedException {
    startSecondExecutionAndDeleteFirstStream();
    if (operation.equals("child")) {
      runChildWithoutOutput();
    } else {
      resetCurrentRun();
    }
    endRun("completed");

    assertThat(createResolverSource().createStreamIfEnded(baseName)).isTrue();
    assertThat(readStream(worker.getStreamName(currentRun))).containsExactly("end:completed");
  }

  @Test
  void readerGetsTheEndOfAnExecutionWhoseFirstHistoryHasExpired() throws InterruptedException {
    startSecondExecutionAndDeleteFirstStream();
    String firstRunId = currentRun.getRunId();
    endRun("continued");
    endRun("completed");
    WorkflowServiceStubs stubs =
        WorkflowServiceStubs.newServiceStubs(
            WorkflowServiceStubsOptions.newBuilder()
                .setTarget(worker.getClient().getWorkflowServiceStubs().getOptions().getTarget())
                .addGrpcClientInterceptor(new MissingHistoryInterceptor(firstRunId))
                .build());
    try {
      var source = new TemporalResolverSource(client, stubs, "default", streamNamer);

      assertThat(source.createStreamIfEnded(baseName)).isTrue();
    } finally {
      stubs.shutdownNow();
    }
  }

  /** Requests an unknown run instead of {@code runId}, so Temporal answers {@code NOT_FOUND}. */
  private record MissingHistoryInterceptor(String runId) implements ClientInterceptor {
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      return new ForwardingClientCall.SimpleForwardingClientCall<>(next.newCall(method, options)) {
        @Override
        @SuppressWarnings("unchecked")
        public void sendMessage(Q message) {
          Object request = message;
          if (message instanceof GetWorkflowExecutionHistoryRequest read) {
            request = read.toBuilder().setExecution(replaceRunId(read.getExecution())).build();
          } else if (message instanceof GetWorkflowExecutionHistoryReverseRequest read) {
            request = read.toBuilder().setExecution(replaceRunId(read.getExecution())).build();
          }
          super.sendMessage((Q) request);
        }
      };
    }

    private WorkflowExecution replaceRunId(WorkflowExecution run) {
      return run.getRunId().equals(runId)
          ? run.toBuilder().setRunId(UUID.randomUUID().toString()).build()
          : run;
    }
  }

  @Test
  void readerDoesNotRecreateADeletedStreamWithRecordsOfAChild() throws InterruptedException {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(CHILD, "record");
    deleteStream(baseName);
    Thread.sleep(FENCE_DURATION_MS);
    endRun("completed");

    assertThat(createResolverSource().createStreamIfEnded(baseName)).isFalse();
    assertThatThrownBy(() -> worker.getStreamName(currentRun)).isInstanceOf(FencedException.class);
  }

  @Test
  void firstRunWithoutOutputDoesNotRecreateTheDeletedStreamOfItsReset() {
    startWorker(IDLE_RESOLVER);
    WorkflowExecution firstRun = startExecution();
    endRun("terminated");
    WorkflowExecution resetRun = resetCurrentRun();
    writeRecord(ACTIVITY, "record");
    endRun("completed");
    readStream(baseName);
    deleteStream(baseName);
    worker.getStreamName(startExecution());

    var unused = catchThrowable(() -> worker.getStreamName(firstRun));

    assertThatThrownBy(() -> worker.getStreamName(resetRun)).isInstanceOf(FencedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void childOrTerminatedRunDoesNotGetTheStreamOfALaterReset(boolean isChild) throws Exception {
    startWorker(IDLE_RESOLVER);
    WorkflowExecution firstRun = startExecution();
    writeRecord(CHILD, "record");
    WorkflowExecution child =
        worker
            .getClient()
            .streamHistory(workflowId, firstRun.getRunId())
            .filter(HistoryEvent::hasChildWorkflowExecutionStartedEventAttributes)
            .findFirst()
            .orElseThrow()
            .getChildWorkflowExecutionStartedEventAttributes()
            .getWorkflowExecution();
    resetCurrentRun();
    endRun("completed");
    readStream(baseName);
    assertThat(worker.getStreamName(resetCurrentRun())).isNotEqualTo(baseName);
    deleteStream(baseName);

    Throwable failure = catchThrowable(() -> worker.getStreamName(isChild ? child : firstRun));

    assertThat(failure).isInstanceOf(FencedException.class);
  }

  @Test
  void deletedSecondNameWithoutRecordsDoesNotReturnAsTheFirstName() throws Exception {
    String name = startSecondExecutionWithoutTheFirstStream(FENCE_DURATION_MS);
    endRun("completed");
    readStream(name);
    deleteStream(name);

    Throwable failure = catchThrowable(() -> worker.getStreamName(currentRun));

    KnownIssues.expectFailure(
        "A deleted stream without records cannot be told from one that never existed",
        () -> assertThat(failure).isInstanceOf(FencedException.class));
  }

  /** Deletes the first execution's stream while the second one runs. */
  private void endSecondExecutionWithoutOutput() throws InterruptedException {
    startSecondExecutionAndDeleteFirstStream();
    endRun("continued");
    endRun("completed");
  }

  private void startSecondExecutionAndDeleteFirstStream() throws InterruptedException {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "first");
    endRun("completed");
    readStream(baseName);
    startExecution();
    deleteStream(baseName);
    Thread.sleep(FENCE_DURATION_MS);
  }

  @Test
  void deletedSecondNameDoesNotReturnAsTheFirstName() throws InterruptedException {
    String name = startSecondExecutionWithoutTheFirstStream(FENCE_DURATION_MS);
    writeRecord(ACTIVITY, "second");
    endRun("completed");
    readStream(name);
    deleteStream(name);

    assertThatThrownBy(() -> worker.getStreamName(currentRun)).isInstanceOf(FencedException.class);
  }

  @Test
  void executionWithoutOutputGetsAnEndMarkerAfterItsIdIsReused() {
    startWorker(IDLE_RESOLVER);
    WorkflowExecution first = startExecution();
    endRun("failed");
    startExecution();
    writeRecord(ACTIVITY, "second");

    assertThat(readStream(worker.getStreamName(first))).containsExactly("end:failed");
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
  void resolverDoesNotClaimTheOutputOfAWriterWithoutAReference() {
    startWorker(IDLE_RESOLVER);
    AttemptWriter writer =
        client.openAttempt(baseName, new Epoch(0, 0, 0), System.currentTimeMillis());
    writer.append("1");
    writer.prepare();
    writer.commit();
    startExecution();
    endRun("completed");
    var source =
        new TemporalResolverSource(
            client, worker.getClient().getWorkflowServiceStubs(), "default", streamNamer);

    assertThat(source.getEndReason(baseName, "")).isEmpty();
  }

  @Test
  void resetRunKeepsItsStreamBehindAnyNumberOfDeletedNames() {
    startWorker(IDLE_RESOLVER);
    WorkflowExecution firstRun = startExecution();
    List<String> earlierNames = new ArrayList<>();
    for (int index = 0; index <= CandidateSearch.LATER_RUN_LOOKAHEAD; index++) {
      earlierNames.add(worker.getStreamName(currentRun));
      endRun("completed");
      readStream(earlierNames.get(index));
      resetCurrentRun();
    }
    String name = worker.getStreamName(currentRun);
    earlierNames.forEach(this::deleteStream);

    assertThat(worker.getStreamName(currentRun)).isEqualTo(name);
    var unused = catchThrowable(() -> worker.getStreamName(firstRun));
    writeRecord(ACTIVITY, "last run");
    endRun("completed");
    assertThat(readStream(name)).containsExactly("last run", "end:completed");
  }

  /** Only Temporal's list reveals the end, and the list lacks the first run id. */
  @Test
  @ResourceLock(RESOLVER_LOCK)
  void listEndsALaterExecutionWhoseWorkerDidNotCloseItsStream() throws InterruptedException {
    String name = startSecondExecutionWithoutTheFirstStream(0);
    // A worker that names streams differently completes the run, and finds no stream to close.
    startWorker(createPluginBuilder());
    endRun("completed");
    assertThat(findStream(name).orElseThrow().closed()).isFalse();

    startWorker(IDLE_RESOLVER.withPollInterval(Duration.ofMillis(500)));

    poll().until(() -> findStream(name).orElseThrow().closed());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierRunWhoseStreamIsDeletedDoesNotGetTheStreamOfAResetRun(boolean reusesName) {
    startWorker(IDLE_RESOLVER);
    WorkflowExecution firstRun = startExecution();
    writeRecord(ACTIVITY, "first run");
    endRun("completed");
    readStream(baseName);
    if (reusesName) {
      deleteStream(baseName);
    }
    String name = worker.getStreamName(resetCurrentRun());
    if (!reusesName) {
      deleteStream(baseName);
    }

    assertThatThrownBy(() -> worker.getStreamName(firstRun)).isInstanceOf(FencedException.class);
    assertThat(worker.getStreamName(currentRun)).isEqualTo(name);
  }

  /**
   * Neither the stream nor a history names the first reset's run, so the second reset's run
   * continues it.
   */
  @Test
  void earlierRunKeepsASharedStreamAfterAnotherStreamIsDeleted() throws InterruptedException {
    String name = startSecondExecutionWithoutTheFirstStream(0);
    writeRecord(ACTIVITY, "second");
    WorkflowExecution baseRun = currentRun;
    WorkflowExecution earlierRun = resetCurrentRun();
    endRun("terminated");
    currentRun = baseRun;
    resetCurrentRun();
    writeRecord(ACTIVITY, "after the resets");

    assertThatCode(() -> worker.getStreamName(earlierRun)).doesNotThrowAnyException();
    assertThat(worker.getStreamName(earlierRun)).isEqualTo(name);
  }

  @Test
  void runWithoutAStreamDoesNotGetTheStreamOfALaterReset() throws Exception {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "first run");
    endRun("completed");
    readStream(baseName);
    WorkflowExecution secondRun = resetCurrentRun();
    endRun("completed");
    String thirdName = worker.getStreamName(resetCurrentRun());

    String secondName = worker.getStreamName(secondRun);

    KnownIssues.expectFailure(
        "A run that ended without a stream gets the stream of a later reset",
        () -> assertThat(secondName).isNotEqualTo(thirdName));
  }

  /** The second reset replaces the first run's {@code reset_run_id}. */
  @Test
  void runWithRecordsKeepsItsStreamAfterALookupOfItsSecondResetRun() {
    startWorker(IDLE_RESOLVER);
    WorkflowExecution firstRun = startExecution();
    writeRecord(ACTIVITY, "first run");
    resetCurrentRun();
    endRun("completed");
    readStream(baseName);
    currentRun = firstRun;
    WorkflowExecution thirdRun = resetCurrentRun();
    endRun("terminated");
    resetCurrentRun();
    writeRecord(ACTIVITY, "fourth run");

    worker.getStreamName(thirdRun);

    assertThat(worker.getStreamName(firstRun)).isEqualTo(baseName);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void childOfAnEndedRootWithoutAStreamUsesOneStreamAfterAReset(boolean hasEarlyLookup) {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    endRun("terminated");
    resetCurrentRun();
    String childName = streamNamer.apply(child.getWorkflowId());
    if (hasEarlyLookup) {
      assertThat(worker.getStreamName(child)).isEqualTo(childName);
    }

    AtomicBoolean hasWritten = new AtomicBoolean();
    worker.addScript("write", () -> EpochStream.write("child"));
    worker.addScript(
        "write twice",
        () -> {
          TestWorker.runActivity("write");
          TestWorker.runActivity("write");
          hasWritten.set(true);
        });
    var childStub = worker.getClient().newUntypedWorkflowStub(child.getWorkflowId());
    childStub.signal("runInSignal", "write twice");
    poll().untilTrue(hasWritten);
    childStub.terminate("test");

    assertThat(worker.getStreamName(child)).isEqualTo(childName);
    assertThat(readStream(childName)).containsExactly("child", "child", "end:terminated");
    assertThat(findStream(baseName)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuedChildOfAnEndedRootGetsItsOwnStream(boolean isRootReset) {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    endRun("completed");
    if (isRootReset) {
      resetCurrentRun();
    }
    worker.addScript("continue", () -> Workflow.continueAsNew("main"));
    var childStub = worker.getClient().newUntypedWorkflowStub(child.getWorkflowId());
    childStub.signal("runInSignal", "continue");
    poll().until(() -> !childStub.describe().getExecution().equals(child));

    String name = worker.getStreamName(child);

    assertThat(name).isEqualTo(streamNamer.apply(child.getWorkflowId()));
    writeRecordAndTerminate(child);
    assertThat(worker.getStreamName(child)).isEqualTo(name);
    assertThat(readStream(name)).containsExactly("child", "end:terminated");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetRunGetsTheRecordsOfAChildInItsHistory(boolean hasRootStream) {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    // Guarantees a completed task after the start of the abandoned child.
    runChildWithoutOutput();
    if (hasRootStream) {
      writeRecord(ACTIVITY, "first run");
    }
    endRun("terminated");
    String name = worker.getStreamName(resetCurrentRun(/* usesLastTask= */ true));

    writeRecordAndTerminate(child);
    poll()
        .until(
            () ->
                worker
                    .getClient()
                    .streamHistory(workflowId, currentRun.getRunId())
                    .anyMatch(HistoryEvent::hasChildWorkflowExecutionTerminatedEventAttributes));
    writeRecord(ACTIVITY, "parent");
    endRun("completed");

    assertThat(readStream(name)).containsExactly("child", "parent", "end:completed");
    assertThat(worker.getStreamName(resetCurrentRun())).isNotEqualTo(name);
    assertThat(worker.getStreamName(child)).isEqualTo(name);
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void inheritedChildWritesToAResetThatPrecededTheCloseOfTheRootStream() {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    writeRecord(ACTIVITY, "root");
    endRun("terminated");
    resetCurrentRun(/* usesLastTask= */ true);

    writeRecordAndTerminate(child);
    writeRecord(ACTIVITY, "reset");
    endRun("completed");

    assertThat(readStream(worker.getStreamName(currentRun)))
        .containsExactly("child", "reset", "end:completed");
    assertThat(readStream(baseName)).containsExactly("root", "end:terminated");
  }

  @Test
  void inheritedChildWaitsForASlowDescriptionOfItsRoot() {
    AtomicBoolean delaysNextRequest = new AtomicBoolean();
    replaceWorker(
        createPluginBuilder().streamNamer(streamNamer).runResolver(false),
        TestInterceptors.rewriteRequests(
            DescribeWorkflowExecutionRequest.class,
            request -> {
              if (request.getExecution().getWorkflowId().equals(workflowId)
                  && delaysNextRequest.getAndSet(false)) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2500));
              }
              return request;
            }));
    worker.addScript("main", () -> Workflow.await(() -> false));
    worker.start();
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    writeRecord(ACTIVITY, "root");
    endRun("terminated");
    resetCurrentRun(/* usesLastTask= */ true);
    delaysNextRequest.set(true);

    writeChildRecord(child);

    String name = worker.getStreamName(currentRun);
    assertThat(readStream(baseName)).containsExactly("root", "end:terminated");
    poll().untilAsserted(() -> assertThat(readCommittedRecords(name)).containsExactly("child"));
  }

  @Test
  void writeOfAChildOutlastsTheRetriesOfTheSdk() throws Exception {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    endRun("continued");
    writeRecord(ACTIVITY, "root");
    CompletableFuture<ActivityInfo> activity = new CompletableFuture<>();
    worker.addScript("activity", () -> activity.complete(Activity.getExecutionContext().getInfo()));
    worker.addScript("signal", () -> TestWorker.runActivity("activity"));
    worker
        .getClient()
        .newUntypedWorkflowStub(child.getWorkflowId())
        .signal("runInSignal", "signal");
    AtomicInteger remainingFailureCount = new AtomicInteger(2);
    // The supplier is first called outside the SDK's retries, which take a minute.
    var history =
        new HistoryReader(
            () -> {
              if (remainingFailureCount.getAndDecrement() > 0) {
                throw Status.DEADLINE_EXCEEDED.asRuntimeException();
              }
              return worker.getClient().getWorkflowServiceStubs();
            });

    try (var streams =
        new WorkflowStreams(
            client,
            history,
            new TemporalOutcomeSource(history),
            streamNamer,
            /* separateChildStreams= */ false)) {
      AttemptWriter writer =
          streams.openActivityAttempt(
              new RunReference("default", child), activity.get(), Map.of(), 1);
      writer.flush();

      assertThat(writer.getId().stream()).isEqualTo(baseName);
    }
  }

  /** Release 0.2.0 leaves the stream's reference unchanged, and names no owner in a stamp. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetRunKeepsAStreamThatItsChildSharedBeforeAnUpgrade(boolean writesAfterReset) {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    if (!writesAfterReset) {
      completeActivityWithoutOwner(child);
    }
    writeRecord(ACTIVITY, "root");
    endRun("terminated");
    resetCurrentRun(/* usesLastTask= */ true);
    if (writesAfterReset) {
      completeActivityWithoutOwner(child);
    }

    writeRecord(ACTIVITY, "reset");
    endRun("completed");

    assertThat(readStream(baseName))
        .isEqualTo(
            writesAfterReset
                ? List.of("root", "reset", "end:completed")
                : List.of("root", "end:terminated"));
  }

  @Test
  void resetRunGetsAnotherStreamAfterItsChildWritesToASeparateOne() {
    startWorker(
        createPluginBuilder()
            .streamNamer(streamNamer)
            .runResolver(false)
            .separateChildStreams(true));
    startExecution();
    writeRecord(ACTIVITY, "root");
    endRun("terminated");
    resetCurrentRun();

    writeRecord(CHILD, "child");

    assertThat(worker.getStreamName(currentRun)).isNotEqualTo(baseName);
  }

  private void completeActivityWithoutOwner(WorkflowExecution child) {
    AtomicBoolean isCompleted = new AtomicBoolean();
    worker.addScript("signal", () -> TestWorker.runActivity("complete"));
    worker.addScript(
        "complete",
        () -> {
          var context = Activity.getExecutionContext();
          context.doNotCompleteOnReturn();
          worker
              .getClient()
              .getWorkflowServiceStubs()
              .blockingStub()
              .respondActivityTaskCompleted(
                  RespondActivityTaskCompletedRequest.newBuilder()
                      .setNamespace("default")
                      .setTaskToken(ByteString.copyFrom(context.getTaskToken()))
                      .setIdentity("worker epochstream1:writer-without-owner")
                      .build());
          isCompleted.set(true);
        });
    worker
        .getClient()
        .newUntypedWorkflowStub(child.getWorkflowId())
        .signal("runInSignal", "signal");
    poll().untilTrue(isCompleted);
  }

  @Test
  void inheritedChildWritesToASecondResetOfTheSameBaseRun() {
    startWorker(IDLE_RESOLVER);
    WorkflowExecution baseRun = startExecution();
    WorkflowExecution child = startAbandonedChild();
    writeRecord(ACTIVITY, "root");
    resetCurrentRun(/* usesLastTask= */ true);
    writeRecord(ACTIVITY, "first reset");
    endRun("terminated");
    currentRun = baseRun;
    resetCurrentRun(/* usesLastTask= */ true);

    writeRecordAndTerminate(child);
    endRun("completed");

    assertThat(readStream(worker.getStreamName(currentRun)))
        .containsExactly("child", "end:completed");
    assertThat(readStream(baseName)).containsExactly("root", "first reset", "end:terminated");
  }

  @Test
  void inheritedChildSharesTheStreamOfARootThatWasResetWhileRunning() {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    writeRecord(ACTIVITY, "root");
    resetCurrentRun(/* usesLastTask= */ true);

    writeRecordAndTerminate(child);
    endRun("completed");

    assertThat(worker.getStreamName(child)).isEqualTo(baseName);
    assertThat(readStream(baseName)).containsExactly("root", "child", "end:completed");
  }

  @Test
  void resetRunOfAnInheritedChildKeepsItsStreamDespiteACopiedStamp() {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    writeChildRecord(child);
    long eventId =
        poll()
            .until(
                () -> worker.getClient().fetchHistory(child.getWorkflowId()).getLastEvent(),
                HistoryEvent::hasWorkflowTaskCompletedEventAttributes)
            .getEventId();
    writeRecord(ACTIVITY, "root");
    endRun("terminated");
    String resetName = worker.getStreamName(resetCurrentRun(/* usesLastTask= */ true));
    writeChildRecord(child);
    WorkflowExecution resetChild = resetRun(child, eventId);
    assertThat(worker.getStreamName(resetChild)).isEqualTo(resetName);

    worker.getClient().newUntypedWorkflowStub(child.getWorkflowId()).terminate("test");

    assertThat(worker.getStreamName(resetChild)).isEqualTo(resetName).isNotEqualTo(baseName);
  }

  @Test
  void endedChildKeepsItsStreamAfterItsDescendantWritesToAResetRun() {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    WorkflowExecution grandchild = startAbandonedChild(child.getWorkflowId());
    worker.getClient().newUntypedWorkflowStub(child.getWorkflowId()).terminate("test");
    writeRecord(ACTIVITY, "root");
    endRun("terminated");
    String resetName = worker.getStreamName(resetCurrentRun(/* usesLastTask= */ true));

    writeRecordAndTerminate(grandchild);

    assertThat(worker.getStreamName(grandchild)).isEqualTo(resetName);
    assertThat(worker.getStreamName(child)).isEqualTo(baseName);
  }

  @Test
  void resetRunGetsTheRecordsOfAChildThatWasStartingAtTheResetPoint() {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "root");
    var options =
        ChildWorkflowOptions.newBuilder()
            .setParentClosePolicy(ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON)
            .build();
    worker.addScript(
        "start children",
        () -> {
          for (int index = 0; index < 2; index++) {
            Workflow.newUntypedChildWorkflowStub(Workflow.getInfo().getWorkflowType(), options)
                .executeAsync(Void.class, "main");
          }
        });
    worker.getClient().newUntypedWorkflowStub(workflowId).signal("runInSignal", "start children");
    List<HistoryEvent> childStarts =
        poll()
            .until(
                () ->
                    worker
                        .getClient()
                        .streamHistory(workflowId)
                        .filter(HistoryEvent::hasChildWorkflowExecutionStartedEventAttributes)
                        .toList(),
                events -> events.size() == 2);
    endRun("terminated");
    var request =
        ResetWorkflowExecutionRequest.newBuilder()
            .setNamespace("default")
            .setWorkflowExecution(currentRun)
            // Selects the task that the first child's start scheduled.
            .setWorkflowTaskFinishEventId(childStarts.get(0).getEventId() + 2)
            .setRequestId(UUID.randomUUID().toString());
    var service = worker.getClient().getWorkflowServiceStubs().blockingStub();
    String runId = service.resetWorkflowExecution(request.build()).getRunId();
    String resetName = worker.getStreamName(currentRun.toBuilder().setRunId(runId).build());
    WorkflowExecution child =
        childStarts.get(1).getChildWorkflowExecutionStartedEventAttributes().getWorkflowExecution();

    writeRecordAndTerminate(child);

    assertThat(worker.getStreamName(child)).isEqualTo(resetName);
    poll()
        .untilAsserted(() -> assertThat(readCommittedRecords(resetName)).containsExactly("child"));
  }

  @Test
  void endedInheritedChildGetsTheStreamWithTheRecordOfItsOwnChild() {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    writeRecord(ACTIVITY, "root");
    endRun("terminated");
    String name = worker.getStreamName(resetCurrentRun(/* usesLastTask= */ true));

    writeRecordAndTerminate(startAbandonedChild(child.getWorkflowId()));
    worker.getClient().newUntypedWorkflowStub(child.getWorkflowId()).terminate("test");

    assertThat(worker.getStreamName(child)).isEqualTo(name);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runWithDeletedRecordsStaysFencedAfterItsChildWritesToAnotherStream(boolean isInherited)
      throws InterruptedException {
    startWorker(IDLE_RESOLVER);
    WorkflowExecution firstRun = startExecution();
    WorkflowExecution child = startAbandonedChild();
    writeRecord(ACTIVITY, "root");
    deleteStream(baseName);
    Thread.sleep(FENCE_DURATION_MS);
    endRun("terminated");
    worker.getStreamName(resetCurrentRun(/* usesLastTask= */ isInherited));

    writeRecordAndTerminate(child);
    writeRecord(CHILD, "reset");

    assertThatThrownBy(() -> worker.getStreamName(firstRun)).isInstanceOf(FencedException.class);
  }

  @Test
  void resetRunOfAChildKeepsItsOwnStreamDespiteACopiedStamp() {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    writeChildRecord(child);
    long eventId =
        poll()
            .until(
                () -> worker.getClient().fetchHistory(child.getWorkflowId()).getLastEvent(),
                HistoryEvent::hasWorkflowTaskCompletedEventAttributes)
            .getEventId();
    endRun("completed");
    assertThat(readStream(baseName)).containsExactly("child", "end:completed");
    writeChildRecord(child);
    WorkflowExecution resetChild = resetRun(child, eventId);
    String name = worker.getStreamName(resetChild);

    worker.getClient().newUntypedWorkflowStub(child.getWorkflowId()).terminate("test");

    assertThat(worker.getStreamName(resetChild)).isEqualTo(name).isNotEqualTo(baseName);
  }

  @Test
  void inheritedGrandchildUsesTheStreamOfTheResetRunUntilItsSuccessorEnds() {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution grandchild = startAbandonedChild(startAbandonedChild().getWorkflowId());
    runChildWithoutOutput();
    endRun("terminated");
    resetCurrentRun(/* usesLastTask= */ true);
    endRun("continued");

    writeChildRecord(grandchild);
    endRun("completed");

    assertThat(readStream(worker.getStreamName(currentRun)))
        .containsExactly("child", "end:completed");
    assertThat(worker.getStreamName(grandchild))
        .isEqualTo(streamNamer.apply(grandchild.getWorkflowId()));
  }

  @Test
  void childKeepsTheStreamThatItClaimedBeforeAResetOfItsRoot() {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    runChildWithoutOutput();
    endRun("terminated");
    String name = worker.getStreamName(child);
    resetCurrentRun(/* usesLastTask= */ true);

    writeRecordAndTerminate(child);

    assertThat(worker.getStreamName(child)).isEqualTo(name);
    assertThat(readStream(name)).containsExactly("child", "end:terminated");
  }

  @ParameterizedTest
  @EnumSource(names = {"ACTIVITY", "CHILD"})
  void runWhoseStreamWasDeletedBeforeItsEndDoesNotGetTheStreamOfAReset(WriterKind resetWriter)
      throws Exception {
    startWorker(IDLE_RESOLVER);
    WorkflowExecution firstRun = startExecution();
    writeRecord(ACTIVITY, "first run");
    deleteStream(baseName);
    Thread.sleep(FENCE_DURATION_MS);
    endRun("failed");
    resetCurrentRun();
    writeRecord(resetWriter, "reset run");
    endRun("completed");
    assertThat(readStream(worker.getStreamName(currentRun)))
        .containsExactly("reset run", "end:completed");

    Throwable failure =
        catchThrowableOfType(FencedException.class, () -> worker.getStreamName(firstRun));

    assertThat(failure).isNotNull();
  }

  /** No history links to the first reset's run, so the second reset's run continues its stream. */
  @Test
  @ResourceLock(RESOLVER_LOCK)
  void runKeepsASharedStreamThatItsChildWroteToAfterADelete() throws InterruptedException {
    startWorker(IDLE_RESOLVER);
    WorkflowExecution firstRun = startExecution();
    writeRecord(ACTIVITY, "before the delete");
    deleteStream(baseName);
    Thread.sleep(FENCE_DURATION_MS);
    writeRecord(CHILD, "after the delete");
    WorkflowExecution secondRun = resetCurrentRun(/* usesLastTask= */ true);
    endRun("terminated");
    currentRun = firstRun;
    assertThat(worker.getStreamName(resetCurrentRun())).isEqualTo(baseName);

    assertThat(worker.getStreamName(secondRun)).isEqualTo(baseName);
  }

  @Test
  void continuedChildRunGetsTheRootStreamThatHasItsRecords() {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    writeChildRecord(child);
    worker.addScript("continue", () -> Workflow.continueAsNew("main"));
    var childStub = worker.getClient().newUntypedWorkflowStub(child.getWorkflowId());
    childStub.signal("runInSignal", "continue");
    poll().until(() -> !childStub.describe().getExecution().equals(child));
    assertThat(worker.getStreamName(child)).isEqualTo(baseName);
    endRun("completed");
    assertThat(readStream(baseName)).containsExactly("child", "end:completed");

    String name = worker.getStreamName(child);

    childStub.terminate("test");
    assertThat(worker.getStreamName(child)).isEqualTo(baseName);
    assertThat(name).isEqualTo(baseName);
  }

  @Test
  void endedChildDoesNotGetTheStreamOfItsReset() {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    writeRecordAndTerminate(child);
    endRun("completed");
    assertThat(readStream(baseName)).containsExactly("child", "end:completed");
    WorkflowExecution resetChild = resetRun(child, /* usesLastTask= */ false);
    assertThat(worker.getStreamName(child)).isEqualTo(baseName);
    writeRecordAndTerminate(resetChild);

    String name = worker.getStreamName(child);

    assertThat(name).isEqualTo(baseName);
    assertThat(readStream(worker.getStreamName(resetChild)))
        .containsExactly("child", "end:terminated");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endedChildWhoseStreamWasDeletedDoesNotGetTheRootStream(boolean writesInSuccessor) {
    startWorker(IDLE_RESOLVER);
    startExecution();
    WorkflowExecution child = startAbandonedChild();
    endRun("completed");
    if (writesInSuccessor) {
      worker.addScript("continue", () -> Workflow.continueAsNew("main"));
      var childStub = worker.getClient().newUntypedWorkflowStub(child.getWorkflowId());
      childStub.signal("runInSignal", "continue");
      poll().until(() -> !childStub.describe().getExecution().equals(child));
    }
    writeRecordAndTerminate(child);
    String name = worker.getStreamName(child);
    assertThat(readStream(name)).containsExactly("child", "end:terminated");
    deleteStream(name);

    Throwable failure =
        catchThrowableOfType(FencedException.class, () -> worker.getStreamName(child));

    assertThat(failure).isNotNull();
  }

  private void writeRecordAndTerminate(WorkflowExecution child) {
    writeChildRecord(child);
    worker.getClient().newUntypedWorkflowStub(child.getWorkflowId()).terminate("test");
  }

  private void writeChildRecord(WorkflowExecution child) {
    AtomicBoolean hasWritten = new AtomicBoolean();
    worker.addScript("write", () -> EpochStream.write("child"));
    worker.addScript(
        "write once",
        () -> {
          TestWorker.runActivity("write");
          hasWritten.set(true);
        });
    var childStub = worker.getClient().newUntypedWorkflowStub(child.getWorkflowId());
    childStub.signal("runInSignal", "write once");
    poll().untilTrue(hasWritten);
  }

  private WorkflowExecution startAbandonedChild() {
    return startAbandonedChild(workflowId);
  }

  private WorkflowExecution startAbandonedChild(String parentWorkflowId) {
    CompletableFuture<WorkflowExecution> child = new CompletableFuture<>();
    worker.addScript(
        "start child",
        () -> {
          var stub =
              Workflow.newUntypedChildWorkflowStub(
                  Workflow.getInfo().getWorkflowType(),
                  ChildWorkflowOptions.newBuilder()
                      .setParentClosePolicy(ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON)
                      .build());
          stub.executeAsync(Void.class, "main");
          child.complete(stub.getExecution().get());
        });
    worker
        .getClient()
        .newUntypedWorkflowStub(parentWorkflowId)
        .signal("runInSignal", "start child");
    poll().until(child::isDone);
    return child.join();
  }

  /** An expiry also closes a stream before it deletes it. */
  @Test
  void readerGetsTheEndAfterAnEmptyStreamWasClosedAndDeletedDuringItsRun()
      throws InterruptedException {
    startWorker(IDLE_RESOLVER);
    worker.getStreamName(startExecution());
    client.getAdmin().closeStream(baseName, 0, "closed").join();
    deleteStream(baseName);
    Thread.sleep(FENCE_DURATION_MS);
    endRun("completed");

    assertThat(createResolverSource().createStreamIfEnded(baseName)).isTrue();
    assertThat(readStream(worker.getStreamName(currentRun))).containsExactly("end:completed");
  }

  @Test
  void deletedEmptyStreamOfAResetRunDoesNotReturnAsTheFirstName() throws InterruptedException {
    startWorker(IDLE_RESOLVER);
    List<String> names = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      names.add(worker.getStreamName(index < 2 ? startExecution() : resetCurrentRun()));
      endRun("failed");
      readStream(names.get(index));
    }
    names.forEach(this::deleteStream);
    Thread.sleep(FENCE_DURATION_MS);

    assertThatThrownBy(() -> worker.getStreamName(currentRun)).isInstanceOf(FencedException.class);
  }

  /** A resolver can close the stream of an ended run between the two steps of its claim. */
  @Test
  void earlierRunWhoseStreamIsDeletedDoesNotGetAClosedTentativeClaim() {
    startWorker(IDLE_RESOLVER);
    WorkflowExecution firstRun = startExecution();
    writeRecord(ACTIVITY, "first run");
    endRun("completed");
    readStream(baseName);
    RunReference resetRun = new RunReference("default", resetCurrentRun());
    endRun("terminated");
    String name = CandidateSearch.formatName(baseName, firstRun.getRunId(), 1);
    var history = new HistoryReader(worker.getClient()::getWorkflowServiceStubs);
    client
        .openAttempt(
            AttemptSpec.builder(name, new Epoch(0, 0, 1), System.currentTimeMillis())
                .reference(history.getReference(resetRun).toText(ClaimState.TENTATIVE))
                .build())
        .flush();
    client.getAdmin().closeStream(name, 0, "terminated").join();
    deleteStream(baseName);

    assertThatThrownBy(() -> worker.getStreamName(firstRun)).isInstanceOf(FencedException.class);
  }

  /** Both resets start from the first run, so no history links to the second run. */
  @Test
  @ResourceLock(RESOLVER_LOCK)
  void closeThatIsPreparedDuringTheLookupOfAResetRunDoesNotEndItsStream() {
    startWorker(IDLE_RESOLVER);
    WorkflowExecution firstRun = startExecution();
    writeRecord(ACTIVITY, "first run");
    WorkflowExecution secondRun = resetCurrentRun();
    endRun("terminated");
    currentRun = firstRun;
    resetCurrentRun();
    AtomicBoolean hasInterleaved = new AtomicBoolean();
    var history = new HistoryReader(worker.getClient()::getWorkflowServiceStubs);
    // The lookup reads the first run's end between its search and its open.
    ClientInterceptor interceptor =
        TestInterceptors.rewriteRequests(
            GetWorkflowExecutionHistoryReverseRequest.class,
            request -> {
              if (!hasInterleaved.getAndSet(true)) {
                new StreamLocator(client, history, streamNamer)
                    .locateStream(
                        new RunReference("default", secondRun), System.currentTimeMillis());
              }
              return request;
            });
    String name;
    var plugin = createPluginBuilder().streamNamer(streamNamer).build();
    try (var reader =
        new TestWorker(servers.getTemporalTarget(), plugin, workflowId, interceptor)) {
      name = reader.getStreamName(currentRun);
    }

    client.getAdmin().closeStream(baseName, 0, "terminated").join();

    assertThat(hasInterleaved).isTrue();
    assertThat(findStream(name).orElseThrow().closed()).isFalse();
    assertThat(worker.getStreamName(currentRun)).isEqualTo(name);
  }

  /** The test sends the two requests of a resolver, with a reset between them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @ResourceLock(RESOLVER_LOCK)
  void delayedCloseDoesNotSplitTheOutputOfAResetRun(boolean hasSecondRun) {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "first run");
    if (hasSecondRun) {
      endRun("continued");
    }
    endRun("terminated");
    String reason = prepareClose();
    resetCurrentRun();
    writeRecord(ACTIVITY, "before the close");
    String name = worker.getStreamName(currentRun);

    client.getAdmin().closeStream(baseName, 0, reason).join();

    assertThat(worker.getStreamName(currentRun)).isEqualTo(name);
    writeRecord(ACTIVITY, "after the close");
    endRun("completed");
    assertThat(readStream(name))
        .containsExactly("before the close", "after the close", "end:completed");
    assertThat(readStream(baseName)).containsExactly("first run", "end:terminated");
  }

  /** Temporal uses this identity for a child whose parent has closed. */
  @Test
  @ResourceLock(RESOLVER_LOCK)
  void delayedCloseAfterATerminationByTheServerDoesNotEndTheStreamOfAResetRun() {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "first run");
    worker
        .getClient()
        .getWorkflowServiceStubs()
        .blockingStub()
        .terminateWorkflowExecution(
            TerminateWorkflowExecutionRequest.newBuilder()
                .setNamespace("default")
                .setWorkflowExecution(currentRun)
                .setIdentity("history-service")
                .build());
    String reason = prepareClose();
    String nameBeforeClose = worker.getStreamName(resetCurrentRun());

    client.getAdmin().closeStream(baseName, 0, reason).join();

    assertThat(worker.getStreamName(currentRun)).isEqualTo(nameBeforeClose);
  }

  /**
   * A resolver can store the second run and read it back between the third run's search and its
   * {@code open}. That has the effect of the close in this test.
   */
  @Test
  void delayedCloseAfterAResetRunWithoutOutputDoesNotEndTheStreamOfTheNextReset() throws Exception {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "first run");
    resetCurrentRun();
    endRun("terminated");
    String nameBeforeClose = worker.getStreamName(resetCurrentRun());

    client.getAdmin().closeStream(baseName, 0, "terminated").join();
    String nameAfterClose = worker.getStreamName(currentRun);

    assertThat(nameAfterClose).isEqualTo(nameBeforeClose);
  }

  /** Simulates a failover from a Temporal cluster whose task ids are higher. */
  @Test
  void runWritesAfterARunWithAHigherTaskId() throws Exception {
    startWorker(IDLE_RESOLVER);
    worker.getStreamName(startExecution());
    client
        .openAttempt(
            AttemptSpec.builder(baseName, new Epoch(1L << 50, 1, 1), System.currentTimeMillis())
                .reference(findStream(baseName).orElseThrow().reference())
                .build())
        .flush();
    endRun("continued");
    CompletableFuture<Boolean> isRetried = new CompletableFuture<>();
    worker.addScript(
        "activity",
        () -> {
          if (TestWorker.getActivityAttempt() > 1) {
            isRetried.complete(true);
          } else {
            EpochStream.write("record");
          }
        });
    worker.addScript(
        "signal",
        () -> {
          TestWorker.runActivity("activity");
          isRetried.complete(false);
        });
    worker.getClient().newUntypedWorkflowStub(workflowId).signal("runInSignal", "signal");

    boolean wasRefused = isRetried.get();

    KnownIssues.expectFailure(
        "A workflow cannot write after a failover to a Temporal cluster with lower task ids",
        () -> assertThat(wasRefused).isFalse());
  }

  @Test
  void resetDoesNotShowACommittedStepAgain() throws Exception {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "step");
    resetCurrentRun();
    writeRecord(ACTIVITY, "repeated step");
    endRun("completed");

    List<String> transcript = readStream(worker.getStreamName(currentRun));

    assertThat(transcript).endsWith("repeated step", "end:completed");
    KnownIssues.expectFailure(
        "A workflow retry or reset shows committed steps again",
        () -> assertThat(transcript).doesNotContain("step"));
  }

  /** Does what a resolver does before it sends a close, and returns the end reason. */
  private String prepareClose() {
    return createResolverSource()
        .getEndReason(baseName, findStream(baseName).orElseThrow().reference())
        .orElseThrow();
  }

  private TemporalResolverSource createResolverSource() {
    return new TemporalResolverSource(
        client, worker.getClient().getWorkflowServiceStubs(), "default", streamNamer);
  }

  /**
   * Returns the second execution's stream. Its second run starts {@code delayMs} after the delete.
   */
  private String startSecondExecutionWithoutTheFirstStream(long delayMs)
      throws InterruptedException {
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "first");
    endRun("completed");
    readStream(baseName);
    String name = worker.getStreamName(startExecution());
    deleteStream(baseName);
    Thread.sleep(delayMs);
    endRun("continued");
    return name;
  }
}
