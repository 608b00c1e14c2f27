package io.epochstream.server.node;

import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.runtime.Cancellable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Makes the set of local replicas follow the groups' memberships, and runs the {@link
 * PlanExecutor}. Each pass starts from the current state, so a crash or a lost message only delays
 * it. Owned by the shard loop.
 */
final class ReplicaReconciler {
  private static final long IDLE_INTERVAL_NANOS = 1_000_000_000;
  private static final long BUSY_INTERVAL_NANOS = 50_000_000;
  private static final int MAX_CONCURRENT_COPIES = 2;

  /**
   * A copy stops counting after this long, so that groups without a quorum cannot block the others.
   */
  private static final long COPY_SLOT_TIMEOUT_NANOS = 30_000_000_000L;

  private final ControlContext context;
  private final LocalReplicas replicas;
  private final LostLogFile lostLog;
  private final ClusterMapFile mapFile;
  private final PlanExecutor planExecutor;

  private final RebuildExecutor rebuilds;
  private final NodeBackup backup;
  private final UnlistedVoterNotifier voterNotifier;

  /** The groups that name this node in the map. */
  private final Map<Integer, ShardDescriptor> assignedGroups = new TreeMap<>();

  private final Map<Integer, Long> copyStartNanos = new HashMap<>();
  private final Set<Integer> confirmingGroupIds = new HashSet<>();

  /** The groups with an unanswered {@link ControlMessage.ConfirmAbsence}. */
  private final Set<Integer> absentGroupIds = new HashSet<>();

  /** The keys of {@link #assignedGroups} that the map's file is known to have. */
  private Set<Integer> savedGroupIds = new HashSet<>();

  private boolean savingMap;
  private Cancellable timer = () -> {};
  private boolean passRequested;
  private boolean closed;

  ReplicaReconciler(
      ControlContext context,
      LocalReplicas replicas,
      ClusterMapFile mapFile,
      LostLogFile lostLog,
      RebuildExecutor rebuilds,
      NodeBackup backup) {
    this.backup = backup;
    this.rebuilds = rebuilds;
    this.context = context;
    this.replicas = replicas;
    this.lostLog = lostLog;
    this.mapFile = mapFile;
    planExecutor = new PlanExecutor(context, replicas, mapFile);
    voterNotifier = new UnlistedVoterNotifier(context, replicas);
    context.map().getShards().forEach(this::onRecordChanged);
    context.map().addListener(this::onRecordChanged);
    context.replication().setPublishedVoterSource(this::getPublishedVoters);
    context.replication().setPublishedLearnerSource(this::getPublishedLearners);
    context.replication().setMembershipListener((groupId, membership) -> requestPass());

    requestPass();
  }

  /**
   * Returns whether each replica for which this node votes has recovered and counts in quorums, so
   * that another node may stop.
   */
  boolean isReady() {
    return assignedGroups.values().stream()
            .filter(this::isVoter)
            .allMatch(group -> replicas.findGroup(group.id()) != null)
        && context.replication().getGroupStatuses().stream()
            .filter(context::isVoterOrDiverged)
            .allMatch(this::isReplicaReady);
  }

  private boolean isReplicaReady(GroupStatus status) {
    int groupId = status.shardId();
    if (!status.takesPartInRaft()) {
      return false;
    } else if (status.leaderId() == 0) {
      // Streams need no controller. An election in progress may reveal a suspension, however.
      return groupId == context.map().getControllerId()
          && (status.role() == GroupStatus.Role.LEARNER
              || !context.replication().getLogs().isQuorumReachable(groupId));
    }
    return status.role() == GroupStatus.Role.LEARNER
        || context.replication().isCurrentVoter(groupId);
  }

  /**
   * Handles {@link ControlMessage.StartReplica}. The sender's log may be older than the map, so a
   * leader that answers overrules it.
   */
  void startRequestedReplica(ShardDescriptor group) {
    if (replicas.findGroup(group.id()) != null) {
      context.replication().suggestMembers(group.id(), group.membership().voters());
      return;
    }
    confirmRemoval(
        group.id(),
        reply -> {
          if (reply instanceof ControlMessage.Unavailable
              && replicas.findGroup(group.id()) == null
              && !context.map().isReplaced(group.id(), group.startHash(), group.endHash())
              && !rebuilds.awaitsSource(group.id())) {
            replicas.startEmptyReplica(group);
          }
        });
  }

  void close() {
    closed = true;
    timer.cancel();
  }

  private CommittedVoters getPublishedVoters(int groupId) {
    ShardDescriptor group = context.map().findShard(groupId);
    return group == null ? CommittedVoters.NONE : group.toCommittedVoters();
  }

  private List<Integer> getPublishedLearners(int groupId) {
    ShardDescriptor group = context.map().findShard(groupId);
    return group == null ? List.of() : group.membership().learners();
  }

  private boolean isVoter(ShardDescriptor group) {
    return group.membership().voters().contains(context.nodeId());
  }

  private void onRecordChanged(MetadataRecord record) {
    if (record instanceof ShardDescriptor group) {
      if (group.membership().contains(context.nodeId())) {
        assignedGroups.put(group.id(), group);
      } else {
        assignedGroups.remove(group.id());
        savedGroupIds.remove(group.id());
      }

      context.replication().suggestMembers(group.id(), group.membership().voters());
    }
    if (record instanceof Rebuild) {
      assignedGroups.keySet().removeIf(groupId -> context.map().findShard(groupId) == null);
      requestPass();
    } else if (!(record instanceof NodeRecord)
        && (assignedGroups.containsKey(record.id()) || replicas.findGroup(record.id()) != null)) {
      requestPass();
    }
  }

