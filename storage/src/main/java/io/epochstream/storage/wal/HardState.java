package io.epochstream.storage.wal;

/** A replica's current term, and the id of the node that it voted for in that term. */
public record HardState(long term, int votedFor) {
  public static final int NO_VOTE = -1;
  public static final HardState INITIAL = new HardState(0, NO_VOTE);
}
