package io.epochstream.replication;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.PlanVersion;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.raft.NodeContext;
import io.epochstream.replication.replica.Replica;
import java.util.Map;

/** Answers queries about the logs of one node's replicas. All calls are on the shard loop. */
public final class LocalLogs {
  private final NodeContext node;
  private final Map<Integer, Replica> replicas;

  LocalLogs(NodeContext node, Map<Integer, Replica> replicas) {
    this.node = node;
    this.replicas = replicas;
  }

  /** Returns the plan version that the started replica of {@code shardId} knows as committed. */
  public PlanVersion getPlanVersion(int shardId) {
    return requireNonNull(replicas.get(shardId)).getLog().getCommittedConfiguration().planVersion();
  }

  /** Returns the last membership in the log of the started {@code shardId}, committed or not. */
  public Membership getLatestMembership(int shardId) {
    return getStartedLog(shardId).getMembership();
  }

  /** Returns whether the started replica of {@code shardId} counts the vote of {@code nodeId}. */
  public boolean isActiveVoter(int shardId, int nodeId) {
    return getStartedLog(shardId).getQuorum().isActiveVoter(nodeId);
  }

  /** Returns the last voters that the started {@code shardId} knows to be committed. */
  public CommittedVoters getCommittedVoters(int shardId) {
    return getStartedLog(shardId).getCommittedVoters();
  }

  /** Returns whether this node reaches a quorum of the started {@code shardId}. */
  public boolean isQuorumReachable(int shardId) {
    return getStartedLog(shardId).getQuorum().isMetBy(node::isReachable);
  }

  /** Returns whether the replica of {@code shardId} may hold commits that its group lacks. */
  public boolean mayHoldLastCopy(int shardId) {
    Replica replica = replicas.get(shardId);
    return replica != null && replica.mayHoldLastCopy();
  }

  /**
   * Returns the lowest generation of a group that has removed this node after the last commit of
   * the local replica. It is 0 if that is unknown, because release 0.2.0 counted no generations.
   */
  public long getMinRemovalGeneration(int shardId) {
    Replica replica = replicas.get(shardId);
    CommittedVoters voters =
        replica == null ? CommittedVoters.NONE : replica.getLog().getCommittedVoters();
    boolean isVoter = voters.generation() > 0 && voters.nodeIds().contains(node.nodeId());
    return voters.generation() + (isVoter ? 1 : 0);
  }

  /**
   * Returns the last commit in the local log of {@code shardId}, or the origin without a replica.
   */
  public LogPosition getCommittedPosition(int shardId) {
    Replica replica = replicas.get(shardId);
    return replica == null
        ? LogPosition.ORIGIN
        : replica.getLog().getPosition(replica.getLog().getCommitIndex());
  }

  /** Returns the commits in the local log of {@code shardId}, which are none without a replica. */
  public CommitHistory getCommitHistory(int shardId) {
    Replica replica = replicas.get(shardId);
    return replica == null ? CommitHistory.EMPTY : replica.getLog().getCommitHistory();
  }

  /**
   * On a confirmed leader, returns whether the log contradicts {@code history} or is below {@code
   * minGeneration}.
   */
  public boolean hasLostCommit(int shardId, CommitHistory history, long minGeneration) {
    ReplicaLog log = getStartedLog(shardId);
    LogPosition last = history.findLastPosition();
    boolean contradicts =
        (last.index() >= log.getBaseIndex() && !log.contains(last))
            || log.getCommitHistory().contradicts(history);
    return contradicts || log.getConfiguration().generation() < minGeneration;
  }

  private ReplicaLog getStartedLog(int shardId) {
    Replica replica = replicas.get(shardId);
    checkArgument(replica != null, "shard %s is not started", shardId);
    return replica.getLog();
  }
}
