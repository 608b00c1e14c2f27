package io.epochstream.server.node;

import static java.util.Objects.requireNonNull;

import io.epochstream.controller.ControlContext;
import io.epochstream.controller.ControllerReplica;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.Version;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.replication.group.ReplicatedStateMachine;
import io.epochstream.shard.RangeListener;
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.storage.wal.WriteAheadLog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts, splits and deletes the replicas of one node. Owned by the shard loop.
 *
 * <p>All shards share one store, so the ranges of local replicas must never overlap. A replica's
 * range only narrows, a new replica waits until no local one covers its range, and a deleted
 * replica keeps its range until its rows are gone.
 */
final class LocalReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(LocalReplicas.class);

  private final ControlContext context;
  private final NodeEnvironment environment;
  private final WriteAheadLog log;
  private final LostLogFile lostLog;
  private final ShardContext shardContext;
  private final LocalShardDirectory directory;
  private final Map<Integer, ShardReplica> shards = new TreeMap<>();
  private final Map<Integer, ReplicaGroup> groups = new TreeMap<>();
  private final Set<Integer> deletingGroupIds = new HashSet<>();

  /** The ranges into which a rebuild is copying rows, by the id of the new shard. */
  private final Map<Integer, ShardRoute> reservedRoutes = new HashMap<>();

  private @Nullable ControllerReplica controller;

  LocalReplicas(
      ControlContext context,
      NodeEnvironment environment,
      WriteAheadLog log,
      LostLogFile lostLog,
      ShardContext shardContext,
      LocalShardDirectory directory) {
    this.context = context;
    this.environment = environment;
    this.log = log;
    this.lostLog = lostLog;
    this.shardContext = shardContext;
    this.directory = directory;
  }

  /**
   * Starts the replicas that the store holds, and on a founding node the cluster's first ones.
   * Blocks.
   */
  void startStoredReplicas(boolean founding) {
    Map<Integer, ShardReplica> stored = new TreeMap<>();
    ShardReplica.openStored(shardContext)
        .forEach(replica -> stored.put(replica.getRoute().id(), replica));
    Set<Integer> createdIds = new HashSet<>();
    for (ShardDescriptor shard : context.map().getShards()) {
      if (founding
          && shard.version().equals(Version.INITIAL)
          && shard.rangeIndex() == 0
          && context.map().findRebuiltGroup(shard.id()) == null
          && shard.membership().contains(context.nodeId())
          && stored.values().stream()
              .noneMatch(replica -> isDescendant(replica.getRoute(), shard))) {
        createdIds.add(shard.id());
        if (!shard.isController()) {
          stored.computeIfAbsent(
              shard.id(), unused -> ShardReplica.open(shardContext, shard.toRoute()));
        }
      }
    }
    if (founding) {
      environment.store().flush();
    }
    stored.forEach(
        (shardId, replica) ->
            attachShard(replica, startGroup(shardId, replica, createdIds.contains(shardId))));

    Stream.concat(createdIds.stream(), context.replication().getStoredGroupIds().stream())
        .filter(context.map()::isControllerId)
        .max(Integer::compare)
        .ifPresent(groupId -> startController(groupId, createdIds.contains(groupId)).loadState());
  }

  /**
   * Starts a replica that copies its state from the group. Returns false if its range is not free
   * yet.
   */
  boolean startEmptyReplica(ShardDescriptor shard) {
    if (deletingGroupIds.contains(shard.id())
        || (shard.isController() ? controller != null : !isRangeFree(shard.toRoute()))) {
      return false;
    }
    LOG.info("Adding a replica of shard {}", shard.id());
    if (shard.isController()) {
      startController(shard.id(), false);
    } else {
      ShardReplica replica =
          ShardReplica.createEmpty(shardContext, shard.toRoute(), shard.rangeIndex());
      attachShard(replica, startGroup(shard.id(), replica, false));
    }
    return true;
  }

  /**
   * Deletes the log and the rows of a group that has removed this node. Does nothing during a
   * split, or a replay that may reach one.
   */
  void deleteReplica(int groupId) {
    removeReplica(groupId, context.replication()::deleteReplica);
  }

  /** Like {@link #deleteReplica} for a sealed shard, but keeps its log. */
  void deleteRows(int shardId) {
    removeReplica(shardId, context.replication()::stopSealedReplica);
  }

  private void removeReplica(int groupId, BiConsumer<Integer, Runnable> groupStopper) {
    ShardReplica shard = shards.get(groupId);
    if ((shard != null && (shard.isSplitting() || context.replication().isReplaying(groupId)))
        || !deletingGroupIds.add(groupId)) {
      return;
    }
    LOG.info("Deleting the replica of shard {}", groupId);
    shards.remove(groupId);
    groups.remove(groupId);
    groupStopper.accept(
        groupId,
        () -> {
          if (shard != null) {
            shard.delete(
                () -> {
                  directory.removeReplica(shard);
                  deletingGroupIds.remove(groupId);
                });
          } else if (controller != null && controller.getGroupId() == groupId) {
            controller.delete(() -> deletingGroupIds.remove(groupId));
            controller = null;
          } else {
            deletingGroupIds.remove(groupId);
          }
        });
    if (shard != null) {
      // The shard's queue may hold a split, which must not start a child of a deleted group.
      shard.close();
    }
  }

  /**
   * Keeps other replicas out of {@code route} until {@link #startRebuiltShard}. Returns false if it
   * is not free.
   */
  boolean reserveRange(ShardRoute route) {
    return isRangeFree(route) && reservedRoutes.putIfAbsent(route.id(), route) == null;
  }

  /**
   * Removes a closed shard whose rows belong to other shards now, and keeps its log. {@code
   * callback} may start those.
   */
  void removeConvertedReplica(int shardId, Runnable callback) {
    ShardReplica shard = requireNonNull(shards.remove(shardId));
    groups.remove(shardId);
    deletingGroupIds.add(shardId);
    context
        .replication()
        .stopSealedReplica(
            shardId,
            () -> {
              directory.removeReplica(shard);
              deletingGroupIds.remove(shardId);
              callback.run();
            });
  }

  /** Starts the shard whose first state a rebuild has stored. */
  void startRebuiltShard(ShardRow row) {
    reservedRoutes.remove(row.route().id());
    ShardReplica replica = ShardReplica.open(shardContext, row);
    attachShard(replica, startGroup(row.route().id(), replica, false));
  }

  private boolean isRangeFree(ShardRoute route) {
    return !directory.overlapsReplica(route)
        && reservedRoutes.values().stream()
            .noneMatch(
                reserved ->
                    reserved.startHash() < route.endHash()
                        && route.startHash() < reserved.endHash());
  }

  @Nullable ShardReplica findShard(int shardId) {
    return shards.get(shardId);
  }

  @Nullable ShardReplica findShardWithHash(long hash) {
    return shards.values().stream()
        .filter(shard -> shard.getRoute().containsHash(hash))
        .findFirst()
        .orElse(null);
  }

  @Nullable ReplicaGroup findGroup(int groupId) {
    return groups.get(groupId);
  }

  @Nullable ControllerReplica getController() {
    return controller;
  }

  /**
   * Returns whether the shard after {@code parent}, which its latest split created, has had a
   * leader. Until then, the parent's replicas from before the split are the child's other copies.
   */
  boolean hasEstablishedChild(ShardDescriptor parent) {
    return parent.rangeIndex() == 0
        || parent.endHash() == StreamHash.END
        || context.map().hasEstablishedShardAt(parent.endHash());
  }

  /**
   * Returns whether the lost log affects no group that may have this node as a member. It is false
   * while the map lacks the child of a split that a local replica has skipped by a snapshot.
   */
  boolean hasRecoveredFromLoss() {
    Set<Long> boundaryHashes = new HashSet<>(Set.of(StreamHash.END));
    for (ShardDescriptor shard : context.map().getShards()) {
      // The map of a restore can be later than the replicas, and omit the only ones with a state.
      boolean isRestoredHere =
          groups.containsKey(shard.id())
              && lostLog.getLoss(shard.id()).cause() == LogLoss.Cause.RESTORED;
      if ((lostLog.isCopy() || isRestoredHere || shard.membership().contains(context.nodeId()))
          && lostLog.affectsGroup(shard.id())) {
        return false;
      }
      boundaryHashes.add(shard.startHash());
    }
    return shards.values().stream()
            .allMatch(shard -> boundaryHashes.contains(shard.getRoute().endHash()))
        && context.map().getShards().stream()
            .allMatch(shard -> boundaryHashes.contains(shard.endHash()));
  }

  /** True if an identity file from the founding was restored beside a later store. */
  private static boolean isDescendant(ShardRoute route, ShardDescriptor shard) {
    return route.startHash() > shard.startHash() && route.startHash() < shard.endHash();
  }

  private ControllerReplica startController(int groupId, boolean create) {
    ControllerReplica replica =
        new ControllerReplica(
            context, groupId, environment.store(), environment.storeWriteExecutor());
    replica.attach(startGroup(groupId, replica, create));
    controller = replica;
    return replica;
  }

  private ReplicaGroup startGroup(
      int groupId, ReplicatedStateMachine stateMachine, boolean create) {
    ShardDescriptor known = context.map().findShard(groupId);
    ReplicaGroup group =
        context
            .replication()
            .startGroup(
                groupId,
                known == null ? List.of(context.nodeId()) : known.membership().voters(),
                stateMachine,
                create);
    groups.put(groupId, group);
    return group;
  }

  private void attachShard(ShardReplica replica, ReplicaGroup group) {
    int shardId = replica.getRoute().id();
    shards.put(shardId, replica);
    directory.addReplica(replica);
    replica.setRangeListener(
        new RangeListener() {
          @Override
          public void onSplit(long index, ShardReplica child, Runnable proceed) {
            startChild(shardId, index, child);
            // A store that held the split without the child's log would never replay the entry.
            log.whenDurable(log.getAppendedPosition(), proceed);
          }

          @Override
          public boolean isShardIdInUse(int childId) {
            return groups.containsKey(childId) || deletingGroupIds.contains(childId);
          }

          @Override
          public boolean isEntryDiscarded(long index) {
            return context.replication().getLogs().getCommittedPosition(shardId).index() < index;
          }

          @Override
          public void onRangeChanged() {
            directory.announceLeader(shardId);
          }
        });
    replica.attach(group);
  }

  private void startChild(int parentId, long splitIndex, ShardReplica child) {
    ShardRoute route = child.getRoute();
    LOG.info("Shard {} splits off shard {} at hash {}", parentId, route.id(), route.startHash());
    ReplicaGroup group =
        context
            .replication()
            .startChildGroup(parentId, splitIndex, route.id(), child.inheritsTerm(), child);
    groups.put(route.id(), group);
    attachShard(child, group);
    publishProvisionalDescriptor(child);
  }

  /**
   * Puts each child shard that the map lacks into it. A power loss can erase a new descriptor from
   * all maps. The voters that then receive the parent as a snapshot never apply the split, so
   * without a descriptor the child has no majority, and no leader to publish one.
   */
  void publishMissingDescriptors() {
    for (ShardReplica shard : shards.values()) {
      if (shard.getRangeIndex() > 0 && context.map().findShard(shard.getRoute().id()) == null) {
        publishProvisionalDescriptor(shard);
      }
    }
  }

  /** Lets clients and voters find a child before its first leader publishes a later version. */
  private void publishProvisionalDescriptor(ShardReplica child) {
    ShardRoute route = child.getRoute();
    Membership membership =
        requireNonNull(context.replication().getGroupStatus(route.id())).membership();
    if (!membership.voters().isEmpty()) {
      context
          .map()
          .mergeRecord(
              createDescriptor(Version.INITIAL, route.id(), membership, /* generation= */ 0));
    }
  }

  /** Returns a descriptor with the range of the local replica of {@code groupId}. */
  ShardDescriptor createDescriptor(
      Version version, int groupId, Membership membership, long generation) {
    ShardReplica shard = shards.get(groupId);
    return shard == null
        ? new ShardDescriptor(version, groupId, 0, 0, 0, membership, generation)
        : new ShardDescriptor(
            version,
            groupId,
            shard.getRoute().startHash(),
            shard.getRoute().endHash(),
            shard.getRangeIndex(),
            membership,
            generation);
  }
}
