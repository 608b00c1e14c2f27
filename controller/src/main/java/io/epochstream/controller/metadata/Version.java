package io.epochstream.controller.metadata;

import io.epochstream.replication.PlanVersion;

/**
 * Orders the values of one {@link MetadataRecord} key. Only the leader of one Raft group writes a
 * key, so a version never has two values.
 *
 * @param term the writer's Raft term
 */
public record Version(long term, long sequence) {
  public static final Version INITIAL = new Version(0, 0);
  private static final int SEQUENCE_BITS = 24;

  /** Exceeds any Raft term. */
  private static final long OFFLINE_TERM_STEP = 1L << 30;

  public static Version from(PlanVersion version) {
    return new Version(version.term(), version.sequence());
  }

  public PlanVersion toPlanVersion() {
    return new PlanVersion(term, sequence);
  }

  /** Returns the successor that the leader of {@code leaderTerm} writes. */
  public Version createSuccessor(long leaderTerm) {
    return new Version(term + Math.max(0, leaderTerm - toLeaderTerm()), sequence + 1);
  }

  /** Returns the term of the last leader that wrote the record, without the offline rewrites. */
  public long toLeaderTerm() {
    return term % OFFLINE_TERM_STEP;
  }

  /**
   * Returns the version of a record that was rewritten offline. It follows every version that a
   * leader wrote before, including those that this copy of the map lacks.
   */
  public Version createOfflineSuccessor() {
    return new Version(term + OFFLINE_TERM_STEP, sequence);
  }

  /** Returns a number that orders versions as {@link #isAfter} does. */
  long toRank() {
    return (term << SEQUENCE_BITS) + sequence;
  }

  public boolean isAfter(Version other) {
    return term != other.term ? term > other.term : sequence > other.sequence;
  }
}
