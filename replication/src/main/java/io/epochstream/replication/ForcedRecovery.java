package io.epochstream.replication;

import java.util.List;

/**
 * Identifies the history that a forced recovery started in one group. The group's first leader in
 * the forced term adds it to the cluster map. A move or a split that the recovery has lost has a
 * higher generation or range index than this record, in a map that lacks this record.
 *
 * @param id random, because two recoveries from one backup reach the same terms
 * @param timeMs the leader's wall clock. It only selects which of two histories stops
 * @param term the leader's term
 * @param previous the last entry before {@code term}
 * @param voterIds the committed voters of the leader's log
 * @param logGeneration the generation of {@code voterIds}
 * @param generation the highest generation in the leader's log or map
 * @param rangeIndex the index of the latest split in the leader's state or map
 */
public record ForcedRecovery(
    long id,
    long timeMs,
    long term,
    LogPosition previous,
    List<Integer> voterIds,
    long logGeneration,
    long generation,
    long rangeIndex) {
  /**
   * Returns whether {@code other} describes the same recovery. A later leader repeats the record
   * with another id if the first one has not reached its map.
   */
  public boolean isEquivalentTo(ForcedRecovery other) {
    return id == other.id
        || ((isRepeated() || other.isRepeated())
            && term / Recovery.FORCED_TERM_INCREMENT
                == other.term / Recovery.FORCED_TERM_INCREMENT);
  }

  /** Returns whether an earlier leader had the forced term, and may have raised the generation. */
  boolean isRepeated() {
    return !Recovery.isForcedSince(previous.term(), term);
  }
}
