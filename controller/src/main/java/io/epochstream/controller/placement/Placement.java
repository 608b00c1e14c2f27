package io.epochstream.controller.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.Version;
import io.epochstream.protocol.NodeInfo;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The planned assignment of shards to nodes, with the indexes that make each change local. */
final class Placement {
  final int replicationFactor;
  final MachineRing ring;
  final Map<Integer, PlacedNode> nodes = new TreeMap<>();
  final NavigableMap<Integer, PlacedShard> shards = new TreeMap<>();
  final Set<PlacedShard> shardsByDescendingWeight =
      new TreeSet<>(
          Comparator.<PlacedShard>comparingLong(shard -> -shard.weight)
              // Consecutive ids are neighbors on the ring, so this order spreads the splits around
              // it.
              .thenComparingInt(shard -> Integer.reverse(shard.id)));

  // These two hold the nodes that accept replicas.
  final NavigableSet<PlacedNode> nodesByReplicaLoad =
      new TreeSet<>(
          Comparator.<PlacedNode>comparingLong(node -> node.replicaLoad)
              .thenComparingInt(PlacedNode::getId));
  final NavigableSet<PlacedNode> nodesByLeaderLoad =
      new TreeSet<>(
          Comparator.<PlacedNode>comparingLong(node -> node.leaderLoad)
              .thenComparingInt(PlacedNode::getId));

  /** The shards that may differ from their issued plan. */
  final Set<PlacedShard> changedShards = new LinkedHashSet<>();

  private final Multiset<Set<String>> copysets = HashMultiset.create();
  private long totalWeight;

  Placement(int replicationFactor) {
    this.replicationFactor = replicationFactor;
    ring = new MachineRing(replicationFactor);
  }

  /** Returns the leader load of each node that accepts replicas, if it were exactly even. */
  double getMeanLeaderLoad() {
    return (double) totalWeight / Math.max(1, nodesByLeaderLoad.size());
  }

  PlacedNode addNewNode(NodeInfo info) {
    return addNode(
        new NodeRecord(
            Version.INITIAL,
            info,
            ring.selectSlot(info),
            NodeRecord.State.ACTIVE,
            /* down= */ false,
            /* recovering= */ false));
  }

  PlacedNode addNode(NodeRecord record) {
    PlacedNode node = ring.addNode(record);
    nodes.put(node.getId(), node);
    indexNode(node);
    return node;
  }

  void removeNode(PlacedNode node) {
    nodes.remove(node.getId());
    ring.removeNode(node);
  }

  /** Must follow each change of a node's state or health. */
  void refreshNode(PlacedNode node) {
    unindexNode(node);
    indexNode(node);
    ring.invalidateOrder();
  }

  void addShard(PlacedShard shard, List<PlacedNode> voters) {
    shards.put(shard.id, shard);
    if (!shard.isController()) {
      shardsByDescendingWeight.add(shard);
    }
    setVoters(shard, voters);
  }

  void setVoters(PlacedShard shard, List<PlacedNode> voters) {
    for (PlacedNode node : shard.voters) {
      node.shards.remove(shard);
    }
    addLoad(shard, -shard.weight);
    copysets.remove(toCopyset(shard.voters));
    shard.voters = List.copyOf(voters);
    for (PlacedNode node : voters) {
      node.shards.add(shard);
    }
    addLoad(shard, shard.weight);
    copysets.add(toCopyset(voters));
    changedShards.add(shard);
  }

  void replaceVoter(PlacedShard shard, PlacedNode source, PlacedNode target) {
    setVoters(
        shard, shard.voters.stream().map(voter -> voter.equals(source) ? target : voter).toList());
  }

  /**
   * Gives the upper half of {@code parent} to the new shard {@code childId} on the same nodes, and
   * {@code halfWeight} to each half.
   */
  void splitShard(PlacedShard parent, int childId, long halfWeight) {
    List<PlacedNode> voters = parent.voters;
    long splitHash = (parent.startHash + parent.endHash) / 2;
    addShard(new PlacedShard(childId, splitHash, parent.endHash, halfWeight), voters);
    setVoters(parent, List.of());
    shardsByDescendingWeight.remove(parent);
    parent.endHash = splitHash;
    parent.weight = halfWeight;
    addShard(parent, voters);
  }

  /**
   * Returns whether some shard is on exactly the machines of {@code others} and {@code candidate}.
   */
  boolean hasCopyset(List<PlacedNode> others, PlacedNode candidate) {
    Set<String> copyset = toCopyset(others);
    copyset.add(candidate.machine.name);
    return copysets.contains(copyset);
  }

  private static Set<String> toCopyset(List<PlacedNode> voters) {
    return voters.stream()
        .map(node -> node.machine.name)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void addLoad(PlacedShard shard, long weight) {
    totalWeight += shard.voters.isEmpty() ? 0 : weight;
    for (int i = 0; i < shard.voters.size(); i++) {
      PlacedNode node = shard.voters.get(i);
      unindexNode(node);
      node.replicaLoad += weight;
      node.leaderLoad += i == 0 ? weight : 0;
      indexNode(node);
    }
  }

  private void unindexNode(PlacedNode node) {
    nodesByReplicaLoad.remove(node);
    nodesByLeaderLoad.remove(node);
  }

  private void indexNode(PlacedNode node) {
    if (node.acceptsReplicas()) {
      nodesByReplicaLoad.add(node);
      nodesByLeaderLoad.add(node);
    }
  }
}
