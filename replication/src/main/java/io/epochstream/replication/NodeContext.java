package io.epochstream.replication;

import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.wal.WriteAheadLog;
import java.util.List;
import java.util.function.IntFunction;

/** What all replicas of one node share. Owned by the shard loop. */
record NodeContext(
    int nodeId,
    int replicationFactor,
    EventLoop loop,
    WriteAheadLog wal,
    PeerTransport transport,
    CatchUpThrottle throttle,
    PressureExchange pressure,
    IntFunction<List<Integer>> publishedVoters,
    LostLog lostLog,
    ReplicationSettings settings) {
  /** A move may remove one voter before it promotes the successor. */
  int getMinVoterCount() {
    return Math.max(1, replicationFactor - 1);
  }

  boolean isDiskStalled() {
    return wal.getSyncDelayNanos() > settings.diskStallTimeout().toNanos();
  }

  boolean isReachable(int memberId) {
    return memberId == nodeId || transport.isAlive(memberId);
  }

  List<Integer> listUnreachableVoters(Membership membership) {
    return membership.voters().stream().filter(voterId -> !isReachable(voterId)).toList();
  }

  /**
   * Returns whether the group has any work on suspensions. A voter that is unreachable for less
   * than {@code failureTimeout} causes none, so that a failover or a reconnection adds no messages.
   */
  boolean hasFailedOrSuspendedVoter(Configuration configuration) {
    for (int voterId : configuration.membership().voters()) {
      if (transport.getUnreachableNanos(voterId) > settings.failureTimeout().toNanos()) {
        return true;
      }
    }
    return !configuration.suspendedIds().isEmpty();
  }
}
