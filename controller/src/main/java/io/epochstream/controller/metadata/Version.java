package io.epochstream.controller.metadata;

/**
 * Orders the values of one {@link MetadataRecord} key. Only the leader of one Raft group writes a
 * key, so a version never has two values.
 *
 * @param term the writer's Raft term
 */
public record Version(long term, long sequence) {
  public static final Version INITIAL = new Version(0, 0);
  private static final int SEQUENCE_BITS = 24;

  /** Returns the successor that the leader of {@code leaderTerm} writes. */
  public Version createSuccessor(long leaderTerm) {
    return new Version(Math.max(term, leaderTerm), sequence + 1);
  }

  /** Returns a number that orders versions as {@link #isAfter} does. */
  long toRank() {
    return (term << SEQUENCE_BITS) + sequence;
  }

  public boolean isAfter(Version other) {
    return term != other.term ? term > other.term : sequence > other.sequence;
  }
}
