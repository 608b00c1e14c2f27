package io.epochstream.replication.raft;

import io.epochstream.replication.group.BootWitness;
import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LostLog;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.replication.log.CatchUpThrottle;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.peer.ArbiterExchange;
import io.epochstream.replication.peer.PeerTransport;
import io.epochstream.replication.peer.PressureExchange;
import io.epochstream.replication.peer.SlowNodeDetector;
import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.wal.WriteAheadLog;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** What all replicas of one node share. Owned by the shard loop. */
public record NodeContext(
    int nodeId,
    int replicationFactor,
    EventLoop loop,
    WriteAheadLog wal,
    PeerTransport transport,
    CatchUpThrottle throttle,
    PressureExchange pressure,
    SlowNodeDetector slowNodes,
    IntFunction<CommittedVoters> publishedVoters,
    IntFunction<List<Integer>> publishedLearners,
    Map<Integer, CommittedVoters> reportedVotersByGroup,
    LostLog lostLog,
    BootWitness witness,
    ArbiterExchange arbiters,
    IntFunction<String> machineNames,
    ReplicationSettings settings) {
  private static final int SHORT_DELAY_DIVISOR = 10;

  /** Returns the latest voters of {@code groupId} that the cluster map or a peer has reported. */
  public CommittedVoters getLatestVoters(int groupId) {
    CommittedVoters published = publishedVoters.apply(groupId);
    CommittedVoters reported = reportedVotersByGroup.getOrDefault(groupId, CommittedVoters.NONE);
    return reported.supersedes(published.generation()) ? reported : published;
  }

  public void recordVoters(int groupId, CommittedVoters voters) {
    if (voters.generation() > getLatestVoters(groupId).generation()) {
      reportedVotersByGroup.put(groupId, voters);
    }
  }

  /** Returns whether {@code log} lacks a committed change of its group's voters. */
  public boolean isSuperseded(ReplicaLog log) {
    return getLatestVoters(log.getGroupId()).supersedes(log.getConfiguration().generation());
  }

  /** Stores the term of {@code log}, and lets the witness cover its vote. */
  void saveTerm(ReplicaLog log, long term, int votedFor) {
    witness.advanceTerm(log.getGroupId(), term);
    log.saveTerm(term, votedFor);
  }

  public boolean isCopied(int groupId) {
    return lostLog.getLoss(groupId).cause().mayBeCopy();
  }

  public boolean isRestored(int groupId) {
    return lostLog.getLoss(groupId).cause() == LogLoss.Cause.RESTORED;
  }

  boolean sharesMachine(int firstId, int secondId) {
    return machineNames.apply(firstId).equals(machineNames.apply(secondId));
  }

  public boolean isDiskStalled() {
    return wal.getSyncDelayNanos() > settings.diskStallTimeout().toNanos();
  }

  public boolean isReachable(int memberId) {
    return memberId == nodeId || transport.isAlive(memberId);
  }

  public boolean isMutuallyReachable(int memberId) {
    return memberId == nodeId || transport.isMutuallyReachable(memberId);
  }

  public boolean hasFailed(int memberId) {
    return transport.getUnreachableNanos(memberId) > settings.failureTimeout().toNanos();
  }

  /**
   * A node that has exited loses little by an early suspension, because it must recover before it
   * can replace anyone. A shutdown is the last chance to suspend before a restart.
   */
  boolean isSuspensionDue(int voterId, boolean shuttingDown) {
    long delayNanos = settings.suspensionDelay().toNanos();
    if (shuttingDown || transport.hasExited(voterId)) {
      delayNanos /= SHORT_DELAY_DIVISOR;
    }
    return transport.getUnreachableNanos(voterId) > delayNanos;
  }

  public List<Integer> listUnreachableVoters(Membership membership) {
    return membership.voters().stream().filter(voterId -> !isReachable(voterId)).toList();
  }

  /**
   * Returns whether the group has any work on suspensions. A voter that is unreachable for less
   * than {@code failureTimeout} causes none, so that a failover or a reconnection adds no messages.
   */
  boolean hasFailedOrSuspendedVoter(Configuration configuration) {
    for (int voterId : configuration.membership().voters()) {
      if (hasFailed(voterId)) {
        return true;
      }
    }
    return !configuration.suspendedIds().isEmpty();
  }
}