  void requestPass() {
    if (!passRequested && !closed) {
      passRequested = true;
      timer.cancel();
      timer = context.loop().schedule(0, this::runPass);
    }
  }

  private void runPass() {
    if (closed) {
      return;
    }
    boolean busy = rebuilds.runPass();
    replicas.publishMissingDescriptors();
    lostLog.deleteIfComplete();
    if (lostLog.isCopy()) {
      context.map().getShards().forEach(this::confirmAbsence);
    }
    busy |= startMissingReplicas();
    for (int groupId : context.replication().getStoredGroupIds()) {
      deleteIfRemoved(groupId);
    }
    for (GroupStatus status : context.replication().getGroupStatuses()) {
      if (status.leaderId() == context.nodeId()) {
        busy |= planExecutor.advanceGroup(status);
      } else {
        planExecutor.releaseGroup(status.shardId());
        voterNotifier.notifyVoters(status);
        deleteIfRemoved(status.shardId());
      }
    }
    passRequested = false;
    timer.cancel();
    timer =
        context.loop().schedule(busy ? BUSY_INTERVAL_NANOS : IDLE_INTERVAL_NANOS, this::runPass);
  }

  /**
   * Returns whether a replica is still missing. A voter starts at once, and a learner when a copy
   * slot is free.
   */
  private boolean startMissingReplicas() {
    long nowNanos = context.loop().nanoTime();
    copyStartNanos
        .entrySet()
        .removeIf(
            copy -> {
              GroupStatus status = context.replication().getGroupStatus(copy.getKey());
              return status == null
                  || status.role() != GroupStatus.Role.RECOVERING
                  || nowNanos - copy.getValue() > COPY_SLOT_TIMEOUT_NANOS;
            });
    boolean missing = false;
    for (ShardDescriptor group : List.copyOf(assignedGroups.values())) {

      if (replicas.findGroup(group.id()) == null) {
        if ((isVoter(group)
                || (copyStartNanos.size() < MAX_CONCURRENT_COPIES && requireSavedAssignment(group)))
            && !rebuilds.awaitsSource(group.id())
            && replicas.startEmptyReplica(group)) {
          copyStartNanos.put(group.id(), nowNanos);
        } else {
          missing = true;
        }
      }
    }
    return missing;
  }

  /**
   * Returns whether the map's file names this node in {@code group}, and otherwise saves it. Only
   * that tells a restore of volume snapshots to await a learner, whose state may be the latest.
   */
  private boolean requireSavedAssignment(ShardDescriptor group) {
    if (savedGroupIds.contains(group.id())) {
      return true;
    }
    if (!savingMap) {
      savingMap = true;
      Set<Integer> groupIds = new HashSet<>(assignedGroups.keySet());
      mapFile.saveAll(
          () -> {
            savingMap = false;
            savedGroupIds = groupIds;
            requestPass();
          });
    }
    return false;
  }

  /** Ends the loss of a copy for a group whose confirmed leader does not have this node. */
  private void confirmAbsence(ShardDescriptor group) {
    int groupId = group.id();
    if (!lostLog.affectsGroup(groupId)
        || replicas.findGroup(groupId) != null
        || !absentGroupIds.add(groupId)) {
      return;
    }
    context
        .client()
        .sendToLeader(
            context.map(),
            groupId,
            new ControlMessage.ConfirmAbsence(groupId, context.nodeId(), group.rangeIndex()),
            reply -> {
              absentGroupIds.remove(groupId);
              if (!closed && reply instanceof ControlMessage.Accepted) {
                lostLog.recordRecovery(groupId, () -> {});
              }
            });
  }

  /**
   * The map may be old, so only the group's confirmed leader can permit a deletion. If the local
   * log grows while the reply is in flight, the node may have been added again, and it asks anew.
   */
  private void deleteIfRemoved(int groupId) {
    if (assignedGroups.containsKey(groupId)
        || rebuilds.isReplaced(groupId)
        || !confirmingGroupIds.add(groupId)) {
      return;
    }
    long lastIndex = getLastIndex(groupId);
    confirmRemoval(
        groupId,
        reply -> {
          context.loop().schedule(IDLE_INTERVAL_NANOS, () -> confirmingGroupIds.remove(groupId));
          if (getLastIndex(groupId) != lastIndex) {
            return;
          }
          if (reply instanceof ControlMessage.Diverged diverged) {
            context.replication().recordDivergence(groupId, diverged.leaderId());
          } else if (reply instanceof ControlMessage.Accepted
              && !assignedGroups.containsKey(groupId)
              && !context.replication().getLogs().mayHoldLastCopy(groupId)
              && !backup.needsLog(groupId)) {
            replicas.deleteReplica(groupId);
          }
        });
  }

  private void confirmRemoval(int groupId, Consumer<ControlMessage> callback) {
    context
        .client()
        .sendToLeader(
            context.map(),
            groupId,
            new ControlMessage.ConfirmRemoval(
                groupId,
                context.nodeId(),
                context.replication().getLogs().getCommitHistory(groupId),
                context.replication().getLogs().getMinRemovalGeneration(groupId)),
            reply -> {
              if (!closed) {
                callback.accept(reply);
              }
            });
  }

  private long getLastIndex(int groupId) {
    GroupStatus status = context.replication().getGroupStatus(groupId);
    return status == null ? -1 : status.lastIndex();
  }
}
