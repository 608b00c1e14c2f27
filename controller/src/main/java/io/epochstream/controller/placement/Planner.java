package io.epochstream.controller.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.metadata.Version;
import io.epochstream.protocol.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The controller's decisions for one term of leadership. It is deterministic, and has no I/O or
 * clock.
 *
 * <p>It declares only the final placement. Shard leaders find the steps toward it, and receiving
 * nodes limit the concurrent copies. Its searches start from the nodes that changed and stay within
 * their ring neighbors, so its work follows the changes and not the cluster's size.
 */
public final class Planner {
  /** Nodes that keep changing postpone planning by at most this many batch delays. */
  private static final int MAX_BATCH_DELAYS = 10;

  private final ClusterMap map;
  private final PlannerSettings settings;
  private final long term;
  private final Placement placement;
  private final PreferredLeaderBalancer preferredLeaderBalancer;
  private final ReplicaBalancer replicaBalancer;
  private final Repairer repairer;
  private final Splitter splitter;

  private final List<ShardPlan> conflictingPlans;
  private final SetMultimap<HostAndPort, Integer> memberIdsByAddress = LinkedHashMultimap.create();

  /** The addresses that have several members; see {@link ClusterMap#findNodeAt}. */
  private final Set<HostAndPort> sharedAddresses = new LinkedHashSet<>();

  private final Map<HostAndPort, NodeRecord> removedNodes = new HashMap<>();
  private final Set<PlacedNode> unissuedNodes = new LinkedHashSet<>();
  private final Set<PlacedNode> unplannedNodes = new LinkedHashSet<>();
  private final Set<PlacedNode> removingNodes = new LinkedHashSet<>();

  /** The nodes that are down but not expired, oldest first. */
  private final Map<PlacedNode, Long> downSinceNanos = new LinkedHashMap<>();

  /**
   * By shard, the voters of the replaced plans that its group may still execute. A shard is absent
   * if it has committed no plan that this planner has seen as the latest.
   */
  private final Map<Integer, Set<Integer>> replacedVoterIdsByShard = new HashMap<>();

  private int lastNodeId;
  private long nowNanos;
  private long firstChangeNanos;
  private long lastChangeNanos;
  private long stepCount;
  private boolean mapChanged = true;
  private boolean nodesChanged = true;
  private boolean mayHaveSplits;
  private boolean massOutage;
  private Set<String> requiredZones = Set.of();
  private boolean converged;

  /** Takes over the placement of {@code loader}, which must have finished. */
  public Planner(PlacementLoader loader, PlannerSettings settings, long term, long nowNanos) {
    map = loader.map;
    this.settings = settings;
    this.term = term;
    this.nowNanos = nowNanos;
    placement = loader.getPlacement();
    preferredLeaderBalancer = new PreferredLeaderBalancer(placement);
    replicaBalancer = new ReplicaBalancer(placement, preferredLeaderBalancer);
    repairer = new Repairer(placement, map, this::enqueueForBalance);
    splitter = new Splitter(placement, map, settings.shardsPerNode(), this::enqueueForBalance);
    conflictingPlans = loader.conflictingPlans;
    // An earlier controller may have assigned the ids between the known ones and this controller's.
    lastNodeId =
        map.getNodes().stream().mapToInt(NodeRecord::id).reduce(map.getControllerId(), Math::max);
    for (NodeRecord record : map.getNodes()) {
      if (record.state() == NodeRecord.State.REMOVED) {
        recordRemoval(record);
      }
    }
    placement.nodes.values().forEach(PlacedNode::inferExpiry);
    placement.nodes.values().forEach(this::trackNode);
    // A record of this generation outranks all that the voters of an earlier one can write.
    unissuedNodes.removeIf(node -> !node.version.predatesGeneration(term));

    map.getShards().forEach(this::reissueIfOutdated);
  }

  /**
   * Continues the delays that an earlier leader has started.
   *
   * @param recordNanos by node id, a time since which the node's record has not changed
   */
  public void resumeRepairDelays(Map<Integer, Long> recordNanos) {
    List<Map.Entry<PlacedNode, Long>> delays =
        downSinceNanos.keySet().stream()
            .map(node -> Map.entry(node, recordNanos.getOrDefault(node.getId(), nowNanos)))
            .sorted(Comparator.comparingLong(delay -> delay.getValue() - nowNanos))
            .toList();
    downSinceNanos.clear();
    delays.forEach(delay -> downSinceNanos.put(delay.getKey(), delay.getValue()));
  }

  private void recordRemoval(NodeRecord record) {
    removedNodes.merge(
        record.info().address(), record, (known, added) -> known.id() > added.id() ? known : added);
  }

