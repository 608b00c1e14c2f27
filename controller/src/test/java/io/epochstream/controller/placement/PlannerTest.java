package io.epochstream.controller.placement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.ClusterHealth;
import io.epochstream.controller.ClusterStatus;
import io.epochstream.controller.metadata.FeatureLevelRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.NodeRecord.State;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.metadata.Version;
import io.epochstream.controller.network.ControlMessage.Statistics;
import io.epochstream.controller.network.ControllerStatistics;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.Membership;
import io.epochstream.testsupport.KnownIssues;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PlannerTest {
  @ParameterizedTest
  @CsvSource({"3,1,1", "4,1,1", "3,3,3", "7,2,2", "30,3,3", "100,3,1"})
  void foundedClusterIsBalancedAndNeedsNoChange(
      int machineCount, int nodesPerMachine, int zoneCount) {
    PlannerFixture cluster = new PlannerFixture(machineCount, nodesPerMachine, zoneCount);
    cluster.runForSeconds(10);
    cluster.checkRules();
    assertThat(cluster.map.listRecords())
        .filteredOn(record -> !(record instanceof FeatureLevelRecord))
        .allMatch(record -> record.version().equals(Version.INITIAL));
    assertThat(cluster.computeImbalance(3)).isEqualTo(1);
    assertThat(cluster.computeImbalance(1)).isEqualTo(1);
  }

  /** The map has only a part of the records of a replaced controller. */
  @Test
  void rebuiltPlannerRepairsAGapAnOverlapAndAnUnknownVoter() {
    PlannerFixture cluster = new PlannerFixture(3, 1, 1);
    ShardPlan first = cluster.map.findPlan(1);
    ShardPlan second = cluster.map.findPlan(2);
    Version lostVersion = new Version(2, 1);
    long firstMiddle = first.endHash() / 2;
    long secondMiddle = (second.startHash() + second.endHash()) / 2;
    cluster.map.mergeRecord(
        new ShardPlan(lostVersion, 1, 0, firstMiddle, firstMiddle, first.voters()));
    cluster.map.mergeRecord(
        new ShardPlan(
            lostVersion, 8, secondMiddle, second.endHash(), firstMiddle, List.of(1, 2, 9)));

    cluster.rebuildController(10_000);
    cluster.runForSeconds(10);

    cluster.checkRules();
    assertThat(cluster.map.findPlan(1).endHash()).isEqualTo(first.endHash());
    assertThat(cluster.map.findPlan(2).endHash()).isEqualTo(secondMiddle);
    assertThat(cluster.map.findPlan(8).voters()).containsExactlyInAnyOrder(1, 2, 3);
    assertThat(cluster.map.getPlans()).allMatch(plan -> plan.version().isAfter(lostVersion));
  }

  /** Each size has two shards per node, and {@code balancingSplitCounts} for even leader load. */
  @ParameterizedTest
  @CsvSource({
    "1,1,1 2 0 0 1 0 3 1 1 0 0 8 6 4 2 0 8 6 4 2 0 0 0 0 0"
        + " 26 25 25 23 21 22 20 18 16 14 23 22 21 19 17 15 13 11 22 20",
    "3,1,2 6 0 0 4 0 12 6 6 20 14 31 26 21 16 10 16 10 4 0 5 3 15 9 3"
        + " 71 68 62 56 59 53 47 41 35 29 56 51 45 40 35 29 23 17 38 36",
    "2,3,3 3 2 0 4 0 8 4 2 7 5 18 16 12 8 4 9 13 10 6 8 4 18 14 13"
        + " 58 56 53 50 55 52 48 44 40 36 50 48 45 41 37 33 29 25 37 33"
  })
  void growthByOneMachineKeepsTheRulesAndTheBalance(
      int nodesPerMachine, int zoneCount, String balancingSplitCounts) {
    StringJoiner actualCounts = new StringJoiner(" ");
    PlannerFixture cluster = new PlannerFixture(3, nodesPerMachine, zoneCount);
    for (int machineCount = 4; machineCount <= 48; machineCount++) {
      cluster.addMachines(1);
      cluster.checkRules();
      int shardCount = cluster.map.getPlans().size() - 1;
      actualCounts.add(Integer.toString(shardCount - 2 * machineCount * nodesPerMachine));
      if (machineCount % zoneCount == 0) {
        assertThat(cluster.computeImbalance(3)).isLessThan(1.2);
        assertThat(cluster.computeImbalance(1)).isLessThan(1.26);
      }
    }
    assertThat(actualCounts).hasToString(balancingSplitCounts);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 9, 30})
  void zonesThatAreAddedLaterEachGetOneReplicaOfEveryShard(int machineCount) {
    PlannerFixture fixture = new PlannerFixture(machineCount, 2, 1);

    for (int i = 0; i < machineCount; i++) {
      fixture.planner.setZone(2 * i + 1, "new" + 3 * i / machineCount);
      fixture.runForSeconds(10);
    }

    assertThat(fixture.map.getPlans())
        .allSatisfy(
            plan ->
                assertThat(fixture.listVoters(plan))
                    .extracting(NodeInfo::zone)
                    .containsExactlyInAnyOrder("new0", "new1", "new2"));
    assertThat(fixture.computeScatterWidth()).isLessThanOrEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource({"10, 10, 3", "40, 40, 9", "30, 6, 4"})
  void unequalZonesEachGetOneReplicaOfEveryShard(int firstSize, int secondSize, int thirdSize) {
    PlannerFixture fixture = createZones(firstSize, secondSize, thirdSize);
    assertThat(listZoneCounts(fixture)).containsOnly(3L);

    // A new planner examines every node, so the first may still find a balancing move.
    fixture.planner = fixture.createPlanner();
    fixture.runForSeconds(30);
    int copiedReplicaCount = fixture.copiedReplicaCount;
    fixture.planner = fixture.createPlanner();
    fixture.runForSeconds(30);
    assertThat(fixture.copiedReplicaCount).isEqualTo(copiedReplicaCount);
    assertThat(listZoneCounts(fixture)).containsOnly(3L);
  }

  @Test
  void zoneWithUnderATenthOfTheMachinesIsInEveryShard() throws Exception {
    PlannerFixture fixture = createZones(20, 20, 2);

    KnownIssues.expectFailure(
        "A very small zone is left out of some shards",
        "were unexpected: [2L",
        () -> assertThat(listZoneCounts(fixture)).containsOnly(3L));
  }

  @Test
  void clusterSettlesAfterGrowthInOneZone() {
    PlannerFixture fixture = new PlannerFixture(3, 1, 3);
    for (int round = 0; round < 2; round++) {
      for (int i = 0; i < 4; i++) {
        NodeInfo node = fixture.createNode();
        assertThat(
                fixture.planner.addNode(
                    new NodeInfo(node.id(), node.address(), node.machine(), "zone0")))
            .isNull();
      }
      fixture.runForSeconds(1);
      assertThat(isSettled(fixture)).isFalse();
      fixture.runForSeconds(59);
      assertThat(isSettled(fixture)).isTrue();
    }
  }

  private static boolean isSettled(PlannerFixture fixture) {
    Statistics controller =
        new Statistics(
            new ControllerStatistics(1, 1, 0, 0, 0, 0),
            Map.of(),
            fixture.planner.hasPendingChanges(),
            fixture.map.computeChecksum());
    ClusterHealth health = new ClusterHealth(fixture.map, Map.of(), controller);
    return ClusterStatus.fromHealth("cluster", health, PlannerSettings.DEFAULTS.shardsPerNode())
        .settled();
  }

  private static PlannerFixture createZones(int... machineCounts) {
    PlannerFixture fixture = new PlannerFixture(IntStream.of(machineCounts).sum(), 1, 1);
    int nodeId = 1;
    for (int zone = 0; zone < machineCounts.length; zone++) {
      for (int i = 0; i < machineCounts[zone]; i++) {
        fixture.planner.setZone(nodeId++, "new" + zone);
      }
    }
    fixture.runForSeconds(60);
    return fixture;
  }

  private static List<Long> listZoneCounts(PlannerFixture fixture) {
    return fixture.map.getPlans().stream()
        .map(plan -> fixture.listVoters(plan).stream().map(NodeInfo::zone).distinct().count())
        .toList();
  }

  @Test
  void workForOneNewMachineDoesNotGrowWithTheCluster() {
    for (int machineCount : List.of(50, 1000)) {
      PlannerFixture cluster = new PlannerFixture(machineCount, 3, 1);
      cluster.runForSeconds(10);
      long initialStepCount = cluster.planner.getStepCount();
      cluster.runForSeconds(100);
      assertThat(cluster.planner.getStepCount()).isEqualTo(initialStepCount);
      cluster.addMachines(1);
      assertThat(cluster.planner.getStepCount() - initialStepCount).isLessThan(500);
      assertThat(cluster.copiedReplicaCount).isBetween(12, 60);
    }
  }

  @Test
  void repairWaitsForTheDelayAndIncludesTheController() {
    PlannerFixture cluster = new PlannerFixture(12, 1, 3);
    cluster.planner.setNodeDown(1, true);
    cluster.runForSeconds(59);
    assertThat(cluster.copiedReplicaCount).isZero();
    assertThat(requireNonNull(cluster.map.findPlan(0)).voters()).contains(1);
    cluster.runForSeconds(5);
    assertThat(cluster.countReplicas(1)).isZero();
    cluster.checkRules();

    cluster.planner.setNodeDown(1, false);
    cluster.runForSeconds(5);
    assertThat(cluster.countReplicas(1)).isEqualTo(6);
  }

  @Test
  void repairCopiesLittleMoreThanTheLostReplicas() {
    PlannerFixture cluster = new PlannerFixture(100, 3, 1);
    cluster.addMachines(10);
    cluster.copiedReplicaCount = 0;
    long lostCount = IntStream.rangeClosed(31, 45).mapToLong(cluster::countReplicas).sum();

    IntStream.rangeClosed(31, 45).forEach(nodeId -> cluster.planner.setNodeDown(nodeId, true));
    cluster.runForSeconds(100);

    assertThat((long) cluster.copiedReplicaCount).isBetween(lostCount, lostCount * 3 / 2);
    assertThat(cluster.computeImbalance(3)).isLessThan(1.16);
    assertThat(cluster.computeImbalance(1)).isLessThan(1.26);

    cluster.copiedReplicaCount = 0;
    cluster.planner = cluster.createPlanner();
    cluster.runForSeconds(100);
    assertThat(cluster.copiedReplicaCount).as("copies after a controller failover").isZero();
  }

  @Test
  void nodeThatReturnsWithinTheDelayCausesNoCopy() {
    PlannerFixture cluster = new PlannerFixture(12, 1, 1);
    cluster.planner.setNodeDown(5, true);
    cluster.runForSeconds(50);
    cluster.planner.setNodeDown(5, false);
    cluster.runForSeconds(100);
    assertThat(cluster.copiedReplicaCount).isZero();
  }

  @Test
  void massOutageSuspendsRepairUntilEnoughMachinesReturn() {
    PlannerFixture cluster = new PlannerFixture(30, 1, 1);
    IntStream.rangeClosed(1, 10).forEach(nodeId -> cluster.planner.setNodeDown(nodeId, true));
    cluster.runForSeconds(300);
    cluster.planner = cluster.createPlanner();
    cluster.runForSeconds(300);
    assertThat(cluster.copiedReplicaCount).isZero();

    IntStream.rangeClosed(1, 8).forEach(nodeId -> cluster.planner.setNodeDown(nodeId, false));
    cluster.runForSeconds(10);
    assertThat(cluster.countReplicas(9) + cluster.countReplicas(10)).isZero();
    cluster.checkRules();
  }

  @Test
  void removalSurvivesFailoverAndTheAddressKeepsItsId() {
    PlannerFixture cluster = new PlannerFixture(4, 1, 1);
    NodeInfo removed = requireNonNull(cluster.map.findNode(4)).info();
    assertThat(cluster.planner.setNodeState(List.of(4), State.REMOVING)).isNull();
    cluster.runForSeconds(1);
    cluster.planner = cluster.createPlanner();
    cluster.runForSeconds(10);
    assertThat(cluster.countReplicas(4)).isZero();
    assertThat(cluster.map.findNodeAt(removed.address())).isNull();

    cluster.planner.addNode(cluster.createNode());
    cluster.planner.addNode(removed);
    cluster.planner.addNode(removed);
    cluster.runForSeconds(10);
    assertThat(cluster.map.streamMembers().map(NodeRecord::id)).containsExactly(1, 2, 3, 4, 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unavailableShardDelaysOnlyTheRemovalOfNodesThatItsPlansHaveNamed(boolean failsOver)
      throws Exception {
    PlannerFixture cluster = new PlannerFixture(12, 1, 1);
    cluster.runForSeconds(30);
    ShardPlan original = requireNonNull(cluster.map.findPlan(1));
    cluster.unavailableShardIds.add(original.id());
    Set<Integer> namedIds = new HashSet<>(original.voters());
    // The second removal is of the replacement, which only an uncommitted plan has named.
    int removedId = original.voters().get(0);
    for (int round = 0; round < 2; round++) {
      assertThat(cluster.planner.setNodeState(List.of(removedId), State.REMOVING)).isNull();
      cluster.runForSeconds(30);
      assertThat(requireNonNull(cluster.map.findNode(removedId)).state()).isEqualTo(State.REMOVING);
      List<Integer> voterIds = requireNonNull(cluster.map.findPlan(original.id())).voters();
      removedId = voterIds.stream().filter(id -> !namedIds.contains(id)).findFirst().orElseThrow();
      namedIds.addAll(voterIds);
    }
    if (failsOver) {
      cluster.planner = cluster.createPlanner();
    }
    int unrelatedId =
        cluster
            .map
            .streamMembers()
            .map(NodeRecord::id)
            .filter(id -> !namedIds.contains(id))
            .findFirst()
            .orElseThrow();

    assertThat(cluster.planner.setNodeState(List.of(unrelatedId), State.REMOVING)).isNull();
    cluster.runForSeconds(30);

    State state = requireNonNull(cluster.map.findNode(unrelatedId)).state();
    if (failsOver) {
      KnownIssues.expectFailure(
          "A shard without a quorum can delay every removal",
          "but was: REMOVING",
          () -> assertThat(state).isEqualTo(State.REMOVED));
    } else {
      assertThat(state).isEqualTo(State.REMOVED);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuiltNodeRecordsReplaceALostRemoval(boolean isRestored) {
    PlannerFixture cluster = new PlannerFixture(4, 1, 1);
    NodeRecord node = cluster.map.findNode(4);
    Version version = isRestored ? node.version().createOfflineSuccessor() : node.version();
    cluster.map.mergeRecord(
        new NodeRecord(version, node.info(), node.ringSlot(), State.ACTIVE, false, false));
    Version lostVersion = version.createSuccessor(2).createSuccessor(2);

    cluster.rebuildController(10_000);
    cluster.runForSeconds(1);

    Version rebuiltVersion = cluster.map.findNode(4).version();
    assertThat(rebuiltVersion.isAfter(lostVersion)).isTrue();
    assertThat(
            rebuiltVersion.createOfflineSuccessor().isAfter(lostVersion.createOfflineSuccessor()))
        .isTrue();
    assertThat(cluster.createPlanner().collectChanges()).isEmpty();
  }

  @Test
  void otherIdOfAnAddressIsRemovedOnceOneAnswers() {
    PlannerFixture cluster = new PlannerFixture(3, 1, 1);
    NodeInfo joiner = cluster.createNode();
    cluster.rebuildController(10_000);
    cluster.planner.addNode(joiner);
    cluster.runForSeconds(30);
    NodeRecord later = cluster.map.findNode(10_001);
    cluster.map.mergeRecord(
        new NodeRecord(later.version(), joiner, later.ringSlot(), State.ACTIVE, false, false));
    cluster.planner = cluster.createPlanner();

    cluster.planner.setNodeDown(joiner.id(), true);
    cluster.planner.removeOtherIds(10_001);
    cluster.runForSeconds(30);
    cluster.planner.addNode(joiner);
    cluster.runForSeconds(30);

    assertThat(cluster.map.streamMembers().map(NodeRecord::id)).containsExactly(1, 2, 3, 10_001);
  }

  @Test
  void eachRebuiltControllerStartsABlockOfNodeIds() {
    PlannerFixture cluster = new PlannerFixture(3, 1, 1);
    cluster.rebuildController(10_000);
    cluster.addMachines(1);
    cluster.planner = cluster.createPlanner();
    cluster.addMachines(1);
    cluster.rebuildController(20_000);
    cluster.addMachines(1);
    assertThat(cluster.map.getNodes())
        .extracting(NodeRecord::id)
        .containsExactly(1, 2, 3, 10_001, 10_002, 20_001);
    assertThat(cluster.planner.setNodeState(List.of(9), State.REMOVING))
        .contains("node 9 is not a member");
  }

  /**
   * Two controllers have planned the same split with different ids, and shard 1 may have executed
   * one.
   */
  @ParameterizedTest
  @CsvSource({"0, 10001, 8", "8, 8, 10001", "10001, 10001, 8"})
  void executedOrLaterSplitCancelsAnotherAtItsHash(int executedId, int keptId, int canceledId) {
    PlannerFixture cluster = new PlannerFixture(3, 1, 1);
    cluster.rebuildController(10_000);
    ShardPlan parent = cluster.map.findPlan(1);
    long hash = parent.endHash() / 2;
    for (int childId : List.of(8, 10_001)) {
      cluster.map.mergeRecord(
          new ShardPlan(
              new Version(childId, 1), childId, hash, parent.endHash(), hash, parent.voters()));
    }
    if (executedId > 0) {
      cluster.map.mergeRecord(
          new ShardDescriptor(
              new Version(2, 1),
              executedId,
              hash,
              parent.endHash(),
              5,
              new Membership(parent.voters(), List.of())));
    }
    cluster.planner = cluster.createPlanner();
    cluster.runForSeconds(10);

    cluster.checkRules();
    assertThat(cluster.map.findPlan(keptId).startHash()).isEqualTo(hash);
    assertThat(cluster.map.findPlan(canceledId)).isNull();
  }

  @Test
  void drainDoesNotCountAMachineThatIsDownBeyondTheRepairDelay() {
    PlannerFixture cluster = new PlannerFixture(5, 1, 1);
    cluster.planner.setNodeDown(4, true);
    cluster.planner.setNodeDown(5, true);
    cluster.runForSeconds(70);

    assertThat(cluster.planner.setNodeState(List.of(3), State.DRAINING))
        .contains("2 machines remain for 3 replicas");
    cluster.planner.setNodeDown(3, true);
    assertThat(cluster.planner.setNodeState(List.of(3), State.DRAINING))
        .contains("2 machines remain for 3 replicas");
    cluster.runForSeconds(70);
    assertThat(cluster.planner.setNodeState(List.of(5), State.REMOVING)).isNull();
  }

  @Test
  void stateChangeAppliesToAllNodesOrNone() {
    PlannerFixture cluster = new PlannerFixture(5, 1, 1);

    assertThat(cluster.planner.setNodeState(List.of(2, 3, 4), State.REMOVING))
        .contains("2 machines remain for 3 replicas");
    assertThat(cluster.planner.setNodeState(List.of(2, 9), State.DRAINING))
        .contains("node 9 is not a member");
    cluster.runForSeconds(5);
    assertThat(cluster.map.getNodes()).allMatch(node -> node.state() == State.ACTIVE);

    assertThat(cluster.planner.setNodeState(List.of(3, 2, 3), State.DRAINING)).isNull();
    cluster.runForSeconds(5);
    assertThat(cluster.map.getNodes())
        .filteredOn(node -> node.state() == State.DRAINING)
        .extracting(NodeRecord::id)
        .containsExactly(2, 3);
  }

  @Test
  void invalidRequestsAreRefused() {
    Planner planner = new PlannerFixture(3, 1, 1).planner;
    assertThat(planner.setNodeState(List.of(3), State.DRAINING))
        .contains("2 machines remain for 3 replicas");
    assertThat(planner.setNodeState(List.of(9), State.REMOVING)).contains("node 9 is not a member");
    assertThat(
            planner.addNode(new NodeInfo(0, HostAndPort.fromParts("new", 1), "machine0", "other")))
        .contains("is in zone 'zone0'");
    assertThat(planner.collectChanges()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"REQUEST_RATE,4", "STORED_BYTES,32"})
  void shardWithOneDominantStreamSplitsALimitedNumberOfTimes(
      SplitCause cause, int expectedDivisor) {
    PlannerFixture cluster = new PlannerFixture(12, 1, 1);
    for (int i = 0; i < 10; i++) {
      cluster.planner.requestSplit(1, requireNonNull(cluster.map.findPlan(1)).endHash(), cause);
      cluster.runForSeconds(5);
    }
    assertThat(requireNonNull(cluster.map.findPlan(1)).endHash())
        .isEqualTo(StreamHash.END / 24 / expectedDivisor);
    cluster.checkRules();
  }
}
