package io.epochstream.replication;

import static io.epochstream.replication.DigestStateMachine.CHILD_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.ChangeResult;
import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.GroupStatus.Role;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.replication.load.CpuTimes;
import io.epochstream.testsupport.simulation.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipChangeTest {
  private TestCluster cluster = new TestCluster(1, 3, 1).start();

  @Test
  void replacesADeadVoterAndRestartsWithoutIt() {
    cluster.runMillis(500);
    cluster.getNode(3).crash();
    cluster.addNode().boot();
    moveGroup(List.of(1, 2, 4));
    cluster.awaitProgress();

    List.of(1, 2, 4).forEach(cluster::restartNode);
    cluster.awaitProgress();
    cluster.getNode(1).crash();
    cluster.awaitProgress();
  }

  /** Contended nodes report their delays to all peers, and their timers run at different rates. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sessionsWithAFormerVoterClose(boolean isContended) {
    cluster.runMillis(500);
    moveGroup(List.of(1, 2));
    cluster.getNode(3).deleteReplica(0);
    if (isContended) {
      for (TestNode node : cluster.nodes) {
        node.service.setCpuTimesSource(
            () ->
                new CpuTimes(
                    node.loop.nanoTime(), node.loop.nanoTime() / 5, node.loop.nanoTime() / 4 * 3));
      }
    }
    for (int second = 0; second < 100; second++) {
      cluster.getNode(3).loop.pause(isContended ? 0 : 150 * Scheduler.MILLISECOND);
      cluster.runMillis(1000);
    }

    assertThat(cluster.network.countOpenSockets()).isEqualTo(2);
  }

  @Test
  void removedLeaderHandsOverAndLearnsOfItsRemoval() {
    List<Membership> memberships = new ArrayList<>();
    cluster
        .getNode(1)
        .service
        .setMembershipListener((shardId, membership) -> memberships.add(membership));
    cluster.addNode().boot();
    moveGroup(List.of(4, 2, 3));
    cluster.waitUntil("the preferred leader", () -> cluster.isLeading(4, 0));
    assertThat(memberships).last().matches(membership -> !membership.contains(1));
    assertThat(cluster.getChecker(0).abandonedProposalCount).isZero();
  }

  /** Its node deletes it only once the cluster map arrives. Its tails must not wait for that. */
  @Test
  void removedFollowerStopsServingReaders() {
    ReplicaGroup removed = cluster.getNode(3).stateMachines.get(0).group;
    cluster.proposing = false;
    cluster.runMillis(500);
    assertThat(removed.isCurrentFollower()).isTrue();

    moveGroup(List.of(1, 2));
    cluster.runMillis(100);

    assertThat(removed.isCurrentFollower()).isFalse();
  }

  @Test
  void voterRemovedDuringAPartitionLearnsOfItsRemoval() {
    cluster.runMillis(500);
    cluster.addNode().boot();
    cluster.isolateNode(3);
    cluster.network.closeConnections(3);
    moveGroup(List.of(1, 2, 4));
    cluster.runMillis(500);
    cluster.network.heal();
    cluster.waitUntil(
        "the removal", () -> !cluster.getNode(3).getStatus(0).membership().contains(3));
  }

  @Test
  void currentVotersReportThemselvesToAnOldDiskWhoseFormerPeersAreGone() {
    TestNode.DiskImage oldDisk = replaceBothFollowers();
    List.of(1, 2, 3).forEach(nodeId -> cluster.getNode(nodeId).crash());
    cluster.getNode(1).restoreDisk(oldDisk);
    cluster.restartNode(1);
    cluster.awaitProgress();
  }

  /** Node 1 has been replaced too, so no current voter reports to it. */
  @Test
  void suggestedMembersReplaceFormerPeersThatAreGone() {
    TestNode first = cluster.getNode(1);
    TestNode.DiskImage oldDisk = replaceBothFollowers();
    cluster.addNode().boot();
    moveGroup(List.of(4, 5, 6));
    cluster.runMillis(500);
    List.of(1, 2, 3).forEach(nodeId -> cluster.getNode(nodeId).crash());
    first.restoreDisk(oldDisk);
    cluster.restartNode(1);
    cluster.runMillis(1000);
    assertThat(first.getStatus(0).awaitedNodeIds()).containsExactly(2, 3);
    first.service.suggestMembers(0, List.of(4));
    cluster.waitUntil("recovery", first::isRecovered);
    assertThat(first.getStatus(0).membership().voters()).containsExactly(4, 5, 6);
  }

  @Test
  void oldDiskDoesNotVoteWhenItsFormerPeersLostTheirTombstones() {
    TestNode.DiskImage oldDisk = replaceBothFollowers();
    cluster.isolateNode(5);
    cluster.runMillis(500);
    List.of(1, 2, 3, 4).forEach(nodeId -> cluster.getNode(nodeId).crash());
    for (int nodeId : List.of(2, 3)) {
      cluster.getNode(nodeId).eraseDisk();
      cluster.getNode(nodeId).boot();
    }
    cluster.getNode(1).restoreDisk(oldDisk);
    cluster.restartNode(1);
    cluster.network.closeConnections(5);
    cluster.network.heal();
    cluster.runMillis(5000);
    assertThat(cluster.getNode(1).getStatus(0).awaitedNodeIds()).containsExactly(4);
    cluster.restartNode(4);
    cluster.awaitProgress();
  }

  /** Node 3 has missed the whole move, so no log that node 1 asks for names node 4. */
  @Test
  void erasedFormerVoterRefersAnOldDiskToItsReplacement() {
    TestNode first = cluster.getNode(1);
    TestNode erased = cluster.getNode(2);
    TestNode.DiskImage oldDisk = first.copyDisk();
    cluster.addNode().boot();
    cluster.isolateNode(3);
    cluster.network.closeConnections(3);
    moveGroup(List.of(1, 3, 4));
    cluster.runMillis(500);
    List.of(1, 2, 4).forEach(nodeId -> cluster.getNode(nodeId).crash());

    erased.eraseDisk();
    erased.boot();
    erased.service.setPublishedVoterSource(groupId -> new CommittedVoters(List.of(1, 3, 4), 0));
    first.restoreDisk(oldDisk);
    cluster.restartNode(1);
    cluster.network.heal();
    cluster.runMillis(5000);
    assertThat(first.getStatus(0).awaitedNodeIds()).containsExactly(4);

    cluster.restartNode(4);
    cluster.awaitProgress();
  }

  @Test
  void childElectsThePreferredLeaderAtOnce() {
    cluster.runMillis(500);
    cluster.getNode(1).stateMachines.get(0).proposeSplit();
    assertThat(cluster.waitUntil("the child's leader", () -> cluster.isLeading(1, CHILD_GROUP_ID)))
        .isLessThan(40);
  }

  @Test
  void tombstonesDirectAnOldDiskToTheCurrentVoters() {
    TestNode first = cluster.getNode(1);
    TestNode.DiskImage oldDisk = replaceBothFollowers();
    cluster.getNode(2).deleteReplica(0);
    cluster.getNode(3).deleteReplica(0);
    assertThat(cluster.getNode(2).service.getStoredGroupIds()).isEmpty();

    cluster.getNode(5).crash();
    first.crash();
    first.restoreDisk(oldDisk);
    cluster.restartNode(1);
    cluster.runMillis(3000);
    assertThat(first.getStatus(0).awaitedNodeIds()).containsExactly(5);

    cluster.restartNode(5);
    moveGroup(List.of(2, 4, 5));
    first.deleteReplica(0);
    cluster.awaitProgress();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void restartedVoterDoesNotWaitForADeadLearner(int nodeId) {
    addDeadLearner();
    cluster.restartNode(nodeId);
    assertThat(cluster.waitUntil("recovery", cluster.getNode(nodeId)::isRecovered)).isLessThan(500);
    cluster.awaitProgress();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coldStartDoesNotWaitForADeadLearner(boolean hadCaughtUp) {
    if (hadCaughtUp) {
      addRunningLearner().crash();
      cluster.runMillis(500);
    } else {
      addDeadLearner();
    }
    List.of(1, 2, 3).forEach(cluster::restartNode);

    cluster.awaitProgress();
  }

  @Test
  void coldStartDoesNotWaitForAVoterThatWasJustRemoved() {
    cluster.proposing = false;
    cluster.runMillis(500);
    cluster.getNode(3).crash();
    moveGroup(List.of(1, 2));
    cluster.runMillis(3);
    List.of(1, 2).forEach(cluster::restartNode);
    cluster.proposing = true;

    cluster.awaitProgress();
  }

  /** The former leader may have sent a promotion to the learner alone. */
  @Test
  void coldStartWaitsForAPromotableLearner() {
    addRunningLearner().crash();
    List.of(1, 2, 3).forEach(cluster::restartNode);
    cluster.runMillis(3000);
    assertThat(cluster.getNode(1).getStatus(0).awaitedNodeIds()).containsExactly(4);
    cluster.getNode(4).boot();
    cluster.awaitProgress();
  }

  @Test
  void coldStartWithBootWitnessesDoesNotWaitForAPromotableLearner() {
    cluster = new TestCluster(1, 3, 1);
    cluster.hasBootWitnesses = true;
    cluster.start();
    addRunningLearner().crash();
    List.of(1, 2, 3).forEach(cluster::restartNode);

    cluster.awaitProgress();
  }

  @Test
  void recoveryStopsWaitingForAVoterThatTheGroupRemoves() {
    TestCluster large = new TestCluster(1, 5, 1).start();
    large.getNode(5).crash();
    large.restartNode(4);
    large.runMillis(1000);
    assertThat(large.getNode(4).getStatus(0).awaitedNodeIds()).containsExactly(5);
    large.waitUntil("the removal", () -> TestController.reconcile(large, 0, List.of(1, 2, 3, 4)));
    large.waitUntil("recovery", large.getNode(4)::isRecovered);
  }

  @Test
  void refusesUnsafeChanges() {
    cluster.runMillis(500);
    ReplicationService leader = cluster.getNode(1).service;
    cluster.addNode();
    Membership initial = cluster.getNode(1).getStatus(0).membership();
    assertThat(cluster.getNode(2).service.changeMembership(0, initial.without(3)))
        .isEqualTo(ChangeResult.NOT_LEADER);
    assertThat(leader.changeMembership(0, initial)).isEqualTo(ChangeResult.UNCHANGED);
    assertThat(leader.changeMembership(0, initial.without(2).without(3)))
        .isEqualTo(ChangeResult.INVALID);
    assertThat(leader.changeMembership(0, initial.withVoter(4))).isEqualTo(ChangeResult.INVALID);
    assertThat(leader.changeMembership(0, initial.withLearner(4))).isEqualTo(ChangeResult.ACCEPTED);
    assertThat(leader.changeMembership(0, initial.withVoter(4))).isEqualTo(ChangeResult.BUSY);
    cluster.getNode(3).crash();
    cluster.runMillis(100);
    assertThat(leader.changeMembership(0, initial.withVoter(4)))
        .isEqualTo(ChangeResult.NOT_CAUGHT_UP);
    assertThat(leader.changeMembership(0, initial.without(2)))
        .isEqualTo(ChangeResult.NOT_CAUGHT_UP);
    assertThat(leader.transferLeadership(0, 4)).isEqualTo(ChangeResult.INVALID);
    assertThat(leader.transferLeadership(0, 3)).isEqualTo(ChangeResult.NOT_CAUGHT_UP);
  }

  /** Until then, the node may delete its replica because of the earlier removal. */
  @Test
  void learnerThatIsAddedAgainIsPromotedOnlyOnceItHasThatEntry() {
    TestNode leader = cluster.getNode(1);
    TestNode learner = cluster.addNode();
    learner.boot();
    moveGroup(List.of(1, 2, 3, 4));
    moveGroup(List.of(1, 2, 3));
    cluster.proposing = false;
    cluster.runMillis(100);
    Membership membership = leader.getStatus(0).membership();

    learner.diskResumeNanos = learner.loop.nanoTime() + 100 * Scheduler.MILLISECOND;
    leader.service.changeMembership(0, membership.withLearner(4));
    cluster.runMillis(20);
    // The learner answers this without an fsync, and so appears to have caught up.
    leader.stateMachines.get(0).confirmIfLeading();
    cluster.runMillis(20);
    assertThat(leader.service.changeMembership(0, membership.withVoter(4)))
        .isEqualTo(ChangeResult.NOT_CAUGHT_UP);

    cluster.runMillis(100);
    assertThat(leader.service.changeMembership(0, membership.withVoter(4)))
        .isEqualTo(ChangeResult.ACCEPTED);
  }

  @Test
  void splitProceedsWithOneVoterDownWhichLaterRecoversTheChild() {
    cluster.runMillis(500);
    cluster.getNode(3).crash();
    cluster.getNode(1).stateMachines.get(0).proposeSplit();
    assertThat(cluster.waitUntil("the child's leader", () -> cluster.isLeading(1, CHILD_GROUP_ID)))
        .isLessThan(50);
    cluster.awaitProgress();

    cluster.network.latencyNanos = 2 * Scheduler.MILLISECOND;
    cluster.restartNode(3);
    cluster.waitUntil(
        "the replayed split", () -> cluster.getNode(3).getStatus(CHILD_GROUP_ID) != null);
    cluster.runMillis(1);
    assertThat(cluster.getNode(3).getStatus(CHILD_GROUP_ID).role()).isEqualTo(Role.RECOVERING);
    cluster.awaitProgress();
  }

  /** Returns the disk of node 1 from before the change. */
  private TestNode.DiskImage replaceBothFollowers() {
    cluster.runMillis(500);
    TestNode.DiskImage oldDisk = cluster.getNode(1).copyDisk();
    cluster.addNode().boot();
    cluster.addNode().boot();
    moveGroup(List.of(1, 4, 5));
    cluster.runMillis(500);
    return oldDisk;
  }

  private TestNode addRunningLearner() {
    addDeadLearner();
    TestNode learner = cluster.getNode(4);
    cluster.startNode(learner, false);
    cluster.runMillis(1000);
    assertThat(learner.getStatus(0).role()).isEqualTo(Role.LEARNER);
    return learner;
  }

  private void addDeadLearner() {
    TestNode leader = cluster.getNode(1);
    leader.service.changeMembership(
        0, leader.getStatus(0).membership().withLearner(cluster.addNode().id));
    cluster.runMillis(500);
  }

  private void moveGroup(List<Integer> targetIds) {
    cluster.waitUntil("voters " + targetIds, () -> TestController.reconcile(cluster, 0, targetIds));
  }
}