  /**
   * Adds a node, unless its address is a member. An address keeps its id across a removal, so that
   * any disk it ever had is valid for it. Returns the reason for a refusal, or null.
   */
  public @Nullable String addNode(NodeInfo candidate) {
    Machine machine = placement.ring.findMachine(candidate.machine());
    if (machine != null && !machine.zone.equals(candidate.zone())) {
      return "machine %s is in zone '%s', but the node has --zone='%s'"
          .formatted(machine.name, machine.zone, candidate.zone());
    }
    addMember(candidate);
    return null;
  }

  private void addMember(NodeInfo candidate) {
    if (!memberIdsByAddress.containsKey(candidate.address())) {
      NodeRecord former = removedNodes.remove(candidate.address());
      PlacedNode node =
          placement.addNewNode(
              new NodeInfo(
                  former == null ? ++lastNodeId : former.id(),
                  candidate.address(),
                  candidate.machine(),
                  candidate.zone()));
      node.version = former == null ? Version.INITIAL : former.version();
      trackNode(node);
    }
  }

  /** Changes all of {@code nodeIds} or none. Returns the reason for a refusal, or null. */
  public @Nullable String setNodeState(List<Integer> nodeIds, NodeRecord.State state) {
    Set<Integer> changedNodeIds = new TreeSet<>(nodeIds);
    for (int nodeId : changedNodeIds) {
      String refusal = findStateRefusal(nodeId, state, changedNodeIds);
      if (refusal != null) {
        return refusal;
      }
    }
    for (int nodeId : changedNodeIds) {
      PlacedNode node = placement.nodes.get(nodeId);
      if (node != null && node.state != state) {
        node.state = state;
        trackNode(node);
      }
    }
    return null;
  }

  private @Nullable String findStateRefusal(
      int nodeId, NodeRecord.State state, Set<Integer> changedNodeIds) {
    PlacedNode node = placement.nodes.get(nodeId);
    if (node == null) {
      return state == NodeRecord.State.REMOVING && map.findNode(nodeId) != null
          ? null
          : "node " + nodeId + " is not a member of the cluster";
    } else if (state == NodeRecord.State.REMOVED) {
      return "node " + nodeId + " becomes REMOVED only through REMOVING";
    } else if (node.state == state) {
      return null;
    }
    long machineCount =
        placement.nodes.values().stream()
            .filter(
                other ->
                    !changedNodeIds.contains(other.info.id())
                        && other.state == NodeRecord.State.ACTIVE)
            // An expired node can leave regardless, because that takes no replica out of service.
            .filter(other -> !other.expired || node.expired)
            .map(other -> other.machine.name)
            .distinct()
            .limit(placement.replicationFactor)
            .count();
    if (node.state == NodeRecord.State.ACTIVE && machineCount < placement.replicationFactor) {
      return "without nodes %s, %d machines remain for %d replicas; add or restart a node first"
          .formatted(changedNodeIds, machineCount, placement.replicationFactor);
    }
    return null;
  }

  /** Moves the machine of a node, with all its nodes, to {@code zone}. */
  public void setZone(int nodeId, String zone) {
    PlacedNode node = placement.nodes.get(nodeId);
    if (node != null && !node.machine.zone.equals(zone)) {
      placement.ring.moveMachine(node.machine, zone);
      node.machine.nodes.forEach(this::trackNode);
    }
  }

  /** Returns the members whose address has another member. */
  public List<Integer> listIdsAtSharedAddresses() {
    return sharedAddresses.stream()
        .flatMap(address -> memberIdsByAddress.get(address).stream())
        .toList();
  }

  /** Removes the other members at the address of {@code nodeId}, which has answered there. */
  public void removeOtherIds(int nodeId) {
    PlacedNode node = placement.nodes.get(nodeId);
    if (node != null
        && node.state != NodeRecord.State.REMOVING
        && sharedAddresses.contains(node.info.address())) {
      List<Integer> otherIds =
          memberIdsByAddress.get(node.info.address()).stream().filter(id -> id != nodeId).toList();
      // After a refusal for lack of machines, the next answer repeats the change.
      var unused = setNodeState(otherIds, NodeRecord.State.REMOVING);
    }
  }

  public void setNodeDown(int nodeId, boolean down) {
    PlacedNode node = placement.nodes.get(nodeId);
    if (node != null && node.down != down) {
      node.down = down;
      node.expired = false;
      trackNode(node);
    }
  }

  /** Records the condition for operators. It changes no plan. */
  public void setNodeRecovering(int nodeId, boolean recovering) {
    PlacedNode node = placement.nodes.get(nodeId);
    if (node != null && node.recovering != recovering) {
      node.recovering = recovering;
      unissuedNodes.add(node);
    }
  }

