package io.epochstream.server.node;

import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.Version;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.replica.GroupReplacer;
import io.epochstream.server.salvage.SealedSnapshots;
import io.epochstream.shard.ShardReplica;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the local replicas follow the rebuilds in the map: it seals the replaced ones, prepares
 * their successors, and deletes what no longer protects a write. Each pass starts from the current
 * state. Owned by the shard loop.
 */
final class RebuildExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(RebuildExecutor.class);

  /** The version with which a source announces that a rebuilt shard has its first state. */
  private static final Version BUILT_VERSION = new Version(0, 1);

  private final ControlContext context;
  private final ClusterMap map;
  private final LocalReplicas replicas;
  private final GroupReplacer replacer;
  private final SealedSnapshots snapshots;
  private final ShardBuilder builder;
  private final Set<Integer> reportedGroupIds = new HashSet<>();

  RebuildExecutor(
      ControlContext context,
      LocalReplicas replicas,
      SealedSnapshots snapshots,
      ShardBuilder builder) {
    this.snapshots = snapshots;
    this.context = context;
    this.replicas = replicas;
    this.builder = builder;
    map = context.map();
    replacer = context.replication().getReplacer();
  }

  /** Returns whether a rebuilt group of this node has yet to elect a leader. */
  boolean runPass() {
    if (map.getRebuilds().isEmpty()) {
      return false;
    }
    List<Integer> replacedIds =
        Stream.concat(
                context.replication().getStoredGroupIds().stream(),
                context.replication().getGroupStatuses().stream().map(GroupStatus::shardId))
            .distinct()
            .filter(this::isReplaced)
            .toList();
    replacedIds.forEach(replacer::sealGroup);
    List<Rebuild.Group> newGroups =
        streamGroups()
            .filter(
                group ->
                    isLeaderless(group.id())
                        && group.toDescriptor().membership().contains(context.nodeId()))
            .toList();
    newGroups.forEach(this::prepareGroup);
    map.getRebuilds().forEach(builder::buildShards);
    replacedIds.forEach(this::deleteIfObsolete);
    for (ShardRoute route : snapshots.listRoutes()) {
      if (replicas.findShard(route.id()) == null && isReplacementComplete(route)) {
        if (replacer.hasLog(route.id())) {
          replicas.deleteReplica(route.id());
        } else {
          snapshots.deleteSnapshot(route.id());
        }
      }
    }
    return !newGroups.isEmpty();
  }

  /** Creates the log of a controller whose id the other nodes have stored. */
  void createController(Rebuild.Group group) {
    createLog(group, OptionalLong.of(0));
  }

  /**
   * Returns whether {@code groupId} must not start as an empty replica, because this node is its
   * source.
   */
  boolean awaitsSource(int groupId) {
    Rebuild.Group group = map.findRebuiltGroup(groupId);
    if (group == null || !isSource(group)) {
      return false;
    }
    return builder.isBuilding(group)
        || (!isBuilt(groupId) && !(map.isControllerId(groupId) && replacer.hasLog(groupId)));
  }

  List<Integer> listBuildingIds() {
    return streamGroups().filter(builder::isBuilding).map(Rebuild.Group::id).toList();
  }

  /**
   * Returns whether the replaced replica of {@code groupId} may hold commits that no rebuild has
   * compared.
   */
  boolean isRetained(int groupId) {
    ShardReplica shard = replicas.findShard(groupId);
    if (shard == null
        || !isReplaced(groupId)
        || streamGroups()
            .anyMatch(group -> group.source().groupId() == groupId && builder.isBuilding(group))) {
      return false;
    }
    LogPosition last = replacer.summarizeLog(groupId).last();

    for (Rebuild rebuild : map.getRebuilds()) {
      for (Rebuild.Group group : rebuild.groups()) {
        if (group.id() > groupId
            && group.toDescriptor().toRoute().containsHash(shard.getRoute().startHash())) {
          return last.index() > 0
              && !hasOnlySourceOf(group, groupId, last)
              && !isCovered(groupId, rebuild, group);
        }
      }
    }
    return false;
  }

  /**
   * Returns whether {@code groupId} has logged nothing, and {@code successor} repeats its salvage.
   * The salvage that selects that source can also complete the sealed group, after its survey.
   */
  private boolean hasOnlySourceOf(Rebuild.Group successor, int groupId, LogPosition last) {
    Rebuild.Group group = map.findRebuiltGroup(groupId);
    return group != null
        && last.index() == Rebuild.STATE_INDEX
        && group.source().kind() == Rebuild.SourceKind.SALVAGE
        && group.source().equals(successor.source());
  }

  /**
   * Returns whether {@code successor} has the commits of the local replica of {@code groupId}, or
   * the operator has discarded them. Undetected old disks, among the rebuild's or on this node, can
   * have another history.
   */
  private boolean isCovered(int groupId, Rebuild rebuild, Rebuild.Group successor) {
    LogPosition committed = context.replication().getLogs().getCommittedPosition(groupId);
    CommitHistory history = context.replication().getLogs().getCommitHistory(groupId);
    List<Rebuild.ComparedLog> logs =
        rebuild.comparedLogs().stream().filter(log -> log.groupId() == groupId).toList();
    boolean wasCompared =
        logs.stream()
            .anyMatch(
                log -> log.last().mayFollow(committed) && !log.history().contradicts(history));
    if (rebuild.participantIds().contains(context.nodeId())
        && (wasCompared || rebuild.declaresRestore())) {
      return true;
    }
    Rebuild.Source source = successor.source();
    return source.groupId() == groupId
        && !replacer.hasDiverged(groupId)
        && source.last().mayFollow(committed)
        && logs.stream()
            .noneMatch(
                log -> log.last().equals(source.last()) && log.history().contradicts(history))
        && (successor.lossless() || source.last().isAtLeast(replacer.summarizeLog(groupId).last()));
  }

  boolean isReplaced(int groupId) {
    if (map.getRebuilds().isEmpty()) {
      return false;
    }
    ShardReplica shard = replicas.findShard(groupId);
    if (shard != null) {
      return map.isReplaced(groupId, shard.getRoute().startHash(), shard.getRoute().endHash());
    }
    return map.isControllerId(groupId)
        ? groupId < map.getControllerId()
        : map.getRebuilds().stream().anyMatch(rebuild -> rebuild.replacedIds().contains(groupId));
  }

  /**
   * Every voter has the log from the start, so that no answer to a probe voids the first
   * suspensions.
   */
  private void prepareGroup(Rebuild.Group group) {
    if (!isSource(group)) {
      createLog(group, OptionalLong.empty());
    } else if (!map.isControllerId(group.id())) {
      createLog(group, OptionalLong.of(Rebuild.STATE_INDEX));
      ShardReplica shard = replicas.findShard(group.id());
      if (shard != null && shard.getAppliedIndex() > 0) {
        map.mergeRecord(
            replicas.createDescriptor(
                BUILT_VERSION, group.id(), group.toDescriptor().membership(), group.generation()));
      }
    }
  }

  private void createLog(Rebuild.Group group, OptionalLong stateIndex) {
    replacer.createLog(
        group.id(),
        group.toDescriptor().membership().voters(),
        group.suspendedIds(),
        group.generation(),
        stateIndex);
  }

  private void deleteIfObsolete(int groupId) {
    ShardReplica shard = replicas.findShard(groupId);
    if (builder.isBusy(groupId)) {
      return;
    } else if (isRetained(groupId)) {
      if (reportedGroupIds.add(groupId)) {
        LOG.error(
            "A rebuild has replaced shard {} without this node, whose replica may hold later writes. It stays stopped and keeps its files. Copy the data directory if you need them, then run 'epochstream cluster rebuild --accept-data-loss --discard-stopped-replicas {}'",
            groupId,
            context.nodeId());
      }
    } else if (shard == null) {
      if (map.isControllerId(groupId) || isLogObsolete(groupId)) {
        replicas.deleteReplica(groupId);
      }
    } else if (isRangeRebuilt(shard.getRoute())) {
      if (isReplacementComplete(shard.getRoute())) {
        replicas.deleteReplica(groupId);
      } else if (builder.saveRows(shard)) {
        replicas.deleteRows(groupId);
      }
    }
  }

  /** A log without a state can only fill the gaps of a salvage. */
  private boolean isLogObsolete(int groupId) {
    return !snapshots.hasSnapshot(groupId)
        && map.getRebuilds().stream()
            .anyMatch(
                rebuild ->
                    rebuild.replacedIds().contains(groupId)
                        && rebuild.participantIds().contains(context.nodeId())
                        && rebuild.groups().stream()
                            .allMatch(
                                group -> isReplacementComplete(group.toDescriptor().toRoute())));
  }

  /**
   * Returns whether each current shard in {@code route} has had a leader, and is durable on this
   * node if that is a member.
   */
  private boolean isReplacementComplete(ShardRoute route) {
    return map.getShards().stream()
        .filter(shard -> shard.startHash() < route.endHash() && route.startHash() < shard.endHash())
        .allMatch(
            shard -> {
              GroupStatus status = context.replication().getGroupStatus(shard.id());
              return !isLeaderless(shard.id())
                  && (!shard.membership().contains(context.nodeId())
                      || (status != null && status.takesPartInRaft()));
            });
  }

  /**
   * A replaced replica keeps its range until its successors have had leaders. A voter of such a
   * successor needs the range sooner: once another node has the first state, or to write that state
   * itself.
   */
  private boolean isRangeRebuilt(ShardRoute route) {
    List<Rebuild.Group> successors =
        streamGroups()
            .filter(
                group ->
                    map.findShard(group.id()) != null
                        && group.startHash() < route.endHash()
                        && route.startHash() < group.endHash())
            .toList();
    List<Rebuild.Group> building = successors.stream().filter(builder::isBuilding).toList();
    if (!building.isEmpty()) {
      return building.stream()
          .noneMatch(
              group ->
                  group.source().kind() == Rebuild.SourceKind.REPLICA
                      && group.source().groupId() == route.id());
    }
    return successors.stream()
        .allMatch(
            group ->
                !isLeaderless(group.id())
                    || (isBuilt(group.id())
                        && successors.stream()
                            .anyMatch(other -> other.voters().contains(context.nodeId()))));
  }

  private boolean isSource(Rebuild.Group group) {
    return group.source().nodeIds().contains(context.nodeId());
  }

  /** Returns whether {@code groupId} is current and has never had a leader. */
  private boolean isLeaderless(int groupId) {
    ShardDescriptor group = map.findShard(groupId);
    return group != null && group.version().term() == 0;
  }

  private boolean isBuilt(int groupId) {
    ShardDescriptor group = map.findShard(groupId);
    return group != null && !group.version().equals(Version.INITIAL);
  }

  private Stream<Rebuild.Group> streamGroups() {
    return map.getRebuilds().stream().flatMap(rebuild -> rebuild.groups().stream());
  }
}
