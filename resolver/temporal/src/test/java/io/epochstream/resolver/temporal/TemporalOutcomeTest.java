package io.epochstream.resolver.temporal;

import static io.epochstream.resolver.temporal.TestSystem.FAST_SCANS;
import static io.epochstream.resolver.temporal.TestSystem.WITHOUT_SCANS;
import static io.epochstream.resolver.temporal.TestSystem.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.client.Outcome;
import io.epochstream.client.StreamAdmin;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.Resolver;
import io.epochstream.resolver.temporal.ScriptedWorkflow.Activity;
import io.epochstream.resolver.temporal.ScriptedWorkflow.Point;
import io.epochstream.resolver.temporal.ScriptedWorkflow.ReleasedWorker;
import io.epochstream.resolver.temporal.format.WorkflowReference;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.enums.v1.ParentClosePolicy;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class TemporalOutcomeTest extends ResolverTestBase {
  @Test
  void childsLostCommitPrecedesItsParentsReaction() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow root = system.startWorkflow();
    root.startChild().startActivity().write("child").prepare().complete();

    root.write("parent");

    assertThat(system.readTexts(root.getPlainName())).containsExactly("child", "parent");
  }

  @Test
  void runningAttemptOfAChildDelaysNoOtherProducer() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow root = system.startWorkflow();
    Activity slow = root.startChild().startActivity().write("child").prepare();

    root.write("parent");
    slow.complete().commit();

    assertThat(system.readTexts(root.getPlainName())).containsExactly("parent", "child");
  }

  @Test
  void canceledActivityOfADeadWorkerBlocksNoSuccessor() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow workflow = system.startWorkflow();
    Activity dead = workflow.startActivity().write("dead").prepare();
    workflow.requestCancellationOfLastActivity();

    workflow.write("successor");

    assertThat(system.readTexts(workflow.getPlainName())).containsExactly("successor");
    assertThatThrownBy(dead::complete).hasMessageContaining("NOT_FOUND");
  }

  @Test
  void openAttemptIsWithdrawnOnceItsActivityHasARetry() {
    system.startResolver(FAST_SCANS);
    ScriptedWorkflow workflow = system.startWorkflow();
    Activity timedOut = workflow.startActivity().write("timed out");

    timedOut.retry();

    waitUntil("it is withdrawn", () -> countUndecidedAttempts(workflow) == 0);
  }

  @Test
  void reportedAttemptIsWithdrawnWhileItsActivityIsPending() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow workflow = system.startWorkflow();
    Activity refused = workflow.startActivity().write("refused").prepare();
    refused.retry();

    system.client.getAdmin().requestResolution(refused.getId(), /* reported= */ true).join();

    waitUntil("it is withdrawn", () -> countUndecidedAttempts(workflow) == 0);
    assertThat(system.readTexts(workflow.getPlainName())).isEmpty();
  }

  @Test
  void deletedHistoryOfAPreparedAttemptEndsTheStream() {
    ScriptedWorkflow workflow = system.startWorkflow();
    workflow.write("kept");
    String stream = workflow.getStreamName();
    workflow.startActivity().write("lost").prepare().complete();
    workflow.complete();
    system.client.getAdmin().closeStream(stream, StreamAdmin.ANY_INCARNATION, "completed").join();
    workflow.deleteHistory(workflow.getRunId());

    system.startResolver(FAST_SCANS);

    assertThat(system.readToEnd(stream)).containsExactly("kept", "outcome-lost");
    assertThat(system.readTexts(StreamNames.getSideGeneration(stream))).containsExactly("lost");
  }

  /** Only the first failure of a workflow task adds an event to the history. */
  @Test
  void retriedWorkflowTaskHasFailedBeforeItsNextRetryStarts() {
    var source =
        new TemporalResolverSource(system.client, system.service, "default", TestSystem.NAMER);
    String unused = source.getGroup();
    ScriptedWorkflow workflow = system.startWorkflow();
    Supplier<Stream<Outcome>> outcomes =
        () ->
            new Cluster(system.client.getAdmin())
                .listPreparedAttempts(workflow.getGenerationName()).stream()
                    .map(source::getOutcome);
    workflow.failTask();
    workflow.failTaskAfterPrepare(
        () -> assertThat(outcomes.get()).containsExactly(Outcome.RUNNING));

    workflow.failTaskAfterPrepare(
        () ->
            assertThat(outcomes.get()).containsExactlyInAnyOrder(Outcome.FAILED, Outcome.RUNNING));

    assertThat(outcomes.get()).containsExactly(Outcome.FAILED, Outcome.FAILED);
  }

  @Test
  void streamEndsAfterItsWritingRunHasExpiredAndItsIdWasReused() {
    ScriptedWorkflow workflow = system.startWorkflow();
    String writingRunId = workflow.write("a").runId();
    String stream = workflow.getStreamName();
    workflow.continueAsNew();
    workflow.deleteHistory(writingRunId);
    workflow.complete();
    system.startResolver(FAST_SCANS);
    assertThat(system.readToEnd(stream)).containsExactly("a", "completed");

    workflow.start(options -> {}).write("b");
    String second = workflow.getStreamName();
    workflow.continueAsNew();
    workflow.terminate();
    workflow.start(options -> {}).write("c");

    assertThat(system.readToEnd(second)).containsExactly("b", "terminated");
    assertThat(system.describeStream(workflow.getPlainName()).closed()).isFalse();
  }

  @Test
  void readersOfAWorkflowThatNeverWritesGetItsEnd() {
    system.startResolver(FAST_SCANS);
    ScriptedWorkflow pinned = system.startWorkflow();
    ScriptedWorkflow plain = system.startWorkflow();
    String pinnedName = pinned.getStreamName();
    pinned.continueAsNew();
    pinned.complete();
    plain.fail();

    assertThat(system.readToEnd(pinnedName)).containsExactly("completed");
    assertThat(system.readToEnd(plain.getPlainName())).containsExactly("failed");
  }

  @Test
  void resolverWithoutAPrefixLeavesTheStreamsOfAnotherPrefixAlone() {
    ScriptedWorkflow workflow = system.startWorkflow();
    Point point = workflow.write("a", "b");
    system.startResolver(
        FAST_SCANS.withSweep(Duration.ofMillis(50), 1000), UnaryOperator.identity());
    workflow.reset(point);
    CompletableFuture<?> write = CompletableFuture.runAsync(() -> workflow.write("again"));
    // That resolver closes this stream in a sweep, and so has visited the other one too.
    ScriptedWorkflow witness = system.startWorkflow();
    witness.useWorker(new ReleasedWorker(2, witness.workflowId)).write("witness");
    witness.terminate();
    assertThat(system.readToEnd(witness.workflowId)).containsExactly("witness", "terminated");
    assertThat(write).isNotDone();
    assertThat(system.describeStream(workflow.getPlainName()).closed()).isFalse();

    system.startResolver(WITHOUT_SCANS);
    write.join();

    assertThat(system.readTexts(workflow.getPlainName())).containsExactly("a", "again");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void absentGenerationEndsAfterItsFirstRunHasExpired(boolean reusesId) {
    ScriptedWorkflow workflow = system.startWorkflow();
    String firstRunId = workflow.getRunId();
    String stream = workflow.getStreamName();
    workflow.continueAsNew();
    workflow.deleteHistory(firstRunId);
    workflow.complete();
    if (reusesId) {
      workflow.waitUntilListed();
      workflow.start(options -> {});
    }

    system.startResolver(FAST_SCANS);

    assertThat(system.readToEnd(stream)).containsExactly("completed");
  }

  @Test
  void readerOfAWorkflowThatNeverWroteEndsAfterItsHistoryIsDeleted() {
    ScriptedWorkflow workflow = system.startWorkflow();
    String stream = workflow.getStreamName();
    workflow.complete();
    workflow.deleteHistory(workflow.getRunId());

    system.startResolver(FAST_SCANS);

    assertThat(system.readToEnd(stream)).containsExactly("unknown");
  }

  @Test
  void readerWithoutALookupEndsAfterItsRunningWorkflowIsDeleted() {
    ScriptedWorkflow workflow = system.startWorkflow();
    String stream = workflow.getGenerationName();
    Resolver resolver = system.startResolver(FAST_SCANS);
    var texts = CompletableFuture.supplyAsync(() -> system.readToEnd(stream));
    Cluster cluster = new Cluster(system.client.getAdmin());
    waitUntil("it is registered", () -> !cluster.getRegisteredReference(stream).isEmpty());
    resolver.close();
    workflow.deleteHistory(workflow.getRunId());

    system.startResolver(FAST_SCANS);

    assertThat(texts.join()).containsExactly("unknown");
  }

  @Test
  void unknownRunOfAnotherPrefixOrTemporalClusterIsNotEnded() {
    var source =
        new TemporalResolverSource(
            system.client, system.service, "default", UnaryOperator.identity());
    String unused = source.getGroup();
    String runId = UUID.randomUUID().toString();
    String foreign = StreamNames.pinGeneration("foreign", runId);
    new Cluster(system.client.getAdmin())
        .registerGeneration(
            foreign,
            new WorkflowReference("other-id", "default", false, runId, "foreign").toText());
    String unregistered = StreamNames.pinGeneration("unregistered", runId);

    for (String stream : List.of(foreign, unregistered, system.startWorkflow().getStreamName())) {
      assertThat(source.createStreamIfEnded(stream)).isFalse();
      assertThat(system.client.getAdmin().findStream(stream).join()).isEmpty();
    }
  }

  @Test
  void deletedGenerationHasANameOnlyIfItWasOpen() {
    ScriptedWorkflow workflow = system.startWorkflow();
    workflow.write("a");
    String stream = workflow.getStreamName();
    StreamAdmin admin = system.client.getAdmin();
    admin.deleteStream(stream, StreamAdmin.ANY_INCARNATION).join();
    assertThat(workflow.getStreamName()).isEqualTo(stream);

    workflow.write("b");
    admin.closeStream(stream, StreamAdmin.ANY_INCARNATION, "completed").join();
    admin.deleteStream(stream, StreamAdmin.ANY_INCARNATION).join();

    assertThatThrownBy(workflow::getStreamName).hasMessageContaining("FENCED");
  }

  @Test
  void streamWhoseTombstoneIsGoneDoesNotEndAsAnEmptyAnswer() {
    ScriptedWorkflow workflow = system.startWorkflow();
    // The records go to a name that no resolver looks at, as if their stream had been purged.
    workflow.useWorker(new ReleasedWorker(2, "purged")).write("a");
    workflow.complete();
    system.startResolver(FAST_SCANS);

    assertThat(system.readToEnd(workflow.getStreamName())).containsExactly("deleted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endOfAChildWhoseIdStartsItsRootsIdDoesNotEndTheStream(boolean deletesChild) {
    String childId = UUID.randomUUID().toString();
    ScriptedWorkflow root = new ScriptedWorkflow(system, childId + "~root").start(options -> {});
    ScriptedWorkflow child =
        root.startChild(
            childId, ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE, /* hasRetries= */ false);
    child.write("child");
    child.complete();
    if (deletesChild) {
      child.deleteHistory(child.getRunId());
    }
    var source =
        new TemporalResolverSource(system.client, system.service, "default", TestSystem.NAMER);
    String unused = source.getGroup();
    String stream = root.getStreamName();
    String reference = system.describeStream(stream).reference();

    assertThat(source.getEndReason(stream, reference)).isEmpty();
    root.terminate();
    assertThat(source.getEndReason(stream, reference)).hasValue("terminated");
  }

  @Test
  void childThatALookupHasNamedAsSeparateIsNotRedirectedToItsRoot() {
    ScriptedWorkflow root = system.startWorkflow().usePluginInWorkflowTasks(false);
    ScriptedWorkflow child = root.startChild();
    String stream = child.getGenerationName();
    var reference =
        new WorkflowReference(
            system.namespaceId, "default", true, child.getRunId(), child.workflowId);
    system.client.getAdmin().locateStream(stream, SeedPolicy.IF_PLAIN, reference.toText()).join();
    var source =
        new TemporalResolverSource(system.client, system.service, "default", TestSystem.NAMER);
    String unused = source.getGroup();

    assertThat(source.createStreamIfEnded(stream)).isFalse();
    child.complete();
    assertThat(source.createStreamIfEnded(stream)).isFalse();

    assertThat(system.describeStream(stream).endReason()).isEqualTo("completed");
  }

  private int countUndecidedAttempts(ScriptedWorkflow workflow) {
    return system.describeStream(workflow.getPlainName()).undecidedAttemptCount();
  }
}
