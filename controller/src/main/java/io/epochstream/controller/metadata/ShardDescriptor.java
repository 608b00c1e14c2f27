package io.epochstream.controller.metadata;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.Membership;

/**
 * The committed range and members of a shard. Written by the shard's own leader.
 *
 * @param startHash constant for the life of the shard; a split only lowers {@code endHash}
 * @param rangeIndex the log index of the split that set the range, or 0
 * @param generation that of the {@link CommittedVoters}. It orders descriptors before {@code
 *     version}, because voters that were restored from before a move can reach any term
 * @param planVersion the version of the {@link ShardPlan} that the group has committed. It executes
 *     no earlier one
 */
public record ShardDescriptor(
    Version version,
    int id,
    long startHash,
    long endHash,
    long rangeIndex,
    Membership membership,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long generation,
    @JsonSetter(nulls = Nulls.SET) @JsonDeserialize(using = PlanVersionDeserializer.class)
        Version planVersion)
    implements MetadataRecord {
  public ShardDescriptor {
    planVersion = requireNonNullElse(planVersion, Version.INITIAL);
  }

  /** Describes a shard that has committed no plan. */
  public ShardDescriptor(
      Version version,
      int id,
      long startHash,
      long endHash,
      long rangeIndex,
      Membership membership,
      long generation) {
    this(version, id, startHash, endHash, rangeIndex, membership, generation, Version.INITIAL);
  }

  /** Describes a shard whose voters have never changed. */
  public ShardDescriptor(
      Version version,
      int id,
      long startHash,
      long endHash,
      long rangeIndex,
      Membership membership) {
    this(version, id, startHash, endHash, rangeIndex, membership, 0);
  }

  @Override
  public boolean isAfter(MetadataRecord previous) {
    ShardDescriptor other = (ShardDescriptor) previous;
    return generation != other.generation
        ? generation > other.generation
        : version.isAfter(other.version);
  }

  public ShardDescriptor withPlanVersion(Version value) {
    return new ShardDescriptor(
        version, id, startHash, endHash, rangeIndex, membership, generation, value);
  }

  public CommittedVoters toCommittedVoters() {
    return new CommittedVoters(membership.voters(), generation);
  }

  @JsonIgnore
  public boolean isController() {
    return endHash == 0;
  }

  /**
   * Returns whether this describes a split's child or a rebuilt shard that has not had a leader
   * yet.
   */
  public boolean hasProvisionalVersion() {
    return version.term() == 0 && rangeIndex > 0;
  }

  public ShardRoute toRoute() {
    return new ShardRoute(id, startHash, endHash, membership.voters());
  }
}
