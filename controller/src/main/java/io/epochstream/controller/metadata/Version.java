package io.epochstream.controller.metadata;

import io.epochstream.replication.group.PlanVersion;

/**
 * Orders the values of one {@link MetadataRecord} key. Only the leader of one Raft group writes a
 * key, so a version never has two values.
 *
 * @param term the writer's Raft term
 */
public record Version(long term, long sequence) {
  public static final Version INITIAL = new Version(0, 0);
  private static final int SEQUENCE_BITS = 24;

  private static final int GENERATION_SHIFT = 36;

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
    return new Version(Math.max(term, leaderTerm), sequence + 1);
  }

  /**
   * Returns the term with which a controller writes. Its generation outranks its Raft term, because
   * replaced voters that run on old disks can reach any term.
   */
  public static long computeControllerTerm(long generation, long raftTerm) {
    return (generation << GENERATION_SHIFT) + raftTerm;
  }

  /**
   * Returns whether a controller of an earlier generation than that of {@code controllerTerm} wrote
   * this.
   */
  public boolean predatesGeneration(long controllerTerm) {
    return term >> GENERATION_SHIFT < controllerTerm >> GENERATION_SHIFT;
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
