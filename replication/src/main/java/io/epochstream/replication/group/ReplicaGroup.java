package io.epochstream.replication.group;

/** This node's replica of one Raft group. All calls and callbacks are on the shard loop. */
public interface ReplicaGroup {
  /**
   * Appends {@code entry} to the log. It must not be empty, which marks the start of a term. Valid
   * between {@link ReplicatedStateMachine#onLeadershipGained} and {@link
   * ReplicatedStateMachine#onLeadershipLost}.
   *
   * <p>Within that interval the applied entries are exactly a prefix of the proposed ones, in order
   * and as the same array instances. If an entry cannot be appended, leadership is reported lost.
   * Entries still unapplied at that point may or may not commit. The caller keeps at most {@link
   * #MAX_UNAPPLIED_PROPOSALS} entries unapplied.
   */
  void propose(byte[] entry);

  /**
   * On the leader, returns the time for which a deposed leader may still write new proposals to its
   * own log, or 0. Such an entry never commits.
   */
  default long getPredecessorLeaseNanos() {
    return 0;
  }

  /**
   * Runs {@code task} when the node next writes its log and sends entries, and never inline. An
   * idle node does so at once, and a busy one every few milliseconds. A caller that proposes only
   * from such tasks shares one fsync and one packet per peer with all other groups.
   */
  void whenBatchDue(Runnable task);

  /**
   * Returns the latest time that the wall clocks of a majority of the voters have reached, or the
   * local time until a majority of them is known.
   */
  long getMajorityWallClockMs();

  /** Returns a new array with the wall clock of each voter, or 0 where it is unknown. */
  default long[] getVoterWallClocksMs() {
    return new long[] {getMajorityWallClockMs()};
  }

  /**
   * After a declared restore, returns an index that the source cluster has provably committed. That
   * cluster may have replaced the later entries, although this one commits them.
   */
  default long getProvenIndex() {
    return Long.MAX_VALUE;
  }

  /** Returns how far a leader must slow down for the other voters. */
  default Pressure getFollowerPressure() {
    return Pressure.NONE;
  }

  /**
   * Runs {@code callback} once a majority has confirmed, after this call, that this replica leads.
   * The callback is dropped if leadership is lost first. Concurrent calls share a round trip, and
   * callbacks run in call order.
   */
  void confirmLeadership(Runnable callback);

  /**
   * Returns whether another node leads, and this replica applies entries soon after they commit.
   */
  boolean isCurrentFollower();

  /**
   * On a follower, runs {@code callback} once every entry that was committed before this call has
   * been passed to {@link ReplicatedStateMachine#apply}. The callback may be dropped if the replica
   * does not remain a follower, so the caller needs a timeout.
   */
  void awaitReadIndex(Runnable callback);

  /**
   * Passes {@code report} to {@link ReplicatedStateMachine#onFollowerReport} of the leader, or
   * loses it.
   */
  default void sendReportToLeader(byte[] report) {}

  /** {@code SalvagedLog.findProvenCommit} relies on this limit, so it must not decrease. */
  int MAX_UNAPPLIED_PROPOSALS = 64;
}