  /** Each repeated call with {@link DiskState#FULL} may move one more replica off the node. */
  public void setDiskState(int nodeId, DiskState diskState) {
    PlacedNode node = placement.nodes.get(nodeId);
    if (node == null) {
      return;
    }
    if (node.diskState != diskState) {
      node.diskState = diskState;
      replanNode(node);
    } else if (diskState == DiskState.FULL && !massOutage) {
      repairer.moveOneReplica(node);
    }
  }

  public void requestSplit(int shardId, long endHash, SplitCause cause) {
    if (!massOutage) {
      splitter.requestSplit(shardId, endHash, cause);
    }
  }

  /** Must follow each change of the map. */
  public void onRecordChanged(MetadataRecord record) {
    mapChanged = true;
    nodesChanged |= record instanceof NodeRecord;
    if (record instanceof ShardDescriptor group) {

      reissueIfOutdated(group);
    }
  }

  /**
   * A controller that has lost entries can have an older plan than the one that a group executes.
   */
  private void reissueIfOutdated(ShardDescriptor group) {
    PlacedShard shard = placement.shards.get(group.id());
    if (shard != null && executesUnknownPlan(group)) {
      placement.changedShards.add(shard);
    }
  }

  private boolean executesUnknownPlan(ShardDescriptor group) {
    ShardPlan plan = map.findPlan(group.id());
    return plan != null && group.planVersion().isAfter(plan.version());
  }

  /** Runs up to {@code maxStepCount} searches, and returns whether more are due at once. */
  public boolean runSteps(long timeNanos, int maxStepCount) {
    nowNanos = timeNanos;
    if (nodesChanged) {
      nodesChanged = false;
      massOutage = (massOutage || !downSinceNanos.isEmpty()) && MassOutage.isInProgress(map);
    }
    if (mapChanged) {
      mapChanged = false;
      mayHaveSplits = true;

      finishRemovals();
    }
    expireNodes();
    if (nowNanos - lastChangeNanos >= settings.batchDelay().toNanos()
        || nowNanos - firstChangeNanos >= MAX_BATCH_DELAYS * settings.batchDelay().toNanos()) {
      enqueueNeighbors();
    }
    converged = false;
    for (int i = 0; i < maxStepCount && !converged; i++) {
      converged = !runStep();
      stepCount += converged ? 0 : 1;
    }
    return !converged;
  }

  /**
   * Returns the records to commit. Plans are withheld until the search has converged, so no
   * intermediate move copies data.
   */
  public List<MetadataRecord> collectChanges() {
    List<MetadataRecord> records = new ArrayList<>();
    for (PlacedNode node : unissuedNodes) {
      node.version = node.version.createSuccessor(term);
      records.add(node.toRecord());
      if (node.state == NodeRecord.State.REMOVED) {
        memberIdsByAddress.remove(node.info.address(), node.getId());
        sharedAddresses.removeIf(address -> memberIdsByAddress.get(address).size() < 2);
        recordRemoval(node.toRecord());
      }
    }
    unissuedNodes.clear();
    for (ShardPlan plan : conflictingPlans) {
      records.add(
          new ShardPlan(
              plan.version().createSuccessor(term),
              plan.id(),
              plan.startHash(),
              plan.endHash(),
              0,
              List.of()));
    }
    conflictingPlans.clear();
    if (converged) {
      for (PlacedShard shard : placement.changedShards) {
        Version version =
            shard.issuedPlan == null ? map.getPlanVersion(shard.id) : shard.issuedPlan.version();
        ShardDescriptor group = map.findShard(shard.id);
        if (group != null && executesUnknownPlan(group) && group.planVersion().isAfter(version)) {
          version = group.planVersion();
        }
        if (!shard.toPlan(version).equals(shard.issuedPlan) || version.predatesGeneration(term)) {
          recordReplacedPlan(shard);
          shard.issuedPlan = shard.toPlan(version.createSuccessor(term));
          records.add(shard.issuedPlan);
        }
      }
      placement.changedShards.clear();
    }
    return records;
  }

  /** Returns whether a known change of the nodes may still cause records that are not collected. */
  public boolean hasPendingChanges() {
    return !converged
        || !unplannedNodes.isEmpty()
        || !unissuedNodes.isEmpty()
        || !placement.changedShards.isEmpty();
  }

  /** Returns the number of nodes and shards examined so far. */
  public long getStepCount() {
    return stepCount;
  }

  /** Returns whether the placement has the shard or the controller {@code groupId}. */
  public boolean hasGroup(int groupId) {
    return placement.shards.containsKey(groupId);
  }

