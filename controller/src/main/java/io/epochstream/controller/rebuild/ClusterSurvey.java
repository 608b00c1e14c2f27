package io.epochstream.controller.rebuild;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.network.NodeSurvey;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LogSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Decides from the answers of all reachable members which groups cannot continue. */
final class ClusterSurvey {
  final ClusterMap map;
  final NavigableMap<Integer, NodeSurvey> nodes;
  private final boolean ignoresBackup;

  private final ListMultimap<Integer, HostedReplica> replicasByGroupId =
      MultimapBuilder.treeKeys().arrayListValues().build();
  private final Set<Integer> failedGroupIds = new TreeSet<>();

  /** A replica, and the node that has it. */
  record HostedReplica(int nodeId, NodeSurvey.Replica replica) {}

  /**
   * A part of the hash space without a group that can serve it. {@code shardId} is -1 if it has no
   * descriptor.
   */
  record FailedRange(int shardId, long startHash, long endHash) {}

  /** If {@code ignoresBackup}, a group that a node is still restoring from a backup has failed. */
  ClusterSurvey(ClusterMap map, NavigableMap<Integer, NodeSurvey> nodes, boolean ignoresBackup) {
    this.ignoresBackup = ignoresBackup;
    this.map = map;
    this.nodes = nodes;

    nodes.forEach(
        (nodeId, node) ->
            node.replicas()
                .forEach(
                    replica ->
                        replicasByGroupId.put(
                            replica.route().id(), new HostedReplica(nodeId, replica))));
    map.getShards().stream()
        .filter(this::hasFailed)
        .forEach(group -> failedGroupIds.add(group.id()));
    addShardsOfUnknownRebuilds();
  }

  /**
   * Two shards start at one hash if every map is from before the rebuild that has replaced the
   * first. Only another rebuild of that range removes it from the maps.
   */
  private void addShardsOfUnknownRebuilds() {
    Multimaps.index(
            Iterables.filter(map.getShards(), shard -> !shard.isController()),
            ShardDescriptor::startHash)
        .asMap()
        .values()
        .stream()
        .filter(shards -> shards.size() > 1)
        .flatMap(Collection::stream)
        .forEach(shard -> failedGroupIds.add(shard.id()));
  }

  List<HostedReplica> listReplicas(int groupId) {
    return replicasByGroupId.get(groupId);
  }

  Collection<HostedReplica> listReplicas() {
    return replicasByGroupId.values();
  }

  boolean hasControllerFailed() {
    return failedGroupIds.contains(map.getControllerId());
  }

  /**
   * A leader whose followers have restarted may not have noticed yet, so a majority must be in
   * Raft.
   */
  boolean hasLeader(int groupId) {
    List<Integer> runningIds =
        listReplicas(groupId).stream()
            .filter(
                host ->
                    host.replica().condition() == NodeSurvey.Condition.LEADING
                        || host.replica().condition() == NodeSurvey.Condition.RUNNING)
            .map(HostedReplica::nodeId)
            .toList();
    return streamReplicas(groupId)
        .anyMatch(
            replica ->
                replica.condition() == NodeSurvey.Condition.LEADING
                    && replica.log().latest().hasQuorum(runningIds::contains));
  }

  /** Counts the nodes whose files are copies that no restore has declared. */
  long countCopiedNodes() {
    return listReplicas().stream()
        .filter(host -> host.replica().loss() == LogLoss.Cause.COPIED)
        .map(HostedReplica::nodeId)
        .distinct()
        .count();
  }

  /**
   * Returns whether each failed group and range has a state from a declared restore, and provably
   * has not continued since.
   */
  boolean hasOnlyRestoredFailures() {
    RangeSet<Long> restoredHashes = TreeRangeSet.create();
    failedGroupIds.stream()
        .flatMap(this::streamReplicas)
        .filter(NodeSurvey.Replica::hasState)
        .map(NodeSurvey.Replica::route)
        .forEach(route -> restoredHashes.add(Range.closedOpen(route.startHash(), route.endHash())));
    return failedGroupIds.stream().allMatch(this::isUnchangedSinceRestore)
        && (!hasControllerFailed()
            || streamReplicas(map.getControllerId()).anyMatch(NodeSurvey.Replica::hasState))
        && listFailedRanges().stream()
            .allMatch(
                range ->
                    restoredHashes.encloses(Range.closedOpen(range.startHash(), range.endHash())));
  }

  /** A commit since the restore would be in one of the logs, unless a majority is erased. */
  private boolean isUnchangedSinceRestore(int groupId) {
    long erasedCount =
        streamReplicas(groupId).filter(replica -> replica.loss() == LogLoss.Cause.ERASED).count();
    return 2 * erasedCount < map.getReplicationFactor()
        && streamReplicas(groupId)
            .allMatch(
                replica ->
                    switch (replica.loss()) {
                      case RESTORED -> !replica.diverged();
                      case ERASED -> true;
                      case NONE -> replica.log().last().index() == 0;
                      case DAMAGED, COPIED, UPGRADED -> false;
                    });
  }

  List<Integer> listLeaderlessGroupIds() {
    return map.getShards().stream().map(ShardDescriptor::id).filter(id -> !hasLeader(id)).toList();
  }

  /** Returns whether the group of {@code route} has failed or was replaced. */
  boolean hasEnded(ShardRoute route) {
    return failedGroupIds.contains(route.id())
        || map.isReplaced(route.id(), route.startHash(), route.endHash());
  }

