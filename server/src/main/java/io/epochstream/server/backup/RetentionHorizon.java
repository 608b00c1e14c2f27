package io.epochstream.server.backup;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import java.util.Map;

/** Decides which objects no restore to a time from the horizon on needs. */
final class RetentionHorizon {
  private final long horizonMs;

  /** For each hash, the base from which a restore to the horizon starts. */
  private final RangeMap<Long, BaseId> startingBases = TreeRangeMap.create();

  private final BaseIndex retainedBases;

  /** {@code bases} are all complete bases of a backup. */
  RetentionHorizon(List<BaseId> bases, long horizonMs) {
    this.horizonMs = horizonMs;
    bases.stream()
        .filter(base -> base.timeMs() <= horizonMs)
        .sorted()
        .forEachOrdered(base -> startingBases.put(base.getHashRange(), base));
    retainedBases = new BaseIndex(bases.stream().filter(base -> !isExpired(base)).toList());
  }

  /**
   * Returns whether later bases replace {@code base}, which may be incomplete, for all its hashes.
   */
  boolean isExpired(BaseId base) {
    RangeSet<Long> replaced = TreeRangeSet.create();
    startingBases
        .subRangeMap(base.getHashRange())
        .asMapOfRanges()
        .forEach(
            (range, starting) -> {
              if (starting.compareTo(base) > 0) {
                replaced.add(range);
              }
            });
    return replaced.encloses(base.getHashRange());
  }

  /**
   * Returns the bases from which the states of {@code hashes} start, or none if a hash has none.
   */
  List<BaseId> listStartingBases(Range<Long> hashes) {
    Map<Range<Long>, BaseId> bases = startingBases.subRangeMap(hashes).asMapOfRanges();
    return TreeRangeSet.create(bases.keySet()).encloses(hashes)
        ? List.copyOf(bases.values())
        : List.of();
  }

  /** Returns the bases with any of {@code hashes} that are not expired, oldest first. */
  List<BaseId> listRetainedBases(Range<Long> hashes) {
    return retainedBases.listBases(hashes);
  }

  /**
   * Returns the index through which the log of a shard has expired, which is {@link Long#MAX_VALUE}
   * if nothing of the shard is needed.
   */
  long getExpiredIndex(ShardHead head) {
    // The first of these is the shard's oldest base, unless a parent's base leads to its log.
    BaseId oldest =
        retainedBases.listBases(head.startHash()).stream()
            .filter(base -> base.shardId() <= head.shardId())
            .findFirst()
            .orElse(null);
    if (oldest == null) {
      return startingBases.get(head.startHash()) != null ? Long.MAX_VALUE : 0;
    }
    return oldest.shardId() == head.shardId() && oldest.timeMs() <= horizonMs ? oldest.index() : 0;
  }
}
