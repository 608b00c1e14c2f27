package io.epochstream.controller.metadata;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.CommittedVoters;
import io.epochstream.replication.ForcedRecovery;
import io.epochstream.replication.Membership;
import java.util.List;

/**
 * The committed range and members of a shard. Written by the shard's own leader.
 *
 * @param startHash constant for the life of the shard; a split only lowers {@code endHash}
 * @param rangeIndex the log index of the split that set the range, or 0
 * @param generation that of the {@link CommittedVoters}. It orders descriptors before {@code
 *     version}, because voters that were restored from before a move can reach any term
 * @param recoveries the group's forced recoveries, oldest first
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
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<ForcedRecovery> recoveries,
    @JsonSetter(nulls = Nulls.SET) Version planVersion)
    implements MetadataRecord {
  public ShardDescriptor {
    planVersion = requireNonNullElse(planVersion, Version.INITIAL);
  }

  /** Describes a shard without a forced recovery. */
  public ShardDescriptor(
      Version version,
      int id,
      long startHash,
      long endHash,
      long rangeIndex,
      Membership membership,
      long generation) {
    this(
        version,
        id,
        startHash,
        endHash,
        rangeIndex,
        membership,
        generation,
        List.of(),
        Version.INITIAL);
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
    if (generation != other.generation) {
      return generation > other.generation;
    } else if (recoveries.size() != other.recoveries.size()) {
      return recoveries.size() > other.recoveries.size();
    }
    return version.equals(other.version)
        ? sumRecoveryIds() > other.sumRecoveryIds()
        : version.isAfter(other.version);
  }

  public ShardDescriptor withRecoveries(List<ForcedRecovery> values) {
    return new ShardDescriptor(
        version,
        id,
        startHash,
        endHash,
        rangeIndex,
        membership,
        generation,
        List.copyOf(values),
        planVersion);
  }

  public ShardDescriptor withPlanVersion(Version value) {
    return new ShardDescriptor(
        version, id, startHash, endHash, rangeIndex, membership, generation, recoveries, value);
  }

  /**
   * Returns whether one descriptor has a move, a split or a forced recovery that a forced recovery
   * of the other one has lost.
   */
  boolean hasDivergedFrom(ShardDescriptor other) {
    boolean hasSameRecoveries =
        listRecoveriesMissingFrom(other).isEmpty()
            && other.listRecoveriesMissingFrom(this).isEmpty();
    return !hasSameRecoveries && !isAncestorOf(other) && !other.isAncestorOf(this);
  }

  /** Returns whether the first recovery that only {@code later} has knew all of this descriptor. */
  private boolean isAncestorOf(ShardDescriptor later) {
    List<ForcedRecovery> missing = later.listRecoveriesMissingFrom(this);
    if (missing.isEmpty()) {
      return false;
    }
    ForcedRecovery first = missing.get(0);
    // The leader may have recorded the recovery while a logged split was still queued.
    boolean isLoggedSplit =
        rangeIndex == later.rangeIndex && rangeIndex <= first.previous().index();
    return generation <= first.generation()
        && (rangeIndex <= first.rangeIndex() || isLoggedSplit)
        && listRecoveriesMissingFrom(later).stream()
            .allMatch(recovery -> recovery.term() <= first.previous().term());
  }

  private List<ForcedRecovery> listRecoveriesMissingFrom(ShardDescriptor other) {
    return recoveries.stream()
        .filter(recovery -> other.recoveries.stream().noneMatch(recovery::isEquivalentTo))
        .toList();
  }

  long sumRecoveryIds() {
    return recoveries.stream().mapToLong(ForcedRecovery::id).sum();
  }

  public CommittedVoters toCommittedVoters() {
    return new CommittedVoters(membership.voters(), generation, version.term(), recoveries);
  }

  /** Returns whether this describes a split's child that has not had a leader yet. */
  public boolean hasProvisionalVersion() {
    return version.equals(Version.INITIAL) && rangeIndex > 0;
  }

  public ShardRoute toRoute() {
    return new ShardRoute(id, startHash, endHash, membership.voters());
  }
}
