package io.epochstream.server.node;

import static java.util.Objects.requireNonNull;

import io.epochstream.controller.ChangePacer;
import io.epochstream.controller.ControlContext;
import io.epochstream.controller.MembershipSteps;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.metadata.Version;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.shard.ShardReplica;
import java.util.Comparator;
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

  PlanExecutor(ControlContext context, LocalReplicas replicas, ClusterMapFile mapFile) {
    this.context = context;
    this.replicas = replicas;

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
    ShardDescriptor known = context.map().findShard(status.shardId());
    if (known != null && known.version().term() > status.term()) {
      // If that term is from a lost history, this group could otherwise never publish again.
      context.replication().observeTerm(status.shardId(), known.version().term());
      return true;
    }
    ShardReplica shard = replicas.findShard(status.shardId());

    ShardDescriptor actual = publishDescriptor(status);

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
          .min(Comparator.comparingInt(ShardPlan::id))

          // After an undeclared restore, a plan can have the id of a running shard of another
          // range.
          .filter(child -> replicas.findGroup(child.id()) == null)
          .ifPresent(child -> shard.proposeSplit(child.id(), child.startHash()));
    } else if (Stream.concat(plan.voters().stream(), status.membership().voters().stream())
        .allMatch(nodeId -> context.map().findNode(nodeId) != null)) {
      Membership next = computeNextMembership(status, plan);
      if (next.learners().stream()
          .allMatch(
              nodeId ->
                  status.membership().contains(nodeId)
                      || admission.tryAdmitNode(nodeId, status.membership()))) {
        context.replication().changeMembership(status.shardId(), next);
      }
    }
    return true;
  }

  /** Drops the state for a group that this node does not lead. */
  void releaseGroup(int groupId) {
    pacer.resetGroup(groupId);
  }

  private Membership computeNextMembership(GroupStatus status, ShardPlan plan) {
    return MembershipSteps.computeNextStep(
        status.membership(),
        plan.voters(),
        nodeId -> requireNonNull(context.map().findNode(nodeId)).info().machine(),
        nodeId ->
            nodeId == context.nodeId() || context.replication().getPeers().isPeerAlive(nodeId),
        nodeId ->
            context.replication().getPeers().isPeerAlive(nodeId)
                && status.followerLag().getOrDefault(nodeId, Long.MAX_VALUE)
                    < Math.min(status.lastIndex(), ReplicaGroup.MAX_UNAPPLIED_PROPOSALS));
  }

  /**
   * Returns the group's actual descriptor, and puts it in the map unless the map has it or a later
   * one.
   */
  private ShardDescriptor publishDescriptor(GroupStatus status) {
    ShardDescriptor known = context.map().findShard(status.shardId());
    Version version = known == null ? Version.INITIAL : known.version();
    long generation =
        context.replication().getLogs().getCommittedVoters(status.shardId()).generation();

    Version planVersion =
        Version.from(context.replication().getLogs().getPlanVersion(status.shardId()));
    ShardDescriptor actual =
        replicas
            .createDescriptor(version, status.shardId(), status.membership(), generation)
            .withPlanVersion(planVersion);
    boolean superseded = known != null && known.rangeIndex() > actual.rangeIndex();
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
                  .withPlanVersion(planVersion));
    }
    return actual;
  }
}
