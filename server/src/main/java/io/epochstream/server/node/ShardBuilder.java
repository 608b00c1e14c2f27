package io.epochstream.server.node;

import static java.util.Objects.requireNonNull;

import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.Version;
import io.epochstream.core.ShardState;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.replica.GroupReplacer;
import io.epochstream.server.salvage.BackupRestorer;
import io.epochstream.server.salvage.Salvage;
import io.epochstream.server.salvage.SalvageRunner;
import io.epochstream.server.salvage.SealedSnapshots;
import io.epochstream.server.salvage.Steps;
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.store.RangeReassignment;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the first state of each rebuilt shard whose source this node has, and starts its replica.
 * A restart repeats the work from a sealed replica or a backup. It abandons that from a salvage,
 * and the next round of the rebuild replaces the shard again. Owned by the shard loop.
 */
final class ShardBuilder {
  private static final Logger LOG = LoggerFactory.getLogger(ShardBuilder.class);

  private final ControlContext context;
  private final NodeEnvironment environment;
  private final ShardContext shardContext;
  private final LocalReplicas replicas;
  private final GroupReplacer replacer;
  private final SalvageRunner salvages;
  private final SealedSnapshots snapshots;
  private final BackupRestorer restorer;
  private final Runnable progressListener;

  /** The new groups that are being written, and the sealed replicas that become such groups. */
  private final Set<Integer> busyGroupIds = new HashSet<>();

  private final Set<Integer> reportedGroupIds = new HashSet<>();

  ShardBuilder(
      ControlContext context,
      NodeEnvironment environment,
      ShardContext shardContext,
      LocalReplicas replicas,
      SalvageRunner salvages,
      SealedSnapshots snapshots,
      BackupRestorer restorer,
      Runnable progressListener) {
    this.snapshots = snapshots;
    this.context = context;
    this.environment = environment;
    this.shardContext = shardContext;
    this.replicas = replicas;
    this.salvages = salvages;
    this.restorer = restorer;
    this.progressListener = progressListener;
    replacer = context.replication().getReplacer();
  }

  boolean isBusy(int groupId) {
    return busyGroupIds.contains(groupId) || snapshots.isSaving(groupId);
  }

  /** Returns whether the rows of the sealed {@code replica} are saved, and otherwise saves them. */
  boolean saveRows(ShardReplica replica) {
    int groupId = replica.getRoute().id();
    if (snapshots.hasSnapshot(groupId)) {
      return true;
    }
    if (!replica.isSplitting() && !context.replication().isReplaying(groupId)) {
      snapshots.saveSnapshot(
          replica.getRoute(),
          replacer.hasState(groupId)
              ? next -> replica.writeCheckpoint(unused -> next.run())
              : Runnable::run);
    }
    return false;
  }

  /**
   * Returns whether this node is writing the shard {@code group}, or still has its source and will.
   */
  boolean isBuilding(Rebuild.Group group) {
    ShardDescriptor shard = context.map().findShard(group.id());
    if (isBusy(group.id())) {
      return true;
    } else if (shard == null
        || shard.isController()
        || !group.source().nodeIds().contains(context.nodeId())
        || !replacer.hasLog(group.id())
        || replicas.findGroup(group.id()) != null) {
      return false;
    }
    return switch (group.source().kind()) {
      case REPLICA -> hasSourceReplica(group);
      case SALVAGE -> shard.hasProvisionalVersion() && salvages.findRows(group) != null;
      case BACKUP, NONE -> shard.hasProvisionalVersion();
    };
  }

  /** Starts on each group of {@code rebuild} whose source is ready and whose range is free. */
  void buildShards(Rebuild rebuild) {
    for (Rebuild.Group group : rebuild.groups()) {
      reportAbandonedRestore(group);
      if (isBusy(group.id()) || !isBuilding(group)) {
        continue;
      }
      if (group.source().kind() == Rebuild.SourceKind.REPLICA) {
        convertReplica(rebuild, group.source());
      } else if (group.source().kind() == Rebuild.SourceKind.BACKUP) {
        Salvage.Rows source = restorer.pollRows(group);
        if (source != null && replicas.reserveRange(group.toDescriptor().toRoute())) {
          copyRows(rebuild, group, source, restorer.retainRows());
        }
      } else if (replicas.reserveRange(group.toDescriptor().toRoute())) {
        Salvage.Rows source =
            group.source().kind() == Rebuild.SourceKind.SALVAGE ? salvages.findRows(group) : null;
        copyRows(rebuild, group, source, salvages.retainRows());
      }
    }
  }

  /** A node that has lost its log may have built the shard before, so it must not do so again. */
  private void reportAbandonedRestore(Rebuild.Group group) {
    ShardDescriptor shard = context.map().findShard(group.id());
    if (group.source().kind() == Rebuild.SourceKind.BACKUP
        && group.source().nodeIds().contains(context.nodeId())
        && shard != null
        && shard.version().equals(Version.INITIAL)
        && !replacer.hasLog(group.id())
        && reportedGroupIds.add(group.id())) {
      LOG.error(
          "This node has lost its files while it restored shard {}. If that shard stays unavailable, run 'epochstream cluster rebuild --accept-data-loss', which restores it again",
          group.id());
    }
  }

