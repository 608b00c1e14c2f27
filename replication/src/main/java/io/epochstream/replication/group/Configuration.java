package io.epochstream.replication.group;

import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Set;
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
 */
public record Configuration(
    Membership membership,
    List<Integer> suspendedIds,
    List<Integer> promotableIds,
    List<Integer> promotedIds,
    long generation,
    PlanVersion planVersion) {
  public static final Configuration NONE = new Configuration(Membership.NONE);

  /** Drops the {@code suspendedIds} that are not voters, and sorts the others in voter order. */
  public Configuration {
    suspendedIds = membership.voters().stream().filter(suspendedIds::contains).toList();
    promotableIds = membership.learners().stream().filter(promotableIds::contains).toList();
    promotedIds = membership.voters().stream().filter(promotedIds::contains).toList();
  }

  /** Creates a configuration of generation 0, in which every learner is promotable. */
  public Configuration(Membership membership, List<Integer> suspendedIds) {
    this(membership, suspendedIds, membership.learners(), List.of(), 0, PlanVersion.INITIAL);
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
        planVersion);
  }

  public Configuration withPromotableIds(List<Integer> nodeIds) {
    return new Configuration(
        membership, suspendedIds, nodeIds, promotedIds, generation, planVersion);
  }

  public Configuration withPlanVersion(PlanVersion version) {
    return new Configuration(
        membership, suspendedIds, promotableIds, promotedIds, generation, version);
  }

  public Configuration withGeneration(long value) {
    return new Configuration(
        membership, suspendedIds, promotableIds, promotedIds, value, planVersion);
  }

  public boolean isSuspended(int nodeId) {
    return suspendedIds.contains(nodeId);
  }

  public void write(ByteBuf output) {
    membership.write(output);
    Membership.writeNodeIds(output, suspendedIds);
    Membership.writeNodeIds(output, promotableIds);
    Membership.writeNodeIds(output, promotedIds);
    Fields.writeVarLong(output, generation);
    Fields.writeVarLong(output, planVersion.term());
    Fields.writeVarLong(output, planVersion.sequence());
  }

  public static Configuration read(ByteBuf input) {
    return new Configuration(
        Membership.read(input),
        Membership.readNodeIds(input),
        Membership.readNodeIds(input),
        Membership.readNodeIds(input),
        Fields.readVarLong(input),
        new PlanVersion(Fields.readVarLong(input), Fields.readVarLong(input)));
  }
}