  /** Returns the ranges to rebuild, in hash order. */
  List<FailedRange> listFailedRanges() {
    List<ShardDescriptor> shards =
        map.getShards().stream()
            .filter(shard -> !shard.isController())
            .sorted(
                Comparator.comparingLong(ShardDescriptor::startHash)
                    .thenComparingInt(ShardDescriptor::id))
            .toList();
    List<FailedRange> ranges = new ArrayList<>();
    for (int i = 0; i < shards.size(); i++) {
      ShardDescriptor shard = shards.get(i);
      long nextHash = i + 1 < shards.size() ? shards.get(i + 1).startHash() : StreamHash.END;
      // A range only narrows, so the lowest end is the latest.
      long endHash =
          streamReplicas(shard.id())
              .mapToLong(replica -> replica.route().endHash())
              .reduce(Math.min(shard.endHash(), nextHash), Math::min);
      if (failedGroupIds.contains(shard.id()) && shard.startHash() < endHash) {
        ranges.add(new FailedRange(shard.id(), shard.startHash(), endHash));
      }
      if (endHash < nextHash) {
        ranges.add(new FailedRange(-1, endHash, nextHash));
      }
    }
    return ranges.stream().filter(range -> !awaitsSplit(range)).toList();
  }

  /** Returns the ids and ranges of the groups that have ended and overlap {@code ranges}. */
  List<ShardRoute> listEndedGroups(List<FailedRange> ranges) {
    Stream<ShardRoute> failed =
        ranges.stream()
            .map(
                range ->
                    new ShardRoute(
                        Math.max(0, range.shardId()),
                        range.startHash(),
                        range.endHash(),
                        List.of()));
    Stream<ShardRoute> hosted =
        listReplicas().stream()
            .map(host -> host.replica().route())
            .filter(
                route ->
                    hasEnded(route)
                        && ranges.stream()
                            .anyMatch(
                                range -> overlaps(route, range.startHash(), range.endHash())));
    return Stream.concat(failed, hosted).distinct().toList();
  }

  /** Returns the replicas that need an operator although their groups do not. */
  List<RebuildReport.StoppedReplica> listStoppedReplicas() {
    return listReplicas().stream()
        .filter(
            host ->
                host.replica().retained()
                    || (host.replica().diverged() && !hasEnded(host.replica().route())))
        .map(host -> new RebuildReport.StoppedReplica(host.nodeId(), host.replica().route().id()))
        .toList();
  }

  static boolean overlaps(ShardRoute route, long startHash, long endHash) {
    return route.startHash() < endHash && startHash < route.endHash();
  }

  /**
   * A replica of a running parent that has yet to apply its split holds the child's first state.
   */
  private boolean awaitsSplit(FailedRange range) {
    return listReplicas().stream()
        .map(HostedReplica::replica)
        .anyMatch(
            replica ->
                replica.hasState()
                    && !replica.diverged()
                    && !hasEnded(replica.route())
                    && replica.route().containsHash(range.startHash()));
  }

  private boolean isBuilding(int groupId) {
    Rebuild.Group group = map.findRebuiltGroup(groupId);
    return !(ignoresBackup && group != null && group.source().kind() == Rebuild.SourceKind.BACKUP)
        && nodes.values().stream().anyMatch(node -> node.buildingIds().contains(groupId));
  }

  private boolean hasFailed(ShardDescriptor group) {
    List<NodeSurvey.Replica> replicas = streamReplicas(group.id()).toList();
    if (replicas.stream().anyMatch(replica -> replica.condition() == NodeSurvey.Condition.SEALED)) {
      return true;
    } else if (hasLeader(group.id()) || isBuilding(group.id())) {
      return false;
    }
    LogSummary latest =
        replicas.stream()
            .filter(NodeSurvey.Replica::hasState)
            .map(NodeSurvey.Replica::log)
            .max(Comparator.comparing(LogSummary::last))
            .orElse(null);
    return latest == null
        || !latest
            .latest()
            .hasQuorum(
                nodeId -> canHostGroup(nodeId, group) && !latest.suspendedIds().contains(nodeId))
        || replicas.stream()
            .anyMatch(
                replica ->
                    replica.condition() == NodeSurvey.Condition.BLOCKED
                        || hasLostOnlyState(replica, latest)
                        || !nodes.keySet().containsAll(replica.awaitedNodeIds()));
  }

  /** A retained replica keeps every other group out of its range on that node. */
  private boolean canHostGroup(int nodeId, ShardDescriptor group) {
    NodeSurvey node = nodes.get(nodeId);
    return node != null
        && node.replicas().stream()
            .noneMatch(
                replica ->
                    replica.retained()
                        && overlaps(replica.route(), group.startHash(), group.endHash()));
  }

  /**
   * Returns whether {@code replica} has lost a state that no other replica can reach from its own
   * log, of which {@code latest} is the latest. Recovery would then retry forever.
   */
  private static boolean hasLostOnlyState(NodeSurvey.Replica replica, LogSummary latest) {
    return !replica.hasState() && replica.markerIndex() > latest.last().index();
  }

  private Stream<NodeSurvey.Replica> streamReplicas(int groupId) {
    return listReplicas(groupId).stream().map(HostedReplica::replica);
  }
}