  private boolean hasSourceReplica(Rebuild.Group group) {
    int sourceId = group.source().groupId();
    ShardReplica source = replicas.findShard(sourceId);
    return source != null
        && (!replacer.isStarted(sourceId) || replacer.hasState(sourceId))
        && replacer.summarizeLog(sourceId).last().equals(group.source().last())
        && source.getRoute().containsHash(group.startHash())
        && source.getRoute().containsHash(group.endHash() - 1);
  }

  /** Applies the rest of the sealed log, and gives the rows to the new shards as a split does. */
  private void convertReplica(Rebuild rebuild, Rebuild.Source source) {
    int sourceId = source.groupId();
    ShardReplica replica = requireNonNull(replicas.findShard(sourceId));
    if (isBusy(sourceId) || replica.isSplitting() || context.replication().isReplaying(sourceId)) {
      return;
    }
    List<Rebuild.Group> groups =
        rebuild.groups().stream()
            .filter(
                group ->
                    group.source().kind() == source.kind()
                        && group.source().groupId() == sourceId
                        && isBuilding(group))
            .toList();
    ShardRoute route = replica.getRoute();
    long convertedHashCount =
        groups.stream().mapToLong(group -> group.endHash() - group.startHash()).sum();
    // The conversion deletes the rows of the other hashes.
    if (convertedHashCount < route.endHash() - route.startHash() && !saveRows(replica)) {
      return;
    }
    busyGroupIds.add(sourceId);
    groups.forEach(group -> busyGroupIds.add(group.id()));
    replacer.detachStateMachine(sourceId);
    replica.stopFollowerReads();
    applyLog(
        replica,
        source.last().index(),
        () ->
            replica.writeCheckpoint(
                unused -> {
                  replica.close();
                  List<ShardRow> rows = new ArrayList<>();
                  replacer.whenDurable(
                      () ->
                          environment
                              .storeWriteExecutor()
                              .submit(
                                  () -> {
                                    ShardState state =
                                        requireNonNull(ShardRow.read(environment.store(), route))
                                            .state();
                                    groups.forEach(
                                        group -> rows.add(createRow(rebuild, group, state)));
                                    return RangeReassignment.reassignRows(
                                        environment.store(), route, rows);
                                  },
                                  deletions ->
                                      Steps.forEach(
                                          deletions,
                                          (deletion, next) ->
                                              Steps.repeat(
                                                  environment.storeWriteExecutor(),
                                                  deletion::runStep,
                                                  next),
                                          () ->
                                              replicas.removeConvertedReplica(
                                                  sourceId,
                                                  () -> {
                                                    busyGroupIds.remove(sourceId);
                                                    rows.forEach(this::startShard);
                                                  }))));
                }));
  }

  /** Skips a split, because the rebuild has already assigned the child's range. */
  private void applyLog(ShardReplica replica, long lastIndex, Runnable callback) {
    if (replica.getAppliedIndex() >= lastIndex) {
      callback.run();
      return;
    }
    long provenIndex = requireNonNull(replicas.findGroup(replica.getRoute().id())).getProvenIndex();
    replacer.readPayloads(
        replica.getRoute().id(),
        replica.getAppliedIndex() + 1,
        payloads -> {
          for (byte[] payload : payloads) {
            long index = replica.getAppliedIndex() + 1;
            byte[] entry =
                ShardReplica.findChildRoute(payload, replica.getRoute()) == null
                    ? payload
                    : new byte[0];
            if (index <= provenIndex) {
              replica.apply(index, entry);
            } else {
              replica.applyUnproven(index, entry);
            }
          }
          Steps.awaitApplied(context.loop(), replica, () -> applyLog(replica, lastIndex, callback));
        });
  }

  /** {@code release} runs once {@code source} is no longer needed. */
  private void copyRows(
      Rebuild rebuild, Rebuild.Group group, Salvage.@Nullable Rows source, Runnable release) {
    busyGroupIds.add(group.id());
    KeyValueStore store = environment.store();
    replacer.whenDurable(
        () ->
            environment
                .storeWriteExecutor()
                .submit(
                    () -> {
                      ShardRow stored =
                          source == null ? null : ShardRow.read(source.store(), source.route());
                      return createRow(
                          rebuild, group, stored == null ? new ShardState() : stored.state());
                    },
                    row -> {
                      // Without a source, the node's own store has no row in the range.
                      RangeReassignment.Copy copy =
                          new RangeReassignment.Copy(
                              source == null ? store : source.store(), store, row);
                      Steps.repeat(
                          environment.storeWriteExecutor(),
                          copy::runStep,
                          () -> {
                            release.run();
                            startShard(row);
                          });
                    }));
  }

  private ShardRow createRow(Rebuild rebuild, Rebuild.Group group, ShardState sourceState) {
    ShardState state = sourceState.copy();
    if (!group.lossless()) {
      state.recordDataLoss(new Random(rebuild.seed() + group.id()), rebuild.timeMs());
    } else if (!shardContext.precedesRestore(state)) {
      // Otherwise the source cluster has continued, and the first leader logs these entries.
      state.clearUnprovenEntries();
    }
    return new ShardRow(
        group.toDescriptor().toRoute(), Rebuild.STATE_INDEX, Rebuild.STATE_INDEX, state);
  }

  private void startShard(ShardRow row) {
    LOG.info("Shard {} starts from its rebuilt state", row.route().id());
    busyGroupIds.remove(row.route().id());
    replicas.startRebuiltShard(row);
    progressListener.run();
  }
}
