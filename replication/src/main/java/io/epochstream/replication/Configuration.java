package io.epochstream.replication;

import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The content of a membership entry. Only this module sees suspensions: for placement and routing,
 * a suspended voter is an ordinary one.
 *
 * @param suspendedIds the voters that count in no {@link Quorum}
 * @param suspensionTerm the term in which {@code suspendedIds} was written, or 0 if it is empty
 * @param promotableIds the learners that the next entry may make voters. No other learner can
 *     campaign, so {@link ProbeReplies} awaits only these
 * @param generation rises with each change of the set of voters; see {@link CommittedVoters}
 * @param restoreIds one random id for each recent possible restore, oldest first. A log that has
 *     the last id of another one was written after that restore
 * @param planVersion the plan that later changes of {@code membership} follow
 */
record Configuration(
    Membership membership,
    List<Integer> suspendedIds,
    long suspensionTerm,
    List<Integer> promotableIds,
    long generation,
    List<Long> restoreIds,
    PlanVersion planVersion) {
  private static final int MAX_RESTORE_ID_COUNT = 8;
  private static final int RESTORE_ID_RANDOM_BITS = 40;

  static final Configuration NONE = new Configuration(Membership.NONE);

  /** Drops the {@code suspendedIds} that are not voters, and sorts the others in voter order. */
  Configuration {
    suspendedIds = membership.voters().stream().filter(suspendedIds::contains).toList();
    suspensionTerm = suspendedIds.isEmpty() ? 0 : suspensionTerm;
    promotableIds = membership.learners().stream().filter(promotableIds::contains).toList();
  }

  /** Creates a configuration of generation 0, in which every learner is promotable. */
  Configuration(Membership membership, List<Integer> suspendedIds, long suspensionTerm) {
    this(
        membership,
        suspendedIds,
        suspensionTerm,
        membership.learners(),
        0,
        List.of(),
        PlanVersion.INITIAL);
  }

  Configuration(Membership membership) {
    this(membership, List.of(), 0);
  }

  /** Returns the configuration that the leader of {@code term} appends after this one. */
  Configuration createSuccessor(Membership next, List<Integer> nextSuspendedIds, long term) {
    boolean sameVoters = Set.copyOf(next.voters()).equals(Set.copyOf(membership.voters()));
    return new Configuration(
        next,
        nextSuspendedIds,
        term,
        promotableIds,
        sameVoters ? generation : generation + 1,
        restoreIds,
        planVersion);
  }

  Configuration withPromotableIds(List<Integer> nodeIds) {
    return new Configuration(
        membership, suspendedIds, suspensionTerm, nodeIds, generation, restoreIds, planVersion);
  }

  Configuration withPlanVersion(PlanVersion version) {
    return new Configuration(
        membership, suspendedIds, suspensionTerm, promotableIds, generation, restoreIds, version);
  }

  Configuration withGeneration(long value) {
    return new Configuration(
        membership, suspendedIds, suspensionTerm, promotableIds, value, restoreIds, planVersion);
  }

  /** Adds {@code value} to {@code restoreIds}. */
  Configuration withRestoreId(long value) {
    List<Long> ids = new ArrayList<>(restoreIds);
    if (ids.size() == MAX_RESTORE_ID_COUNT) {
      ids.remove(0);
    }
    ids.add(value);
    return withRestoreIds(ids);
  }

  Configuration withRestoreIds(List<Long> ids) {
    return new Configuration(
        membership,
        suspendedIds,
        suspensionTerm,
        promotableIds,
        generation,
        List.copyOf(ids),
        planVersion);
  }

  /**
   * Returns an id with the next sequence number in its high bits, and otherwise {@code randomBits}.
   */
  long createRestoreId(long randomBits) {
    return (getRestoreCount() + 1) << RESTORE_ID_RANDOM_BITS
        | randomBits >>> (Long.SIZE - RESTORE_ID_RANDOM_BITS);
  }

  private long getRestoreCount() {
    return getLastRestoreId() >>> RESTORE_ID_RANDOM_BITS;
  }

  /** Returns false if the last id of {@code earlier} may have been dropped as too old. */
  boolean lacksRestoreIdOf(Configuration earlier) {
    return !earlier.restoreIds.isEmpty()
        && getRestoreCount() - earlier.getRestoreCount() < MAX_RESTORE_ID_COUNT
        && !restoreIds.contains(earlier.getLastRestoreId());
  }

  /** Returns 0 if {@code restoreIds} is empty. */
  long getLastRestoreId() {
    return restoreIds.isEmpty() ? 0 : restoreIds.get(restoreIds.size() - 1);
  }

  /** A forced recovery cancels all earlier suspensions, by the increment of its term. */
  boolean isSuspended(int nodeId, long currentTerm) {
    return suspendedIds.contains(nodeId) && !Recovery.isForcedSince(suspensionTerm, currentTerm);
  }

  void write(ByteBuf output) {
    membership.write(output);
    Membership.writeNodeIds(output, suspendedIds);
    Fields.writeVarLong(output, suspensionTerm);
    Membership.writeNodeIds(output, promotableIds);
    Fields.writeVarLong(output, generation);
    Fields.writeVarLong(output, restoreIds.size());
    restoreIds.forEach(id -> Fields.writeVarLong(output, id));
    Fields.writeVarLong(output, planVersion.term());
    Fields.writeVarLong(output, planVersion.sequence());
  }

  static Configuration read(ByteBuf input) {
    return readWithoutPlanVersion(input)
        .withPlanVersion(new PlanVersion(Fields.readVarLong(input), Fields.readVarLong(input)));
  }

  /** Reads the format of release 0.3.0. */
  static Configuration readWithoutPlanVersion(ByteBuf input) {
    Configuration configuration =
        readWithoutGeneration(input)
            .withPromotableIds(Membership.readNodeIds(input))
            .withGeneration(Fields.readVarLong(input));
    for (int remaining = Fields.readVarInt(input); remaining > 0; remaining--) {
      configuration = configuration.withRestoreId(Fields.readVarLong(input));
    }
    return configuration;
  }

  /** Reads the format of release 0.2.0. */
  static Configuration readWithoutGeneration(ByteBuf input) {
    return new Configuration(
        Membership.read(input), Membership.readNodeIds(input), Fields.readVarLong(input));
  }
}
