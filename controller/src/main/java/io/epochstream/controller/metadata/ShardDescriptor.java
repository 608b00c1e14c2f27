package io.epochstream.controller.metadata;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.CommittedVoters;
import io.epochstream.replication.Membership;

/**
 * The committed range and members of a shard. Written by the shard's own leader.
 *
 * @param startHash constant for the life of the shard; a split only lowers {@code endHash}
 * @param rangeIndex the log index of the split that set the range, or 0
 * @param generation that of the {@link CommittedVoters}. It orders descriptors before {@code
 *     version}, because voters that were restored from before a move can reach any term
 */
public record ShardDescriptor(
    Version version,
    int id,
    long startHash,
    long endHash,
    long rangeIndex,
    Membership membership,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long generation)
    implements MetadataRecord {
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
    return (previous instanceof ShardDescriptor shard && shard.generation != generation)
        ? generation > shard.generation
        : version.isAfter(previous.version());
  }

  public CommittedVoters toCommittedVoters() {
    return new CommittedVoters(membership.voters(), generation, version.term());
  }

  /** Returns whether this describes a split's child that has not had a leader yet. */
  public boolean hasProvisionalVersion() {
    return version.equals(Version.INITIAL) && rangeIndex > 0;
  }

  public ShardRoute toRoute() {
    return new ShardRoute(id, startHash, endHash, membership.voters());
  }
}
