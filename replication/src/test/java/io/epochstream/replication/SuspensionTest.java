package io.epochstream.replication;

import static io.epochstream.replication.DigestStateMachine.CHILD_GROUP_ID;
import static io.epochstream.testsupport.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.testsupport.KnownIssues;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Node 3 fails in each test, by default without boot witnesses. {@link GroupChecker} verifies that
 * no committed entry is lost.
 */
class SuspensionTest {
  private static final long SUSPENSION_MILLIS =
      ReplicationSettings.DEFAULTS.suspensionDelay().toMillis() + 1000;

  private enum Disk {
    INTACT,
    OLD,
    EMPTY
  }

  private TestCluster cluster = new TestCluster(1, 3, 1).start();

  @ParameterizedTest
  @CsvSource({
    "3,1,INTACT",
    "3,2,INTACT",
    "3,1,OLD",
    "3,2,OLD",
    "3,1,EMPTY",
    "3,2,EMPTY",
    "5,1,OLD"
  })
  void voterRestartsBesideADeadOne(int voterCount, int nodeId, Disk disk) {
    cluster = new TestCluster(1, voterCount, 1).start();
    TestNode node = cluster.getNode(nodeId);
    TestNode.DiskImage oldDisk = node.copyDisk();
    cluster.getNode(3).crash();
    cluster.getNode(voterCount).crash();
    cluster.runMillis(SUSPENSION_MILLIS);

    node.crash();
    switch (disk) {
      case OLD -> node.restoreDisk(oldDisk);
      case EMPTY -> node.eraseDisk();
      case INTACT -> {}
    }
    cluster.restartNode(nodeId);
    cluster.awaitProgress();
  }

  @Test
  void leaderWithAnOldStoreTellsItsOnlyActivePeerWhatHasCommitted() {
    TestNode leader = cluster.getNode(1);
    TestNode.DiskImage oldDisk = leader.copyDisk();
    cluster.getNode(3).crash();
    cluster.runMillis(SUSPENSION_MILLIS);
    cluster.waitUntil(
        "an entry that the peer has not seen commit",
        () -> cluster.getNode(2).getStatus(0).lastIndex() > leader.getStatus(0).commitIndex());
    cluster.network.block(1, 2);
    // The shutdown's checkpoint moves the marker above the peer's commit index.
    cluster.runMillis(50);
    shutDownNode(1);
    leader.restoreDisk(new TestNode.DiskImage(leader.copyDisk().disk(), oldDisk.states()));
    cluster.runMillis(5000);
    cluster.network.heal();
    cluster.restartNode(1);

    cluster.awaitProgress();
  }

