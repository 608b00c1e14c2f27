package io.epochstream.server.node;

import static java.util.Objects.requireNonNull;

import io.epochstream.controller.ChangePacer;
import io.epochstream.controller.ControlContext;
import io.epochstream.controller.MembershipSteps;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.metadata.Version;
import io.epochstream.replication.CommittedVoters;
import io.epochstream.replication.ForcedRecovery;
import io.epochstream.replication.GroupStatus;
import io.epochstream.replication.Membership;
import io.epochstream.replication.ReplicaGroup;
import io.epochstream.replication.ReplicationService;
import io.epochstream.shard.ShardReplica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A leader's part in placement: it publishes its group's descriptor, and carries out the planned
 * splits and moves.
 */
final class PlanExecutor {
  private final ControlContext context;
  private final LocalReplicas replicas;
  private final LearnerAdmission admission;
  private final ChangePacer pacer;
  private final ClusterMapFile mapFile;

  PlanExecutor(ControlContext context, LocalReplicas replicas, ClusterMapFile mapFile) {
    this.context = context;
    this.replicas = replicas;
    this.mapFile = mapFile;
    admission = new LearnerAdmission(context, mapFile);
    pacer =
        new ChangePacer(
            context.map(),
            context.loop().getRandom(),
            context.settings().planner().getChangeSpacing());
  }

  /**
   * Takes one step for a group that this node leads, and returns whether the group still differs
   * from its plan.
   */
  boolean advanceGroup(GroupStatus status) {
    ShardReplica shard = replicas.findShard(status.shardId());
    publishForcedRecovery(status);
    ShardDescriptor actual = publishDescriptor(status);
    // A repeated child would inherit the raised generation, and replace one that may be intact.
    if (ReplicationService.isForcedSince(0, status.term()) && !hasLostChild(actual)) {
      requireNonNull(replicas.findGroup(status.shardId())).supersedeLostMoves();
    }
    ShardPlan plan = context.map().findPlan(status.shardId());
    // The controller removes a node once no group can execute a plan that names it.
    if (plan != null && plan.version().isAfter(actual.planVersion())) {
      context.replication().changePlanVersion(status.shardId(), plan.version().toPlanVersion());
      return true;
    }
    if (plan == null
        || actual.planVersion().isAfter(plan.version())
        || plan.isFulfilledBy(actual)
        || plan.endHash() > actual.endHash()) {
      pacer.resetGroup(status.shardId());
      return false;
    }
    if (!replicas.hasEstablishedChild(actual)) {
      return true;
    }
    boolean moving =
        !status.membership().learners().isEmpty()
            || status.membership().voters().size() != plan.voters().size();
    if (!moving && !pacer.isChangeDue(plan, context.loop().nanoTime())) {
      return true;
    }
    // Splitting first halves the data that a move copies. The child must not inherit a move in
    // progress.
    if (shard != null && plan.endHash() < actual.endHash() && !moving) {
      context.map().getPlans().stream()
          .filter(
              child ->
                  child.startHash() > actual.startHash() && child.startHash() < actual.endHash())
          .filter(child -> !context.map().isPlanObsolete(child))
          .min(Comparator.comparingInt(ShardPlan::id))
          // After a forced recovery, a plan can have the id of a running shard of another range.
          .filter(child -> replicas.findGroup(child.id()) == null)
          .ifPresent(child -> shard.proposeSplit(child.id(), child.startHash()));
    } else if (Stream.concat(plan.voters().stream(), status.membership().voters().stream())
        .allMatch(nodeId -> context.map().findNode(nodeId) != null)) {
      Membership next = computeNextMembership(status, plan);
      if (next.learners().stream()
          .allMatch(
              nodeId -> status.membership().contains(nodeId) || admission.tryAdmitNode(nodeId))) {
        context.replication().changeMembership(status.shardId(), next);
      }
    }
    return true;
  }

  /** Drops the state for a group that this node does not lead. */
  void releaseGroup(int groupId) {
    pacer.resetGroup(groupId);
  }

  private boolean hasLostChild(ShardDescriptor parent) {
    return context.map().getShards().stream()
        .anyMatch(
            shard ->
                shard.startHash() > parent.startHash() && shard.startHash() < parent.endHash());
  }

  private Membership computeNextMembership(GroupStatus status, ShardPlan plan) {
    return MembershipSteps.computeNextStep(
        status.membership(),
        plan.voters(),
        nodeId -> requireNonNull(context.map().findNode(nodeId)).info().machine(),
        nodeId -> nodeId == context.nodeId() || context.replication().isPeerAlive(nodeId),
        nodeId ->
            context.replication().isPeerAlive(nodeId)
                && status.followerLag().getOrDefault(nodeId, Long.MAX_VALUE)
                    < Math.min(status.lastIndex(), ReplicaGroup.MAX_UNAPPLIED_PROPOSALS));
  }

  /** Adds a record to the group's descriptor if no earlier leader of the forced term has. */
  private void publishForcedRecovery(GroupStatus status) {
    ShardDescriptor known = context.map().findShard(status.shardId());
    // A new child inherits the forced term of its parent.
    if (known == null || known.hasProvisionalVersion()) {
      return;
    }
    long publishedTerm =
        known.recoveries().stream()
            .mapToLong(ForcedRecovery::term)
            .reduce(known.version().term(), Math::max);
    if (!ReplicationService.isForcedSince(publishedTerm, status.term())) {
      return;
    }
    ShardReplica shard = replicas.findShard(status.shardId());
    CommittedVoters voters = context.replication().getCommittedVoters(status.shardId());
    List<ForcedRecovery> recoveries = new ArrayList<>(known.recoveries());
    recoveries.add(
        new ForcedRecovery(
            context.loop().getRandom().nextLong(),
            context.loop().currentTimeMillis(),
            status.term(),
            context.replication().findPreviousTermEnd(status.shardId()),
            voters.nodeIds(),
            voters.generation(),
            Math.max(known.generation(), voters.generation()),
            Math.max(known.rangeIndex(), shard == null ? 0 : shard.getRangeIndex())));
    context.map().mergeRecord(known.withRecoveries(recoveries));
    // In a later task, so that one write covers all groups of this pass.
    context.loop().execute(() -> mapFile.saveChanges(() -> {}));
  }

  /**
   * Returns the group's actual descriptor, and puts it in the map unless the map has it or a later
   * one.
   */
  private ShardDescriptor publishDescriptor(GroupStatus status) {
    ShardDescriptor known = context.map().findShard(status.shardId());
    Version version = known == null ? Version.INITIAL : known.version();
    long generation = context.replication().getCommittedVoters(status.shardId()).generation();
    List<ForcedRecovery> recoveries = known == null ? List.of() : known.recoveries();
    Version planVersion = Version.from(context.replication().getPlanVersion(status.shardId()));
    ShardDescriptor actual =
        replicas
            .createDescriptor(version, status.shardId(), status.membership(), generation)
            .withPlanVersion(planVersion)
            .withRecoveries(recoveries);
    boolean superseded =
        known != null
            && ((version.term() > status.term() && known.generation() >= generation)
                || (known.rangeIndex() > actual.rangeIndex()
                    && !ReplicationService.isForcedSince(version.term(), status.term())));
    if (!superseded && (actual.hasProvisionalVersion() || !actual.equals(known))) {
      context
          .map()
          .mergeRecord(
              replicas
                  .createDescriptor(
                      version.createSuccessor(status.term()),
                      status.shardId(),
                      status.membership(),
                      generation)
                  .withPlanVersion(planVersion)
                  .withRecoveries(recoveries));
    }
    return actual;
  }
}
