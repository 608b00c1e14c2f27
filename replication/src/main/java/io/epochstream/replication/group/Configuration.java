package io.epochstream.replication.group;

import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The content of a membership entry. Only this module sees suspensions: for placement and routing,
 * a suspended voter is an ordinary one.
 *
 * @param suspendedIds the voters that count in no {@link Quorum}
 * @param promotableIds the learners that the next entry may make voters. No other learner can
 *     campaign, so {@code ProbeReplies} awaits only these
 * @param promotedIds the voters that were learners of this group. Each has therefore had a log that
 *     names it, unlike a voter that has yet to apply the split that created the group
 * @param generation rises with each change of the set of voters; see {@link CommittedVoters}
 * @param planVersion the plan that later changes of {@code membership} follow
 * @param arbiter can revoke the suspensions
 */
public record Configuration(
    Membership membership,
    List<Integer> suspendedIds,
    List<Integer> promotableIds,
    List<Integer> promotedIds,
    long generation,
    PlanVersion planVersion,
    Arbiter arbiter) {
  public static final Configuration NONE = new Configuration(Membership.NONE);

  /** No node has this id. It ends the encoded {@code suspendedIds} if an arbiter follows them. */
  private static final int ARBITER_MARK = 0;

  /** Drops the {@code suspendedIds} that are not voters, and sorts the others in voter order. */
  public Configuration {
    suspendedIds = membership.voters().stream().filter(suspendedIds::contains).toList();
    promotableIds = membership.learners().stream().filter(promotableIds::contains).toList();
    promotedIds = membership.voters().stream().filter(promotedIds::contains).toList();
    arbiter = suspendedIds.isEmpty() ? Arbiter.NONE : arbiter;
  }

  /** Creates a configuration of generation 0, in which every learner is promotable. */
  public Configuration(Membership membership, List<Integer> suspendedIds) {
    this(
        membership,
        suspendedIds,
        membership.learners(),
        List.of(),
        0,
        PlanVersion.INITIAL,
        Arbiter.NONE);
  }

  public Configuration(Membership membership) {
    this(membership, List.of());
  }

  /** Returns the configuration that a leader appends after this one. */
  public Configuration createSuccessor(Membership next, List<Integer> nextSuspendedIds) {
    boolean sameVoters = Set.copyOf(next.voters()).equals(Set.copyOf(membership.voters()));
    return new Configuration(
        next,
        nextSuspendedIds,
        promotableIds,
        Stream.concat(promotedIds.stream(), membership.learners().stream()).toList(),
        sameVoters ? generation : generation + 1,
        planVersion,
        arbiter);
  }

  public Configuration withSuspensions(List<Integer> nodeIds, Arbiter nextArbiter) {
    return new Configuration(
        membership, nodeIds, promotableIds, promotedIds, generation, planVersion, nextArbiter);
  }

  /** Drops the suspensions if they have an arbiter that does not meet {@code isValid}. */
  public Configuration filterSuspensions(Predicate<Arbiter> isValid) {
    return arbiter.isNone() || isValid.test(arbiter) ? this : withSuspensions(List.of(), arbiter);
  }

  public Configuration withPromotableIds(List<Integer> nodeIds) {
    return new Configuration(
        membership, suspendedIds, nodeIds, promotedIds, generation, planVersion, arbiter);
  }

  public Configuration withPlanVersion(PlanVersion version) {
    return new Configuration(
        membership, suspendedIds, promotableIds, promotedIds, generation, version, arbiter);
  }

  public Configuration withGeneration(long value) {
    return new Configuration(
        membership, suspendedIds, promotableIds, promotedIds, value, planVersion, arbiter);
  }

  public boolean isSuspended(int nodeId) {
    return suspendedIds.contains(nodeId);
  }

  public void write(ByteBuf output) {
    membership.write(output);
    if (arbiter.isNone()) {
      Membership.writeNodeIds(output, suspendedIds);
    } else {
      Membership.writeNodeIds(
          output, Stream.concat(suspendedIds.stream(), Stream.of(ARBITER_MARK)).toList());
      Fields.writeVarLong(output, arbiter.nodeId());
      Fields.writeVarLong(output, arbiter.token());
    }
    Membership.writeNodeIds(output, promotableIds);
    Membership.writeNodeIds(output, promotedIds);
    Fields.writeVarLong(output, generation);
    Fields.writeVarLong(output, planVersion.term());
    Fields.writeVarLong(output, planVersion.sequence());
  }

  public static Configuration read(ByteBuf input) {
    Membership membership = Membership.read(input);
    List<Integer> suspendedIds = Membership.readNodeIds(input);
    Arbiter arbiter =
        suspendedIds.contains(ARBITER_MARK)
            ? new Arbiter(Fields.readVarInt(input), Fields.readVarLong(input))
            : Arbiter.NONE;
    return new Configuration(
        membership,
        suspendedIds,
        Membership.readNodeIds(input),
        Membership.readNodeIds(input),
        Fields.readVarLong(input),
        new PlanVersion(Fields.readVarLong(input), Fields.readVarLong(input)),
        arbiter);
  }
}
