package io.epochstream.controller.metadata;

import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.Membership;

/**
 * The committed range and members of a shard. Written by the shard's own leader.
 *
 * @param startHash constant for the life of the shard; a split only lowers {@code endHash}
 * @param rangeIndex the log index of the split that set the range, or 0
 */
public record ShardDescriptor(
    Version version, int id, long startHash, long endHash, long rangeIndex, Membership membership)
    implements MetadataRecord {
  /** Returns whether this describes a split's child that has not had a leader yet. */
  public boolean hasProvisionalVersion() {
    return version.equals(Version.INITIAL) && rangeIndex > 0;
  }

  public ShardRoute toRoute() {
    return new ShardRoute(id, startHash, endHash, membership.voters());
  }
}
