package io.epochstream.controller.placement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.metadata.Version;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs a {@link Planner} against shards that fulfill each plan at once. */
final class PlannerFixture {
  final ClusterMap map;
  Planner planner;
  int copiedReplicaCount;

  /** The shards without a quorum, which fulfill no plan. */
  final Set<Integer> unavailableShardIds = new HashSet<>();

  private final int nodesPerMachine;
  private final int zoneCount;
  private int nodeCount;
  private long nowNanos;
  private long term;

  PlannerFixture(int machineCount, int nodesPerMachine, int zoneCount) {
    this.nodesPerMachine = nodesPerMachine;
    this.zoneCount = zoneCount;
    List<NodeInfo> nodes =
        Stream.generate(this::createNode).limit((long) machineCount * nodesPerMachine).toList();
    map = InitialPlacement.createClusterMap(nodes, 3, 2 * nodes.size());
    planner = createPlanner();
  }

  /** Replaces the controller with one of the next generation, whose id is {@code groupId}. */
  void rebuildController(int groupId) {
    List<Integer> voters = map.findPlan(map.getControllerId()).voters();
    Rebuild.Source source =
        new Rebuild.Source(Rebuild.SourceKind.NONE, 0, LogPosition.ORIGIN, voters);
    map.mergeRecord(
        new Rebuild(
            List.of(),
            voters,
            List.of(),
            0,
            0,
            List.of(new Rebuild.Group(groupId, 0, 0, voters, List.of(), 0, source, true))));
    term += Version.computeControllerTerm(1, 0);
    planner = createPlanner();
  }

  Planner createPlanner() {
    PlacementLoader loader = new PlacementLoader(map, term + 1);
    assertThat(loader.loadRecords(Integer.MAX_VALUE)).isFalse();
    return new Planner(loader, PlannerSettings.DEFAULTS, ++term, nowNanos);
  }

  NodeInfo createNode() {
    int machineIndex = nodeCount++ / nodesPerMachine;
    return new NodeInfo(
        nodeCount,
        HostAndPort.fromParts("node" + nodeCount, 1),
        "machine" + machineIndex,
        "zone" + machineIndex % zoneCount);
  }

  void addMachines(int machineCount) {
    for (int i = 0; i < machineCount * nodesPerMachine; i++) {
      assertThat(planner.addNode(createNode())).isNull();
    }
    runForSeconds(30);
  }

  void runForSeconds(int seconds) {
    for (int i = 0; i < seconds; i++) {
      nowNanos += 1_000_000_000L;
      assertThat(planner.runSteps(nowNanos, 1_000_000)).as("the search has more steps").isFalse();
      for (MetadataRecord record : planner.collectChanges()) {
        assertThat(map.mergeRecord(record)).isTrue();
        if (record instanceof ShardPlan plan && !unavailableShardIds.contains(plan.id())) {
          fulfillPlan(plan);
        }
        planner.onRecordChanged(record);
      }
    }
  }

  private void fulfillPlan(ShardPlan plan) {
    ShardDescriptor shard = map.findShard(plan.id());
    if (shard != null) {
      copiedReplicaCount +=
          (int)
              plan.voters().stream().filter(nodeId -> !shard.membership().contains(nodeId)).count();
    }
    map.mergeRecord(
        new ShardDescriptor(
                plan.version(),
                plan.id(),
                plan.startHash(),
                plan.endHash(),
                0,
                new Membership(plan.voters(), List.of()))
            .withPlanVersion(plan.version()));
  }

  List<NodeInfo> listVoters(ShardPlan plan) {
    return plan.voters().stream()
        .map(nodeId -> requireNonNull(map.findNode(nodeId)).info())
        .toList();
  }

  long countReplicas(int nodeId) {
    return map.getPlans().stream().filter(plan -> plan.voters().contains(nodeId)).count();
  }

  /**
   * Returns the highest load over the mean, counting the first {@code voterCount} voters of each
   * shard.
   */
  double computeImbalance(int voterCount) {
    Map<Integer, Long> loads = new HashMap<>();
    map.getPlans()
        .forEach(
            plan ->
                plan.voters()
                    .subList(0, voterCount)
                    .forEach(nodeId -> loads.merge(nodeId, plan.weight(), Long::sum)));
    return (double) Collections.max(loads.values())
        * (double) map.streamMembers().filter(node -> !node.down()).count()
        / (double) loads.values().stream().mapToLong(Long::longValue).sum();
  }

  Set<Set<String>> listCopysets() {
    return map.getPlans().stream()
        .map(plan -> listVoters(plan).stream().map(NodeInfo::machine).collect(Collectors.toSet()))
        .collect(Collectors.toSet());
  }

  int computeScatterWidth() {
    Map<String, Set<String>> peers = new HashMap<>();
    listCopysets()
        .forEach(
            copyset ->
                copyset.forEach(
                    machine ->
                        peers.computeIfAbsent(machine, unused -> new HashSet<>()).addAll(copyset)));
    return peers.values().stream().mapToInt(Set::size).max().orElseThrow() - 1;
  }

  void checkRules() {
    assertThat(listCopysets()).allMatch(copyset -> copyset.size() == 3);
    assertThat(map.getPlans())
        .allMatch(
            plan ->
                listVoters(plan).stream().map(NodeInfo::zone).distinct().count()
                    == Math.min(3, zoneCount));
    assertThat(computeScatterWidth()).isLessThanOrEqualTo(10);
    assertThat(map.getPlans().stream().mapToLong(plan -> plan.endHash() - plan.startHash()).sum())
        .isEqualTo(StreamHash.END);
  }
}
