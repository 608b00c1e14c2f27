package io.epochstream.resolver.temporal;

import static io.epochstream.resolver.temporal.TestSystem.FAST_SCANS;
import static io.epochstream.resolver.temporal.TestSystem.WITHOUT_SCANS;
import static io.epochstream.resolver.temporal.TestSystem.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.Outcome;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.resolver.temporal.ScriptedWorkflow.Activity;
import io.epochstream.resolver.temporal.ScriptedWorkflow.Point;
import io.epochstream.resolver.temporal.history.OutcomeReader;
import io.epochstream.resolver.temporal.history.Run;
import io.epochstream.resolver.temporal.history.RunHistories;
import io.epochstream.resolver.temporal.history.TemporalNamespace;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.epochstream.testsupport.KnownIssues;
import io.temporal.api.enums.v1.ParentClosePolicy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class ForkTest extends ResolverTestBase {
  @Test
  void resetKeepsEarlierRunsAndTheTasksBeforeItsPoint() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow workflow = system.startWorkflow();
    workflow.write("run 0");
    workflow.continueAsNew();
    workflow.write("kept");
    Point point = workflow.write("discarded");
    workflow.continueAsNew();
    workflow.write("discarded run");
    String first = workflow.getStreamName();

    workflow.reset(point);
    workflow.write("again");

    assertThat(system.readTexts(workflow.getPlainName())).containsExactly("run 0", "kept", "again");
    assertThat(system.describeStream(first).endReason()).isEqualTo("superseded");
    assertThat(system.describeStream(first).next()).isEqualTo(workflow.getStreamName());
  }

  @Test
  void retryDiscardsOnlyTheFailedRun() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow workflow = system.startWorkflowWithRetries();
    workflow.startChild().write("child of run 0");
    workflow.continueAsNew();
    workflow.write("failed");
    workflow.startChild().write("child of the failed run");
    workflow.fail();
    workflow.fail();
    workflow.fail();

    workflow.write("retry");

    assertThat(system.readTexts(workflow.getStreamName()))
        .containsExactly("child of run 0", "retry");
  }

  @Test
  void laterResetRecoversWhatADiscardedChildWrote() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow root = system.startWorkflow();
    ScriptedWorkflow early = root.startChild();
    early.write("early 1");
    Point beforeLateChild = root.markPoint();
    ScriptedWorkflow late = root.startChild();
    ScriptedWorkflow grandchild = late.startChild();
    late.write("late 1");
    Point afterLateChild = root.markPoint();

    root.reset(beforeLateChild);
    root.write("first reset");
    early.write("early 2");
    late.write("late 2");
    grandchild.write("grandchild 1");
    assertThat(system.readTexts(root.getPlainName()))
        .containsExactly("early 1", "first reset", "early 2");

    root.reset(afterLateChild);
    root.write("second reset");
    grandchild.write("grandchild 2");
    assertThat(system.readTexts(root.getPlainName()))
        .containsExactly(
            "early 1",
            "late 1",
            "early 2",
            "late 2",
            "grandchild 1",
            "second reset",
            "grandchild 2");
  }

  /** Temporal does not terminate a child that its parent has inherited through a reset. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void childOfAnEarlierRunContinuesInLaterForks(boolean isRetry, boolean deletesHistory) {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow root = system.startWorkflowWithRetries();
    ScriptedWorkflow child = root.startChild();
    ScriptedWorkflow silentChild = deletesHistory ? child : root.startChild();
    child.write("before");
    Point point = root.markPoint();
    ScriptedWorkflow discardedChild = root.startChild();
    String resetRunId = root.reset(point);
    root.write("reset run");
    root.continueAsNew();
    root.continueAsNew();
    if (deletesHistory) {
      root.deleteHistory(resetRunId);
    }

    for (int index = 0; index < 2; index++) {
      Point beforeWrite = root.write("discarded");
      if (isRetry) {
        root.fail();
      } else {
        root.reset(beforeWrite);
      }
      assertThat(system.readTexts(root.getStreamName())).doesNotContain("discarded");
      child.write("after " + index);
      discardedChild.write("discarded child");
    }
    silentChild.write("last");

    assertThat(system.readTexts(root.getStreamName()))
        .containsExactly("before", "reset run", "after 0", "after 1", "last");
  }

  @Test
  void runsWithoutHeadersShareTheFateOfTheirAncestorChild() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow root = system.startWorkflow();
    ScriptedWorkflow child = root.startChild().usePluginInWorkflowTasks(false);
    ScriptedWorkflow earlyGrandchild = child.startChild().usePluginInWorkflowTasks(false);
    earlyGrandchild.write("before");
    Point point = root.markPoint();
    ScriptedWorkflow discardedChild = root.startChild().usePluginInWorkflowTasks(false);
    root.reset(point);
    root.write("root");

    earlyGrandchild.startChild().write("great-grandchild");
    child.continueAsNew();
    child.write("successor");
    child.startChild().write("late grandchild");
    discardedChild.startChild().write("discarded");
    root.reset(point);

    assertThat(system.readTexts(root.getStreamName()))
        .containsExactly("before", "great-grandchild", "successor", "late grandchild");
  }

  @Test
  void forksOfAForkDiscardItsActivitiesWithoutHeaders() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow workflow = system.startWorkflowWithRetries();
    workflow.usePluginInWorkflowTasks(false).write("run 0");
    workflow.usePluginInWorkflowTasks(true).continueAsNew();
    workflow.usePluginInWorkflowTasks(false);
    for (int index = 0; index < 3; index++) {
      workflow.write("failed");
      workflow.fail();
    }
    Point beforeB = workflow.write("a", "b");
    workflow.reset(workflow.write("discarded"));
    workflow.write("c");
    assertThat(system.readTexts(workflow.getStreamName())).containsExactly("run 0", "a", "b", "c");

    workflow.reset(new Point(workflow.getRunId(), beforeB.eventId()));

    assertThat(system.readTexts(workflow.getStreamName())).containsExactly("run 0", "a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void childWithoutAHeaderThatCannotShareHasItsOwnStream(boolean hasRetries) {
    system.startResolver(FAST_SCANS);
    ScriptedWorkflow root = system.startWorkflow().usePluginInWorkflowTasks(false);
    root.write("root");
    ScriptedWorkflow child =
        root.startChild(
            hasRetries
                ? ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE
                : ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON,
            hasRetries);
    if (hasRetries) {
      child.write("failed");
      child.fail();
    }
    child.complete();

    assertThat(system.readToEnd(child.getStreamName())).containsExactly("completed");
    assertThat(system.readTexts(root.getStreamName())).containsExactly("root");
  }

  @Test
  void discardedRunThatIsSeededLateNeverBecomesTheAlias() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow workflow = system.startWorkflow();
    Point beforeB = workflow.write("a", "b");
    Point beforeC = workflow.write("c");
    String discardedRunId = workflow.reset(beforeC);
    Point inDiscardedRun = workflow.markPoint();
    workflow.reset(beforeB);
    workflow.write("current");

    StreamInfo discarded = system.describeStream(workflow.getStreamName(discardedRunId));
    waitUntil("it is superseded", () -> system.describeStream(discarded.name()).hasEnded());
    assertThat(system.readTexts(workflow.getPlainName())).containsExactly("a", "current");

    workflow.reset(inDiscardedRun);
    workflow.write("last");
    assertThat(system.readTexts(workflow.getPlainName())).containsExactly("a", "b", "last");
  }

  @Test
  void seedIncludesACompletionWhoseCommitWasLost() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow workflow = system.startWorkflow();
    workflow.startActivity().write("lost commit").prepare().complete();
    Point point = workflow.markPoint();
    workflow.reset(point);

    workflow.write("next");

    assertThat(system.readTexts(workflow.getStreamName())).containsExactly("lost commit", "next");
  }

  @Test
  void retryOfADeadWorkersAttemptInASurvivingChildUnblocksTheFork() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow root = system.startWorkflow();
    ScriptedWorkflow child = root.startChild();
    Activity dead = child.startActivity().write("dead").prepare();
    root.reset(root.markPoint());
    CompletableFuture<?> rootWrite = CompletableFuture.runAsync(() -> root.write("root"));
    waitUntil("the fork has begun", () -> system.describeStream(dead.getId().stream()).closed());

    dead.retry().write("retry").prepare().complete().commit();
    rootWrite.join();

    assertThat(system.readTexts(root.getStreamName())).containsExactlyInAnyOrder("root", "retry");
  }

  /** The activity's timeout of 10 minutes exceeds that of the test. */
  @Test
  void deadWorkersAttemptInASurvivingChildDoesNotBlockTheFork() {
    system.startResolver(FAST_SCANS);
    ScriptedWorkflow root = system.startWorkflow();
    ScriptedWorkflow child = root.startChild();
    child.startActivity().write("dead").prepare();
    root.reset(root.markPoint());
    waitUntil(
        "the fork is seeded",
        () ->
            CompletableFuture.supplyAsync(root::getStreamName)
                .handle((name, error) -> error == null)
                .join());

    child.pollActivity().write("retry").prepare().complete().commit();

    assertThat(system.readTexts(root.getStreamName())).containsExactly("retry");
  }

  @Test
  void forkDoesNotFailTheLastAttemptOfAnActivity() {
    ScriptedWorkflow workflow = system.startWorkflow().limitActivityAttempts(1);
    Activity slow = workflow.startActivity().write("slow").prepare();
    var attempt =
        new AttemptInfo(
            slow.getId(), /* prepared= */ true, "", 0, 1, Duration.ofHours(1).toMillis());
    var reader =
        new OutcomeReader(new RunHistories(new TemporalNamespace(system.service, "default")));
    Run run = new Run(workflow.workflowId, workflow.getRunId());

    assertThat(reader.findOutcome(run, attempt, OutcomeReader.Situation.BLOCKS_FORK))
        .isEqualTo(Outcome.RUNNING);
    slow.complete();
    assertThat(reader.findOutcome(run, attempt, OutcomeReader.Situation.BLOCKS_FORK))
        .isEqualTo(Outcome.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void completionThatAnActivityResetMakesValidAfterAForkKeepsItsRecords(int resetCount) {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow root = system.startWorkflow();
    ScriptedWorkflow child = root.startChild();
    Activity paused = child.startActivity().write("paused").prepare();
    paused.retry();
    for (int index = 0; index < resetCount; index++) {
      root.reset(root.markPoint());
      assertThat(system.readTexts(root.getStreamName())).isEmpty();
    }
    root.write("root");
    child.resetActivities();

    paused.complete();
    child.write("next");

    assertThat(system.readTexts(root.getStreamName())).containsExactly("root", "paused", "next");
  }

  /** The activity's timeout of 10 minutes exceeds that of the test. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastAttemptOfASurvivingChildDoesNotBlockTheFork(boolean completes) {
    system.startResolver(FAST_SCANS);
    ScriptedWorkflow root = system.startWorkflow();
    ScriptedWorkflow child = root.startChild().limitActivityAttempts(1);
    Activity paused = child.startActivity().write("paused").prepare();
    root.reset(root.markPoint());
    waitUntil(
        "the fork is seeded",
        () ->
            CompletableFuture.supplyAsync(root::getStreamName)
                .handle((name, error) -> error == null)
                .join());
    waitUntil(
        "the attempt has moved",
        () ->
            system.describeStream(paused.getId().stream() + ".held~side").undecidedAttemptCount()
                == 0);

    if (completes) {
      paused.complete();
    } else {
      child.terminate();
    }
    root.terminate();

    assertThat(system.readToEnd(root.getStreamName()))
        .isEqualTo(completes ? List.of("paused", "terminated") : List.of("terminated"));
  }

  /** A resolver has stopped after it had copied the attempt. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heldAttemptCommitsOnceWhateverBecameOfItsOriginal(boolean isOriginalCommitted) {
    ScriptedWorkflow root = system.startWorkflow();
    Activity paused = root.startChild().startActivity().write("paused").prepare();
    Cluster cluster = new Cluster(system.client.getAdmin());
    AttemptInfo attempt = cluster.listPreparedAttempts(paused.getId().stream()).get(0);
    assertThat(new AttemptMover(cluster).holdAttempt(attempt)).isTrue();
    paused.complete();
    cluster.deliverOutcome(attempt, isOriginalCommitted ? Outcome.COMPLETED : Outcome.FAILED);
    root.reset(root.markPoint());
    root.terminate();

    system.startResolver(FAST_SCANS);

    assertThat(system.readToEnd(root.getStreamName())).containsExactly("paused", "terminated");
  }

  /** A resolver has stopped between the seed and the move. */
  @Test
  void attemptThatCompletesDuringItsMovePrecedesTheNextTask() throws Exception {
    ScriptedWorkflow root = system.startWorkflow();
    ScriptedWorkflow child = root.startChild();
    Activity paused = child.startActivity().write("paused").prepare();
    String source = paused.getId().stream();
    Cluster cluster = new Cluster(system.client.getAdmin());
    AttemptInfo attempt = cluster.listPreparedAttempts(source).get(0);
    root.reset(root.markPoint());
    String fork = root.getGenerationName();
    cluster.admin().supersedeStream(source, fork).join();
    assertThat(new AttemptMover(cluster).holdAttempt(attempt)).isTrue();
    cluster.deliverOutcome(attempt, Outcome.FAILED);
    List<String> prefixes = List.of(attempt.id().producer());
    long nowMs = System.currentTimeMillis();
    cluster
        .admin()
        .seedStream(
            new Command.Seed(fork, source, List.of(), prefixes, "application/json", "", nowMs))
        .join();
    paused.complete();
    child.write("next");

    system.startResolver(FAST_SCANS);

    waitUntil("the scan has moved the attempt", () -> system.readTexts(fork).size() == 2);
    KnownIssues.expectFailure(
        "A child's next step can precede an attempt that a fork moves",
        "Expecting actual: [\"next\", \"paused\"]",
        () -> assertThat(system.readTexts(fork)).containsExactly("paused", "next"));
  }

  @Test
  void readerFollowsResetRunsThatNeverWrite() {
    ScriptedWorkflow workflow = system.startWorkflow();
    Point beforeB = workflow.write("a", "b");
    Point beforeC = workflow.write("c");
    String first = workflow.getStreamName();
    workflow.reset(beforeB);
    workflow.reset(beforeC);
    workflow.continueAsNew();
    workflow.complete();

    system.startResolver(FAST_SCANS);

    assertThat(system.readToEnd(first)).containsExactly("a", "b", "completed");
  }

  @Test
  void readerFollowsTheResetOfAnEarlierRunAfterTheIdIsReused() {
    ScriptedWorkflow workflow = system.startWorkflow();
    Point point = workflow.write("kept", "discarded");
    String first = workflow.getStreamName();
    workflow.continueAsNew();
    workflow.write("discarded run");
    workflow.reset(point);
    workflow.terminate();
    workflow.start(options -> {});

    system.startResolver(FAST_SCANS);

    assertThat(system.readToEnd(first)).containsExactly("kept", "terminated");
  }

  @Test
  void resetAfterTheEndLeavesTheEndedGenerationUnchanged() {
    system.startResolver(FAST_SCANS);
    ScriptedWorkflow workflow = system.startWorkflow();
    Point point = workflow.write("a", "b");
    workflow.complete();
    String first = workflow.getStreamName();
    assertThat(system.readToEnd(first)).containsExactly("a", "b", "completed");

    workflow.reset(point);
    workflow.terminate();

    waitUntil(
        "the alias has moved",
        () -> !system.describeStream(workflow.getPlainName()).name().equals(first));
    assertThat(system.readToEnd(workflow.getPlainName())).containsExactly("a", "terminated");
    assertThat(system.readToEnd(first)).containsExactly("a", "b", "completed");
  }

  @Test
  void cronRunsContinueOneStreamThroughAReset() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow workflow =
        system.createWorkflow().start(options -> options.setCronSchedule("@every 1s"));
    workflow.write("run 0");
    String first = workflow.getStreamName();
    workflow.complete();
    workflow.complete();
    workflow.startChild().write("child");
    Point point = workflow.write("kept", "discarded");
    assertThat(system.readTexts(first)).containsExactly("run 0", "child", "kept", "discarded");

    workflow.reset(point);
    workflow.complete();
    workflow.write("next run");

    assertThat(system.readTexts(workflow.getPlainName()))
        .containsExactly("run 0", "child", "kept", "next run");
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false"})
  void resetKeepsItsRecordsAfterUnseededResetRunsAreDeleted(boolean isCron, boolean resetsEarlier) {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow workflow =
        system
            .createWorkflow()
            .start(options -> options.setCronSchedule(isCron ? "@every 1s" : ""));
    workflow.write("run 0");
    if (isCron) {
      workflow.complete();
    }
    Point beforeB = workflow.write("a", "b");
    Point beforeC = workflow.write("c");
    String firstResetRunId = workflow.reset(beforeC);
    // This activity has the number of the one that wrote "c".
    workflow.startActivity().complete();
    String secondResetRunId = workflow.reset(workflow.markPoint());
    Point last = workflow.markPoint();
    workflow.reset(resetsEarlier ? new Point(last.runId(), beforeB.eventId()) : last);
    List.of(beforeC.runId(), firstResetRunId, secondResetRunId).forEach(workflow::deleteHistory);

    workflow.write("last");

    assertThat(system.readTexts(workflow.getPlainName()))
        .isEqualTo(
            resetsEarlier ? List.of("run 0", "a", "last") : List.of("run 0", "a", "b", "last"));
  }

  @Test
  void childOfADeletedResetRunWritesAfterTheSurvivingRecords() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow root = system.startWorkflow();
    Point point = root.write("kept", "discarded");
    String deletedRunId = root.reset(point);
    ScriptedWorkflow child = root.startChild();
    root.reset(root.markPoint());
    root.deleteHistory(point.runId());
    root.deleteHistory(deletedRunId);

    child.write("child");
    root.write("root");

    assertThat(system.readTexts(root.getPlainName())).containsExactly("kept", "child", "root");
  }

  @Test
  void deletedResetRunIsSeededFromARetainedRunOnAnotherBranch() {
    ScriptedWorkflow root = system.startWorkflow();
    Point beforeA = root.write("a");
    Point beforeB = root.write("b");
    String deletedRunId = root.reset(beforeB);
    ScriptedWorkflow child = root.startChild();
    root.reset(root.markPoint());
    Point inRetainedRun = root.markPoint();
    root.waitUntilListed();
    root.reset(beforeA);
    root.deleteHistory(deletedRunId);
    system.startResolver(WITHOUT_SCANS);
    child.write("child");

    root.reset(inRetainedRun);

    assertThat(system.readTexts(root.getStreamName())).containsExactly("a", "child");
  }

  @Test
  void resetRunThatIsDeletedBeforeItsSeedKeepsTheSurvivingRecords() throws Exception {
    ScriptedWorkflow workflow = system.startWorkflow();
    String resetRunId = workflow.reset(workflow.write("kept", "discarded"));
    workflow.continueAsNew();
    workflow.deleteHistory(resetRunId);
    system.startResolver(WITHOUT_SCANS);

    workflow.write("successor");

    KnownIssues.expectFailure(
        "The fork of a deleted reset run starts empty",
        "could not find the following element",
        () -> assertThat(system.readTexts(workflow.getStreamName())).contains("kept"));
  }

  @Test
  void cronRunContinuesAfterItsPredecessorsHaveExpired() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow workflow =
        system.createWorkflow().start(options -> options.setCronSchedule("@every 1s"));
    String writingRunId = workflow.write("run 0").runId();
    workflow.complete();
    String silentRunId = workflow.getRunId();
    workflow.complete();
    workflow.deleteHistory(writingRunId);
    workflow.deleteHistory(silentRunId);

    workflow.write("run 2");

    assertThat(system.readTexts(workflow.getPlainName())).containsExactly("run 0", "run 2");
  }

  @Test
  void executionWhoseSilentFirstRunHasExpiredBecomesTheAlias() {
    ScriptedWorkflow workflow = system.startWorkflow();
    workflow.write("earlier execution");
    workflow.complete();
    String firstRunId = workflow.start(options -> {}).getRunId();
    workflow.usePluginInWorkflowTasks(false).continueAsNew();
    workflow.deleteHistory(firstRunId);
    system.startResolver(WITHOUT_SCANS);

    workflow.write("successor");

    assertThat(system.readTexts(workflow.getPlainName())).containsExactly("successor");
  }

  @Test
  void activitiesWithoutHeadersShareTheStreamAndItsForks() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow workflow = system.startWorkflow();
    workflow.startActivityWithoutHeaders().write("run 0").prepare().complete();
    workflow.continueAsNew();
    workflow.startActivityWithoutHeaders().write("kept").prepare().complete().commit();
    Point point = workflow.markPoint();
    workflow.startActivityWithoutHeaders().write("discarded").prepare().complete().commit();

    workflow.reset(point);
    workflow.write("again");

    assertThat(system.readTexts(workflow.getStreamName()))
        .containsExactly("run 0", "kept", "again");
  }

  @Test
  void resetChildGetsAStreamOfItsOwn() throws Exception {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow root = system.startWorkflow();
    ScriptedWorkflow child = root.startChild();
    child.reset(child.write("a", "b"));

    child.write("again");

    assertThat(system.readTexts(child.getPlainName())).containsExactly("again");
    KnownIssues.expectFailure(
        "A reset or a retry of a child does not fork its root's stream",
        "Expecting actual: [\"a\", \"b\"]",
        () -> assertThat(system.readTexts(root.getPlainName())).containsExactly("a", "again"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forkOfADeletedStreamEndsWithDataLostIfItLacksSurvivors(boolean hasSurvivors) {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow workflow = system.startWorkflow();
    workflow.startActivity().complete();
    Point beforeA = workflow.write("a");
    Point beforeB = workflow.write("b");
    system.deleteStream(workflow.getStreamName());

    workflow.reset(hasSurvivors ? beforeB : beforeA);
    workflow.write("again");

    assertThat(system.describeStream(workflow.getStreamName()).endReason())
        .isEqualTo(hasSurvivors ? "data-lost" : null);
    assertThat(system.readTexts(workflow.getPlainName())).containsExactly("again");
  }

  @Test
  void secondResetOfARunKeepsItsRecordsAfterTheRetention(@TempDir Path directory)
      throws IOException {
    replaceSystem(directory, "--retention-ms=200");
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow workflow = system.startWorkflow();
    Point beforeB = workflow.write("a", "b");
    Point beforeC = workflow.write("c");
    workflow.reset(beforeB);
    workflow.write("first reset");
    system.waitForRetention();

    workflow.reset(beforeC);
    workflow.write("second reset");

    assertThat(system.readTexts(workflow.getStreamName()))
        .containsExactly("a", "b", "second reset");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void secondResetOmitsTheCopiesOfAChildsTrimmedCommits(int trimOffset) {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow root = system.startWorkflow();
    ScriptedWorkflow child = root.startChild();
    child.write("trimmed");
    Point point = root.write("parent", "discarded");
    String first = root.getStreamName();
    root.reset(point);
    root.write("first reset");
    child.write("later");
    system.trimStream(first, trimOffset);

    root.reset(point);

    assertThat(system.readTexts(root.getStreamName()))
        .isEqualTo(trimOffset == 1 ? List.of("parent", "later") : List.of("later"));
  }

  @Test
  void resetKeepsTrimmedSurvivorsInTheConversation() {
    assertThat(readConversationAfterTrimAndReset(2)).containsExactly("a", "b", "new");
  }

  @Test
  void resetToTheStartDiscardsTrimmedRecordsInTheConversation() {
    assertThat(readConversationAfterTrimAndReset(0)).containsExactly("new");
  }

  @Test
  void resetIntoTheTrimmedRecordsDiscardsThoseAfterItsPoint() throws Exception {
    List<String> texts = readConversationAfterTrimAndReset(1);

    KnownIssues.expectFailure(
        "A conversation keeps discarded records that were trimmed together with survivors",
        "not expected: [\"b\"]",
        () -> assertThat(texts).containsExactly("a", "new"));
  }

  /** Trims a fork's copies of a and b, and resets that fork to after {@code keptCount} records. */
  private List<String> readConversationAfterTrimAndReset(int keptCount) {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow workflow = system.startWorkflow();
    Point beforeA = workflow.write("a");
    Point beforeB = workflow.write("b");
    String fork = workflow.reset(workflow.write("discarded"));
    List<Point> points = List.of(beforeA, beforeB, workflow.write("discarded again"));
    system.trimStream(workflow.getStreamName(), 2);

    workflow.reset(new Point(fork, points.get(keptCount).eventId()));
    workflow.write("new");

    return system.readConversation(workflow.getPlainName());
  }

  @Test
  void cronRunsContinueOneStreamAfterARedirectIsDeleted() {
    system.startResolver(WITHOUT_SCANS);
    ScriptedWorkflow workflow =
        system.createWorkflow().start(options -> options.setCronSchedule("@every 1s"));
    workflow.write("run 0");
    String first = workflow.getStreamName();
    workflow.complete();
    workflow.write("run 1");

    system.deleteStream(workflow.getGenerationName());
    assertThat(workflow.getStreamName()).isEqualTo(first);
    workflow.complete();
    workflow.reset(workflow.write("run 2", "discarded"));
    workflow.write("again");

    assertThat(system.readTexts(workflow.getPlainName()))
        .containsExactly("run 0", "run 1", "run 2", "again");
  }

  @Test
  void concurrentResolversAgreeOnEveryFork() {
    for (int index = 0; index < 4; index++) {
      // Different durations make different groups, each of which takes every request.
      system.startResolver(WITHOUT_SCANS.withIdleThreshold(Duration.ofDays(index + 1)));
    }
    ScriptedWorkflow workflow = system.startWorkflow();
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      expected.add("kept " + index);
      workflow.reset(workflow.write("kept " + index, "discarded"));
    }

    assertThat(system.readTexts(workflow.getStreamName())).isEqualTo(expected);
  }
}