  private boolean runStep() {
    if (repairer.runStep()) {
      return true;
    }
    if (massOutage) {
      return false;
    }
    if (replicaBalancer.runStep() || preferredLeaderBalancer.runStep()) {
      return true;
    }
    if (!mayHaveSplits || !unplannedNodes.isEmpty()) {
      return false;
    }
    mayHaveSplits = false;
    return splitter.splitDueShards();
  }

  private void trackNode(PlacedNode node) {
    memberIdsByAddress.put(node.info.address(), node.getId());
    if (memberIdsByAddress.get(node.info.address()).size() > 1) {
      sharedAddresses.add(node.info.address());
    }
    unissuedNodes.add(node);
    replanNode(node);
  }

  private void replanNode(PlacedNode node) {
    placement.refreshNode(node);
    if (unplannedNodes.isEmpty()) {
      firstChangeNanos = nowNanos;
    }
    lastChangeNanos = nowNanos;
    unplannedNodes.add(node);
    if (node.down && !node.expired) {
      downSinceNanos.putIfAbsent(node, nowNanos);
    } else {
      downSinceNanos.remove(node);
    }
    if (node.state == NodeRecord.State.REMOVING) {
      removingNodes.add(node);
    } else {
      removingNodes.remove(node);
    }
  }

  private void expireNodes() {
    while (!massOutage && !downSinceNanos.isEmpty()) {
      Map.Entry<PlacedNode, Long> oldest = downSinceNanos.entrySet().iterator().next();
      if (nowNanos - oldest.getValue() < settings.repairDelay().toNanos()) {
        return;
      }
      oldest.getKey().expired = true;
      replanNode(oldest.getKey());
    }
  }

  private void enqueueNeighbors() {
    Set<PlacedNode> affected = new LinkedHashSet<>(unplannedNodes);
    unplannedNodes.forEach(node -> affected.addAll(placement.ring.listNeighbors(node.machine)));
    if (!unplannedNodes.isEmpty()
        && !requiredZones.equals(placement.ring.getNodesByRequiredZone().keySet())) {
      requiredZones = Set.copyOf(placement.ring.getNodesByRequiredZone().keySet());
      affected.addAll(placement.nodes.values());
    }
    unplannedNodes.clear();
    for (PlacedNode node : affected) {
      repairer.enqueueShards(node);
      enqueueForBalance(node);
    }
  }

  private void enqueueForBalance(PlacedNode node) {
    replicaBalancer.enqueueNode(node);
    preferredLeaderBalancer.enqueueNode(node);
  }

  private boolean hasCommittedPlan(PlacedShard shard) {
    ShardDescriptor group = map.findShard(shard.id);
    return group != null
        && !requireNonNull(shard.issuedPlan).version().isAfter(group.planVersion());
  }

  private void recordReplacedPlan(PlacedShard shard) {
    ShardPlan plan = shard.issuedPlan;
    ShardDescriptor group = map.findShard(shard.id);
    if (plan == null || group == null || executesUnknownPlan(group)) {
      replacedVoterIdsByShard.remove(shard.id);
    } else if (hasCommittedPlan(shard)) {
      replacedVoterIdsByShard.put(shard.id, new HashSet<>(plan.voters()));
    } else if (replacedVoterIdsByShard.containsKey(shard.id)) {
      replacedVoterIdsByShard.get(shard.id).addAll(plan.voters());
    }
  }

  /**
   * A descriptor can be arbitrarily old, but its group executes no plan before the one that it
   * names. So the group can add only the voters of that plan and of later ones.
   */
  private void finishRemovals() {
    // A plan that is not issued yet may replace a committed one that still names the node.
    if (removingNodes.isEmpty() || !placement.changedShards.isEmpty()) {
      mapChanged = !removingNodes.isEmpty();
      return;
    }
    Set<Integer> memberIds = new HashSet<>();
    for (PlacedShard shard : placement.shards.values()) {
      if (!hasCommittedPlan(shard)) {
        Set<Integer> voterIds = replacedVoterIdsByShard.get(shard.id);
        if (voterIds == null) {
          return;
        }
        memberIds.addAll(voterIds);
      }
    }
    map.getShards().forEach(shard -> memberIds.addAll(shard.membership().getMembers()));
    for (PlacedNode node : List.copyOf(removingNodes)) {
      if (node.shards.isEmpty() && !memberIds.contains(node.getId())) {
        node.state = NodeRecord.State.REMOVED;
        unissuedNodes.add(node);
        removingNodes.remove(node);
        downSinceNanos.remove(node);

        placement.removeNode(node);
      }
    }
  }
}