  @Test
  void bothSurvivorsRestartTogetherWithoutACheckpoint() {
    cluster = new TestCluster(1, 3, 1);
    cluster.settings = ReplicationSettings.DEFAULTS;
    cluster.start().getNode(3).crash();
    cluster.runMillis(SUSPENSION_MILLIS);
    assertThat(cluster.getNode(1).wal.getSnapshotMarker(0).index()).isZero();

    List.of(1, 2).forEach(cluster::restartNode);
    cluster.awaitProgress();
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,false", "1,true", "2,true"})
  void shutdownSuspendsAVoterThatHasJustFailed(int nodeId, boolean failsSilently) {
    if (failsSilently) {
      cluster.isolateNode(3);
      cluster.runMillis(1500);
    }
    cluster.getNode(3).crash();
    cluster.runMillis(10);
    shutDownNode(nodeId);

    cluster.restartNode(nodeId);
    cluster.awaitProgress();
  }

  @Test
  void exitedProcessIsSuspendedSoonerThanASilentOne() {
    cluster.isolateNode(3);
    assertThat(awaitSuspension()).isBetween(10_000L, 10_500L);
    cluster.network.heal();
    cluster.awaitProgress();

    cluster.getNode(3).crash();
    assertThat(awaitSuspension()).isBetween(1000L, 1500L);
  }

  @Test
  void shutdownWaitsForTheReinstatementOfAVoterThatHasJustReturned() {
    suspendThirdNode();
    cluster.network.heal();
    cluster.waitUntil("the connection", () -> cluster.getNode(2).service.getPeers().isPeerAlive(3));
    shutDownNode(2);

    cluster.awaitProgress();
  }

  @Test
  void shutdownDoesNotSuspendAVoterThatPausesBriefly() {
    cluster.getNode(3).loop.pause(900 * MILLISECOND);
    cluster.runMillis(400);
    assertThat(cluster.getNode(1).service.getPeers().isPeerAlive(3)).isFalse();
    shutDownNode(1);

    cluster.awaitProgress();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voterThatOnlyAFollowerReachesCanReplaceTheLeader(boolean wasSuspended) {
    if (wasSuspended) {
      suspendThirdNode();
      cluster.network.heal();
    }
    cluster.network.block(1, 3);
    cluster.network.block(3, 1);
    cluster.runMillis(2 * SUSPENSION_MILLIS);

    cluster.getNode(1).crash();
    cluster.awaitProgress();
  }

  @Test
  void returningVoterCountsBeforeItHasCaughtUpAndDelaysNoCommit() {
    suspendThirdNode();
    TestNode returning = cluster.getNode(3);
    returning.diskResumeNanos = returning.loop.nanoTime() + 4000 * MILLISECOND;
    List<Long> latenciesNanos = cluster.getChecker(0).commitLatenciesNanos;
    latenciesNanos.clear();

    cluster.network.heal();
    assertThat(cluster.waitUntil("the reinstatement", () -> getSuspendedIds(2).isEmpty()))
        .isLessThan(300);
    cluster.runMillis(1000);
    assertThat(latenciesNanos).hasSizeGreaterThan(100).allMatch(nanos -> nanos < 5 * MILLISECOND);

    cluster.getNode(1).crash();
    cluster.awaitProgress();
  }

  @Test
  void diskFromDuringASuspensionWaitsForTheReinstatedVoter() {
    suspendThirdNode();
    TestNode first = cluster.getNode(1);
    TestNode.DiskImage oldDisk = first.copyDisk();
    cluster.network.heal();
    cluster.awaitProgress();
    cluster.isolateNode(2);
    cluster.runMillis(1000);

    cluster.getNode(3).crash();
    first.crash();
    first.restoreDisk(oldDisk);
    cluster.network.closeConnections(2);
    cluster.network.heal();
    cluster.restartNode(1);
    cluster.runMillis(2 * SUSPENSION_MILLIS);
    assertThat(first.getStatus(0).awaitedNodeIds()).containsExactly(3);

    cluster.restartNode(3);
    cluster.awaitProgress();
  }

  /** The disk of node 2 delays the commit of the reinstatement. */
  @Test
  void statusListsASuspendedVoterUntilItsReinstatementHasCommitted() {
    suspendThirdNode();
    TestNode second = cluster.getNode(2);
    cluster.network.heal();
    cluster.waitUntil("the connection", () -> cluster.getNode(1).service.getPeers().isPeerAlive(3));
    second.diskResumeNanos = second.loop.nanoTime() + 200 * MILLISECOND;
    cluster.runMillis(150);
    assertThat(getSuspendedIds(1)).containsExactly(3);

    cluster.runMillis(500);
    assertThat(getSuspendedIds(1)).isEmpty();
  }

  @Test
  void runningMajorityWithASuspendedVoterElectsALeader() {
    startClusterWithArbiter();
    suspendThirdNode();
    cluster.getNode(1).crash();
    cluster.network.heal();
    cluster.runMillis(SUSPENSION_MILLIS);

    assertThat(cluster.findLeader(0)).isPresent();
  }

  @Test
  void runningMajorityWithAFinalSuspensionElectsALeader() throws Exception {
    startClusterWithArbiter();
    cluster.proposing = false;
    cluster.isolateNode(3);
    cluster.runMillis(30 * SUSPENSION_MILLIS);
    cluster.getNode(1).crash();
    cluster.network.heal();
    cluster.runMillis(SUSPENSION_MILLIS);

    KnownIssues.expectFailure(
        "A node with a final suspension cannot replace a second failed node",
        "Optional to contain a value",
        () -> assertThat(cluster.findLeader(0)).isPresent());
  }

  @Test
  void intactMajorityElectsALeaderAfterAColdStart() {
    startClusterWithArbiter();
    cluster.nodes.forEach(TestNode::crash);
    List.of(1, 2).forEach(cluster::restartNode);
    cluster.runMillis(SUSPENSION_MILLIS);

    assertThat(cluster.findLeader(0)).isPresent();
  }

  @Test
  void intactMajorityElectsALeaderAfterAPowerLoss() throws Exception {
    startClusterWithArbiter();
    cluster.nodes.forEach(TestNode::cutPower);
    List.of(1, 2).forEach(cluster::restartNode);
    cluster.runMillis(SUSPENSION_MILLIS);

    KnownIssues.expectFailure(
        "A rebooted machine waits for a node that failed shortly before it",
        "Optional to contain a value",
        () -> assertThat(cluster.findLeader(0)).isPresent());
  }

  @Test
  void suspendedVoterWaitsForASecondFailedVoter() {
    failLeaderDuringSuspension();

    cluster.restartNode(1);
    cluster.awaitProgress();
  }

  @Test
  void childOfASplitInheritsTheSuspension() {
    suspendThirdNode();
    cluster.getNode(3).crash();
    cluster.getNode(1).stateMachines.get(0).proposeSplit();
    cluster.waitUntil("the split", () -> cluster.getNode(1).getStatus(CHILD_GROUP_ID) != null);

    cluster.restartNode(2);
    if (cluster.getNode(2).durableStates.containsKey(CHILD_GROUP_ID)) {
      // The store was flushed after the split, so no replay starts the child.
      cluster.getNode(2).startGroup(CHILD_GROUP_ID, List.of(1, 2, 3), false);
    }
    cluster.waitUntil("the child's leader", () -> cluster.findLeader(CHILD_GROUP_ID).isPresent());
    cluster.awaitProgress();
  }

  /** The delays cover every step from the addition of node 4 to the removal of node 3. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void nodeRestartsAtAnyStepOfTheDeadVotersReplacement(int nodeId) {
    boolean replaced = false;
    for (int stepCount = 1; !replaced; stepCount++) {
      for (int delayMillis : List.of(0, 1, 2, 30)) {
        replaced = restartDuringReplacement(nodeId, stepCount, delayMillis);
      }
    }
  }

  /** Returns whether the replacement needed fewer than {@code stepCount} changes. */
  private boolean restartDuringReplacement(int nodeId, int stepCount, int delayMillis) {
    List<Integer> targetIds = List.of(1, 4, 2);
    cluster = new TestCluster(stepCount, 3, 1).start();
    cluster.addNode().boot();
    cluster.getNode(3).crash();
    cluster.runMillis(SUSPENSION_MILLIS);
    cluster.proposing = false;
    TestNode leader = cluster.getNode(1);
    long stepIndex = leader.getStatus(0).lastIndex() + stepCount;
    while (leader.getStatus(0).lastIndex() < stepIndex
        && !TestController.reconcile(cluster, 0, targetIds)) {
      cluster.scheduler.runFor(Duration.ofNanos(MILLISECOND / 20));
    }
    boolean replaced = leader.getStatus(0).lastIndex() < stepIndex;
    cluster.proposing = true;
    cluster.runMillis(delayMillis);

    cluster.restartNode(nodeId);
    cluster.waitUntil("the replacement", () -> TestController.reconcile(cluster, 0, targetIds));
    cluster.awaitProgress();
    return replaced;
  }

  /** The nodes have boot witnesses, and node 4 shares only other groups with the voters. */
  private void startClusterWithArbiter() {
    cluster = new TestCluster(1, 3, 3, 4);
    cluster.hasBootWitnesses = true;
    cluster.start();
  }

  private void failLeaderDuringSuspension() {
    suspendThirdNode();
    cluster.getNode(1).crash();
    cluster.network.heal();
    cluster.runMillis(SUSPENSION_MILLIS);
    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(cluster.getNode(2).getStatus(0).awaitedNodeIds()).containsExactly(1);
  }

  private void suspendThirdNode() {
    cluster.isolateNode(3);
    cluster.runMillis(SUSPENSION_MILLIS);
    assertThat(getSuspendedIds(2)).containsExactly(3);
  }

  /** Returns the simulated milliseconds until node 3 is suspended. */
  private long awaitSuspension() {
    return cluster.waitUntil("the suspension", () -> getSuspendedIds(2).contains(3));
  }

  private List<Integer> getSuspendedIds(int nodeId) {
    return cluster.getNode(nodeId).getStatus(0).suspendedNodeIds();
  }

  private void shutDownNode(int nodeId) {
    AtomicBoolean stopped = new AtomicBoolean();
    cluster.getNode(nodeId).service.shutdown(() -> stopped.set(true));
    cluster.waitUntil("the shutdown", stopped::get);
    cluster.getNode(nodeId).crash();
  }
}
