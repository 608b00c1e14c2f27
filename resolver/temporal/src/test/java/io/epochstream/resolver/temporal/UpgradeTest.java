package io.epochstream.resolver.temporal;

import static io.epochstream.resolver.temporal.TestSystem.FAST_SCANS;
import static io.epochstream.resolver.temporal.TestSystem.WITHOUT_SCANS;
import static io.epochstream.resolver.temporal.TestSystem.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.StreamAdmin;
import io.epochstream.resolver.Resolver;
import io.epochstream.resolver.temporal.ScriptedWorkflow.Activity;
import io.epochstream.resolver.temporal.ScriptedWorkflow.Point;
import io.epochstream.resolver.temporal.ScriptedWorkflow.ReleasedWorker;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.enums.v1.ParentClosePolicy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts its workflows with the stored formats of a released worker. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class UpgradeTest extends ResolverTestBase {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void runningWorkflowAndItsChildrenContinueTheirStream(int referenceVersion) {
    ScriptedWorkflow root = startReleasedWorkflow(referenceVersion);
    root.write("run 0");
    root.continueAsNew();
    ScriptedWorkflow child = root.startChild();
    ScriptedWorkflow grandchild = child.startChild();
    grandchild.startActivity().write("lost commit").prepare().complete();
    Activity interrupted = root.startActivity().write("interrupted").prepare();

    upgradeWorkers(root, child, grandchild);
    system.startResolver(FAST_SCANS);
    interrupted.retry().write("retry").prepare().complete().commit();
    grandchild.write("grandchild");
    child.continueAsNew();
    child.write("child");
    child.startChild().write("new grandchild");
    root.continueAsNew();
    root.write("run 2");
    root.complete();

    assertThat(root.getStreamName()).isEqualTo(root.getPlainName());
    assertThat(child.getStreamName()).isEqualTo(root.getPlainName());
    assertThat(system.readToEnd(root.getPlainName()))
        .containsExactly(
            "run 0",
            "lost commit",
            "retry",
            "grandchild",
            "child",
            "new grandchild",
            "run 2",
            "completed");
  }

  @Test
  void executionsOfAReusedIdKeepTheirStreams() {
    ScriptedWorkflow workflow = startReleasedWorkflow(2);
    String firstRunId = workflow.write("first").runId();
    completeAndClose(workflow, workflow.getPlainName());
    String secondName = workflow.getPlainName() + "~" + workflow.start(options -> {}).getRunId();
    workflow.useWorker(new ReleasedWorker(2, secondName)).write("second 1");

    upgradeWorkers(workflow);
    system.startResolver(FAST_SCANS);
    workflow.write("second 2");
    workflow.complete();
    workflow.start(options -> {}).write("third");

    assertThat(system.readToEnd(workflow.getStreamName(firstRunId)))
        .containsExactly("first", "completed");
    assertThat(system.readToEnd(secondName)).containsExactly("second 1", "second 2", "completed");
    assertThat(system.readTexts(workflow.getStreamName())).containsExactly("third");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetAfterTheUpgradeForksAReleasedStream(boolean hasSuffix) {
    ScriptedWorkflow root = system.startWorkflow();
    String name = root.getPlainName() + (hasSuffix ? "~" + root.getRunId() : "");
    root.useWorker(new ReleasedWorker(2, name)).write("kept");
    ScriptedWorkflow survivor = root.startChild();
    survivor.write("survivor 1");
    Point point = root.write("discarded");
    ScriptedWorkflow discarded = root.startChild();
    discarded.startChild().write("discarded grandchild");

    upgradeWorkers(root, survivor, discarded);
    system.startResolver(FAST_SCANS);
    root.reset(point);
    root.write("again");
    survivor.write("survivor 2");
    discarded.write("discarded child");
    root.reset(root.write("kept too", "discarded too"));
    root.complete();

    assertThat(system.readToEnd(name))
        .containsExactly("kept", "survivor 1", "again", "survivor 2", "kept too", "completed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forkOmitsWhatAResetUnderAReleaseHasDiscarded(boolean deletesBaseRun) {
    ScriptedWorkflow root = startReleasedWorkflow(2);
    root.write("run 0");
    root.continueAsNew();
    root.startChild().write("kept child");
    Point beforeB = root.write("a", "b");
    Point beforeC = root.write("old c");
    if (!deletesBaseRun) {
      root.startChild().write("discarded child");
      root.continueAsNew();
      root.write("discarded run");
    }
    root.reset(beforeC);
    Point beforeD = root.write("c", "d");
    if (deletesBaseRun) {
      root.deleteHistory(beforeC.runId());
    }

    upgradeWorkers(root);
    system.startResolver(WITHOUT_SCANS);
    root.reset(beforeD);
    assertThat(system.readTexts(root.getStreamName()))
        .containsExactly("run 0", "kept child", "a", "b", "c");
    root.reset(new Point(root.getRunId(), beforeB.eventId()));
    assertThat(system.readTexts(root.getStreamName())).containsExactly("run 0", "kept child", "a");
  }

  @Test
  void secondResetOfARunOmitsItsFirstResetUnderARelease() {
    ScriptedWorkflow root = startReleasedWorkflow(2);
    root.startChild().write("kept child");
    Point beforeB = root.write("a", "b");
    Point beforeC = root.write("c");
    root.reset(beforeB);
    root.write("discarded");
    root.startChild().write("discarded child");
    root.waitUntilListed();

    upgradeWorkers(root);
    system.startResolver(WITHOUT_SCANS);
    root.reset(beforeC);

    assertThat(system.readTexts(root.getStreamName())).containsExactly("kept child", "a", "b");
  }

  @Test
  void forkOmitsTheRunsThatFailedUnderARelease() {
    ScriptedWorkflow root = system.startWorkflowWithRetries();
    root.useWorker(new ReleasedWorker(2, root.getPlainName())).write("run 0");
    root.continueAsNew();
    root.write("failed");
    root.startChild().write("child of a failed run");
    root.fail();
    root.write("run 1");
    root.continueAsNew();
    root.write("failed after the upgrade");

    upgradeWorkers(root);
    system.startResolver(WITHOUT_SCANS);
    root.fail();
    root.write("run 2");

    assertThat(system.readTexts(root.getStreamName())).containsExactly("run 0", "run 1", "run 2");
  }

  @Test
  void forkHasTheSurvivorsOfEveryReleasedStreamOfItsExecution() {
    ScriptedWorkflow root = startReleasedWorkflow(2);
    String suffixedName = root.getPlainName() + "~" + root.getRunId();
    root.startChild().write("child");
    Point beforeB = root.write("a", "b");
    Point beforeC = root.write("old c");
    completeAndClose(root, root.getPlainName());
    root.useWorker(new ReleasedWorker(2, suffixedName)).reset(beforeC);
    Point beforeD = root.write("c", "d");
    completeAndClose(root, suffixedName);

    upgradeWorkers(root);
    system.startResolver(WITHOUT_SCANS);
    root.reset(beforeD);
    root.write("again");
    assertThat(system.readTexts(root.getStreamName()))
        .containsExactly("child", "a", "b", "c", "again");
    root.reset(new Point(root.getRunId(), beforeB.eventId()));
    assertThat(system.readTexts(root.getStreamName())).containsExactly("child", "a");
  }

  @Test
  void retryOfAReleasedChildHasItsOwnStream() {
    ScriptedWorkflow root = startReleasedWorkflow(2);
    root.write("root");
    ScriptedWorkflow child =
        root.startChild(ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE, /* hasRetries= */ true);
    child.write("before the upgrade");

    upgradeWorkers(root, child);
    system.startResolver(WITHOUT_SCANS);
    child.write("after the upgrade");
    child.fail();
    child.write("retry");
    child.usePluginInWorkflowTasks(false).continueAsNew();
    child.write("successor");

    assertThat(system.readTexts(root.getPlainName()))
        .containsExactly("root", "before the upgrade", "after the upgrade");
    assertThat(system.readTexts(child.getStreamName())).containsExactly("retry", "successor");
  }

  @Test
  void resetOfAWorkflowWhoseReleasedStreamWasDeletedStartsEmpty() {
    ScriptedWorkflow workflow = startReleasedWorkflow(2);
    Point point = workflow.write("a", "b");
    upgradeWorkers(workflow);
    system.startResolver(WITHOUT_SCANS);
    system
        .client
        .getAdmin()
        .deleteStream(workflow.getStreamName(), StreamAdmin.ANY_INCARNATION)
        .join();

    workflow.reset(point);
    workflow.write("again");

    assertThat(system.readTexts(workflow.getStreamName())).containsExactly("again");
  }

  @Test
  void resetRunThatOnlyItsChildHasWrittenForKeepsTheStream() {
    ScriptedWorkflow root = startReleasedWorkflow(2);
    root.reset(root.write("a", "b"));
    ScriptedWorkflow child = root.startChild();
    child.write("child 1");

    upgradeWorkers(root, child);
    system.startResolver(FAST_SCANS);
    child.write("child 2");
    root.write("root");

    assertThat(system.describeStream(root.getPlainName()).closed()).isFalse();
    assertThat(system.readTexts(root.getPlainName()))
        .containsExactly("a", "b", "child 1", "child 2", "root");
  }

  @Test
  void laterExecutionKeepsTheStreamThatItSharedUnderTheFirstRelease() {
    ScriptedWorkflow workflow = startReleasedWorkflow(1);
    workflow.write("first");
    workflow.terminate();
    workflow.start(options -> {}).startChild().write("child of the second");

    upgradeWorkers(workflow);
    system.startResolver(FAST_SCANS);
    workflow.write("second");

    assertThat(system.readTexts(workflow.getPlainName()))
        .containsExactly("first", "child of the second", "second");
  }

  @Test
  void abandonedChildContinuesInItsOwnStreamAfterItsRootHasExpired() {
    ScriptedWorkflow root = startReleasedWorkflow(2);
    root.write("root");
    ScriptedWorkflow child = root.startChild(ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON);
    ScriptedWorkflow orphan = root.startChild(ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON);
    completeAndClose(root, root.getPlainName());

    upgradeWorkers(child, orphan);
    system.startResolver(WITHOUT_SCANS);
    child.write("child");
    root.deleteHistory(root.getRunId());
    system.startResolver(FAST_SCANS);
    orphan.write("orphan");

    assertThat(system.readTexts(child.getPlainName())).containsExactly("child");
    assertThat(system.readTexts(orphan.getPlainName())).containsExactly("orphan");
  }

  @Test
  void bindingOutlastsTheRetention(@TempDir Path directory) throws IOException {
    replaceSystem(directory, "--retention-ms=500");
    ScriptedWorkflow workflow = startReleasedWorkflow(2);
    workflow.write("a");
    upgradeWorkers(workflow);
    system.startResolver(WITHOUT_SCANS);
    Point point = workflow.write("b", "c");
    system.waitForRetention();

    assertThat(workflow.getStreamName()).isEqualTo(workflow.getPlainName());
    workflow.reset(point);
    workflow.write("again");

    assertThat(system.readTexts(workflow.getStreamName())).containsExactly("a", "b", "again");
  }

  @Test
  void bindingOutlastsADeleteOfItsRedirect() {
    ScriptedWorkflow workflow = startReleasedWorkflow(2);
    workflow.write("a");
    upgradeWorkers(workflow);
    system.startResolver(WITHOUT_SCANS);
    workflow.write("b");

    system.deleteStream(workflow.getGenerationName());
    Point point = workflow.write("c", "discarded");

    assertThat(workflow.getStreamName()).isEqualTo(workflow.getPlainName());
    workflow.reset(point);
    workflow.write("again");
    assertThat(system.readTexts(workflow.getStreamName())).containsExactly("a", "b", "c", "again");
  }

  @Test
  void cronWorkflowKeepsItsStream() {
    ScriptedWorkflow workflow =
        system.createWorkflow().start(options -> options.setCronSchedule("@every 1s"));
    workflow.useWorker(new ReleasedWorker(2, workflow.getPlainName())).write("run 0");
    workflow.complete();

    upgradeWorkers(workflow);
    system.startResolver(WITHOUT_SCANS);
    workflow.write("run 1");
    workflow.complete();
    workflow.write("run 2");

    assertThat(system.readTexts(workflow.getPlainName()))
        .containsExactly("run 0", "run 1", "run 2");
  }

  @Test
  void workflowsThatWereBoundInTheBackgroundWriteWithoutAResolver() {
    List<ScriptedWorkflow> workflows =
        Stream.generate(() -> startReleasedWorkflow(2)).limit(20).toList();
    workflows.forEach(workflow -> workflow.write("before"));
    Resolver resolver = system.startResolver(WITHOUT_SCANS);
    for (ScriptedWorkflow workflow : workflows) {
      String generation = workflow.getGenerationName();
      waitUntil(
          "it is bound", () -> system.client.getAdmin().findStream(generation).join().isPresent());
    }
    resolver.close();

    for (ScriptedWorkflow workflow : workflows) {
      workflow.useWorker(null).write("after");
      assertThat(system.readTexts(workflow.getPlainName())).containsExactly("before", "after");
    }
  }

  private ScriptedWorkflow startReleasedWorkflow(int referenceVersion) {
    ScriptedWorkflow workflow = system.startWorkflow();
    return workflow.useWorker(new ReleasedWorker(referenceVersion, workflow.getPlainName()));
  }

  private static void upgradeWorkers(ScriptedWorkflow... workflows) {
    Stream.of(workflows).forEach(workflow -> workflow.useWorker(null));
  }

  private void completeAndClose(ScriptedWorkflow workflow, String stream) {
    workflow.complete();
    system.client.getAdmin().closeStream(stream, StreamAdmin.ANY_INCARNATION, "completed").join();
  }
}
