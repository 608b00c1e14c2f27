package io.epochstream.replication;

import static io.epochstream.replication.DigestStateMachine.CHILD_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.BootWitness;
import io.epochstream.replication.group.LogSummary;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.testsupport.KnownIssues;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes 1 to 3 vote in group 0, and have boot witnesses. Node 4, if any, shares group 1 with them
 * and is the arbiter. {@link GroupChecker} verifies that no committed entry is lost.
 */
class RunningMajorityTest {
  private static final long SUSPENSION_MILLIS =
      ReplicationSettings.DEFAULTS.suspensionDelay().toMillis() + 1000;

  private enum Disk {
    INTACT,
    OLD,
    EMPTY
  }

  private TestCluster cluster;
  private boolean retainsWholeLog;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void anyMajorityServesAfterAllProcessesCrash(int deadId) {
    startCluster(3);
    cluster.nodes.forEach(TestNode::crash);
    cluster.nodes.stream()
        .filter(node -> node.id != deadId)
        .forEach(node -> cluster.restartNode(node.id));

    awaitProgress();
  }

  @ParameterizedTest
  @CsvSource({"1,INTACT", "2,INTACT", "1,OLD", "2,OLD", "1,EMPTY", "2,EMPTY"})
  void processRestartsBesideAVoterThatIsNotSuspended(int nodeId, Disk disk) {
    startCluster(3);
    TestNode node = cluster.getNode(nodeId);
    TestNode.DiskImage oldDisk = node.copyDisk();
    cluster.getNode(3).crash();
    cluster.runMillis(500);

    node.crash();
    replaceDisk(node, disk, oldDisk);
    cluster.restartNode(nodeId);
    awaitProgress();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostLogOmitsOnlyAVoterThatFailedEarlier(boolean failsEarlier) {
    startCluster(3);
    cluster.getNode(3).crash();
    if (failsEarlier) {
      cluster.runMillis(2000);
      cluster.restartNode(2);
      awaitProgress();
    }
    cluster.getNode(2).damageDisk();
    cluster.restartNode(2);
    cluster.runMillis(SUSPENSION_MILLIS);

    assertThat(cluster.findLeader(0).isPresent()).isEqualTo(failsEarlier);
  }

  @ParameterizedTest
  @CsvSource({"3,1,true", "3,2,false", "4,1,true", "4,2,true", "4,1,false", "4,2,false"})
  void returningVoterReplacesASecondFailedOne(int nodeCount, int failedId, boolean isSilent) {
    startCluster(nodeCount);
    if (isSilent) {
      cluster.isolateNode(3);
    } else {
      cluster.getNode(3).crash();
    }
    cluster.runMillis((nodeCount == 4 ? 8 : isSilent ? 5 : 2) * SUSPENSION_MILLIS);
    cluster.getNode(failedId).cutPower();
    cluster.network.heal();
    if (!isSilent) {
      cluster.restartNode(3);
    }

    awaitProgress();
  }

  @ParameterizedTest
  @CsvSource({"1,INTACT", "2,INTACT", "1,OLD", "2,OLD", "1,EMPTY", "2,EMPTY"})
  void machineRebootsBesideAVoterWithARevocableSuspension(int nodeId, Disk disk) {
    startCluster(4);
    TestNode node = cluster.getNode(nodeId);
    TestNode.DiskImage oldDisk = node.copyDisk();
    suspendThirdNode();

    node.cutPower();
    replaceDisk(node, disk, oldDisk);
    cluster.restartNode(nodeId);
    awaitProgress();
  }

  @Test
  void leaderRenewsASuspensionWhoseArbiterHasRestarted() {
    startCluster(4);
    suspendThirdNode();
    cluster.restartNode(4);
    cluster.runMillis(2000);

    rebootNode(2);
    awaitProgress();
  }

  /** Only node 3 has the commits since the revocation. */
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void oldDiskWaitsForTheVoterOfARevokedSuspension(boolean reboots, boolean splits) {
    retainsWholeLog = splits; // A snapshot would skip the split.
    startCluster(4);
    suspendThirdNode();
    int groupId = splits ? CHILD_GROUP_ID : 0;
    if (splits) {
      cluster.getNode(1).stateMachines.get(0).proposeSplit();
      cluster.waitUntil("the child's leader", () -> cluster.findLeader(groupId).isPresent());
      cluster.runMillis(2000);
    }
    TestNode second = cluster.getNode(2);
    TestNode.DiskImage oldDisk = second.copyDisk();
    cluster.network.heal();
    cluster.isolateNode(1);
    cluster.runMillis(6000);
    assertThat(cluster.findLeader(groupId).orElseThrow().id).isIn(2, 3);

    cluster.getNode(3).crash();
    second.crash();
    if (reboots) {
      second.cutPower();
    }
    second.restoreDisk(oldDisk);
    cluster.network.heal();
    cluster.restartNode(2);
    if (splits && second.durableStates.containsKey(groupId)) {
      second.startGroup(groupId, List.of(1, 2, 3), false);
    }
    cluster.runMillis(SUSPENSION_MILLIS);
    assertThat(second.getStatus(groupId).awaitedNodeIds()).containsExactly(3);
    assertThat(cluster.findLeader(groupId)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1,true", "2,true", "1,false", "2,false"})
  void eitherVoterEndsTheOutageAfterAShutdown(int stoppedId, boolean reboots) {
    startCluster(3);
    cluster.isolateNode(3);
    cluster.runMillis(SUSPENSION_MILLIS);
    shutDownNode(stoppedId);
    cluster.runMillis(SUSPENSION_MILLIS);

    if (reboots) {
      cluster.getNode(3).crash();
      rebootNode(stoppedId);
    } else {
      cluster.network.heal();
    }
    awaitProgress();
  }

  @Test
  void votersRebootInTurnBesideADeadOne() {
    startCluster(3);
    cluster.getNode(3).crash();
    for (int nodeId : List.of(1, 2, 2, 1)) {
      shutDownNode(nodeId);
      rebootNode(nodeId);
      awaitProgress();
    }
  }

  @ParameterizedTest
  @CsvSource({"3,false,31", "3,true,62", "4,false,301"})
  void allMachinesRebootAfterALongOutageOfOneVoter(int nodeCount, boolean isSilent, int seconds) {
    startCluster(nodeCount);
    if (isSilent) {
      cluster.isolateNode(3);
    } else {
      cluster.getNode(3).crash();
    }
    cluster.proposing = false;
    cluster.runMillis(1000L * seconds);

    cluster.proposing = true;
    cluster.nodes.forEach(TestNode::cutPower);
    List.of(1, 2).forEach(cluster::restartNode);
    awaitProgress();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivorIsLosslessUnlessItsSuspensionWasRevoked(boolean continuesWithoutIt) {
    startCluster(4);
    suspendThirdNode();
    if (continuesWithoutIt) {
      cluster.network.heal();
      cluster.isolateNode(1);
      cluster.runMillis(3000);
    }
    List.of(2, 3).forEach(nodeId -> cluster.getNode(nodeId).crash());
    cluster.network.heal();
    cluster.runMillis(5000);
    assertThat(isFirstNodeLossless()).isEqualTo(!continuesWithoutIt);

    cluster.getNode(1).service.getReplacer().sealGroup(0);
    assertThat(isFirstNodeLossless()).isFalse();
    cluster.runMillis(5);
    assertThat(isFirstNodeLossless()).isEqualTo(!continuesWithoutIt);
  }

  @Test
  void survivorOfThreeMachinesIsLossless() throws Exception {
    startCluster(3);
    cluster.getNode(3).crash();
    cluster.runMillis(2 * SUSPENSION_MILLIS);
    cluster.getNode(2).crash();
    cluster.runMillis(1000);

    KnownIssues.expectFailure(
        "Two of three machines that crash within a minute can need a lossy rebuild",
        "Expecting value to be true",
        () -> assertThat(isFirstNodeLossless()).isTrue());
  }

  @Test
  void secondOfThreeMachinesRebootsBesideADeadOne() throws Exception {
    startCluster(3);
    cluster.getNode(3).crash();
    cluster.runMillis(2 * SUSPENSION_MILLIS);
    rebootNode(2);
    cluster.runMillis(SUSPENSION_MILLIS);

    KnownIssues.expectFailure(
        "Two of three machines that crash within a minute can need a lossy rebuild",
        "Optional to contain a value",
        () -> assertThat(cluster.findLeader(0)).isPresent());
  }

  private boolean isFirstNodeLossless() {
    LogSummary log = cluster.getNode(1).service.getReplacer().summarizeLog(0);
    return log.hasAllCommits(Map.of(1, log.last()), 3);
  }

  /** Otherwise a restart could take the child for a new group, and forget its votes. */
  @Test
  void boundCoversASplitThatARecoveryHasApplied() {
    retainsWholeLog = true;
    startCluster(3);
    TestNode third = cluster.getNode(3);
    third.crash();
    cluster.runMillis(100);
    long earlierIndex = cluster.getNode(1).getStatus(0).lastIndex();
    cluster.getNode(1).stateMachines.get(0).proposeSplit();
    cluster.entryBytes = 64 << 10;
    cluster.runMillis(1000);

    cluster.restartNode(3);
    cluster.waitUntil("the child", () -> third.getStatus(CHILD_GROUP_ID) != null);
    assertThat(third.getStatus(0).takesPartInRaft()).isFalse();
    assertThat(new BootWitness(third.witnessMemory).findBound(0).position().index())
        .isGreaterThan(earlierIndex);
  }

  /** Node 2 runs on another machine for a while, and returns to its old disk and witness. */
  @Test
  void peerRejectsAWitnessThatMissedALaterBoot() {
    startCluster(3);
    TestNode second = cluster.getNode(2);
    second.crash();
    TestNode.DiskImage oldDisk = second.copyDisk();
    ByteBuffer oldMemory = second.witnessMemory;
    rebootNode(2);
    awaitProgress();
    cluster.isolateNode(3);
    cluster.runMillis(1000);

    cluster.getNode(1).crash();
    second.crash();
    second.restoreDisk(oldDisk);
    second.witnessMemory = oldMemory;
    cluster.network.heal();
    cluster.restartNode(2);
    cluster.runMillis(SUSPENSION_MILLIS);
    assertThat(second.getStatus(0).awaitedNodeIds()).containsExactly(1);

    cluster.restartNode(1);
    cluster.awaitProgress();
  }

  private void startCluster(int nodeCount) {
    cluster = new TestCluster(1, 3, nodeCount == 3 ? 1 : 3, nodeCount);
    cluster.hasBootWitnesses = true;
    if (retainsWholeLog) {
      cluster.settings = ReplicationSettings.DEFAULTS;
    }
    cluster.start().runMillis(100);
  }

  private void awaitProgress() {
    GroupChecker checker = cluster.getChecker(0);
    long targetIndex = checker.getHighestAppliedIndex() + 100;
    assertThat(
            cluster.waitUntil("new commits", () -> checker.getHighestAppliedIndex() > targetIndex))
        .isLessThan(5000);
  }

  private void suspendThirdNode() {
    cluster.isolateNode(3);
    cluster.runMillis(SUSPENSION_MILLIS);
    assertThat(cluster.getNode(2).getStatus(0).suspendedNodeIds()).containsExactly(3);
  }

  private void rebootNode(int nodeId) {
    cluster.getNode(nodeId).cutPower();
    cluster.restartNode(nodeId);
  }

  private void shutDownNode(int nodeId) {
    AtomicBoolean stopped = new AtomicBoolean();
    cluster.getNode(nodeId).service.shutdown(() -> stopped.set(true));
    cluster.waitUntil("the shutdown", stopped::get);
    cluster.getNode(nodeId).crash();
  }

  private static void replaceDisk(TestNode node, Disk disk, TestNode.DiskImage oldDisk) {
    switch (disk) {
      case OLD -> node.restoreDisk(oldDisk);
      case EMPTY -> node.eraseDisk();
      case INTACT -> {}
    }
  }
}
