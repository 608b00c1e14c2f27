package io.epochstream.controller.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The range and voters that a shard should have. Written by the controller. A plan for a shard that
 * does not exist yet tells the owner of {@code startHash} to split there.
 *
 * @param weight the expected load, in hash values of average traffic
 * @param voters node ids, with the preferred leader first. None cancels a split, and hides the plan
 */
public record ShardPlan(
    Version version, int id, long startHash, long endHash, long weight, List<Integer> voters)
    implements MetadataRecord {
  public boolean isFulfilledBy(@Nullable ShardDescriptor shard) {
    return shard != null
        && shard.endHash() == endHash
        && shard.membership().voters().equals(voters)
        && shard.membership().learners().isEmpty();
  }

  boolean cancelsSplit() {
    return voters.isEmpty();
  }
}
