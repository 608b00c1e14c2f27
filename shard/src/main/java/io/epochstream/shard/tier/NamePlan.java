package io.epochstream.shard.tier;

import com.google.common.collect.ListMultimap;
import io.epochstream.core.tier.BlockLocation;
import io.epochstream.shard.store.NamePage;
import java.util.Set;

/**
 * What one object takes of one name.
 *
 * @param localParts by storage incarnation, the records that are offloaded for the first time
 * @param copiedBlocks the earlier blocks whose untrimmed records move to the new object
 * @param archives whether all records and rows of the name can then leave the disks
 */
record NamePlan(
    NamePage.Name name,
    ListMultimap<Long, CommitPart> localParts,
    Set<BlockLocation> copiedBlocks,
    boolean archives) {
  /** About the size of a stream's row and extents in a {@link StateBlock}. */
  private static final int MEMBER_BYTES = 256;

  long estimateBytes() {
    return localParts.values().stream().mapToLong(CommitPart::estimateBytes).sum()
        + copiedBlocks.stream().mapToLong(BlockLocation::decodedBytes).sum()
        + (long) MEMBER_BYTES * name.members().size();
  }

  boolean isEmpty() {
    return localParts.isEmpty() && copiedBlocks.isEmpty() && !archives;
  }
}
