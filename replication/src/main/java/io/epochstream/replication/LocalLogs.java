package io.epochstream.replication;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import com.google.common.net.HostAndPort;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.VersionRange;
import io.epochstream.replication.balance.LeadershipTransferScheduler;
import io.epochstream.replication.group.ChangeResult;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.log.GroupMetadata.State;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.LostLog;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.PlanVersion;
import io.epochstream.replication.group.Pressure;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.replication.group.ReplicatedStateMachine;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.replication.load.CpuTimes;
import io.epochstream.replication.load.LoopUtilization;
import io.epochstream.replication.load.StarvationDetector;
import io.epochstream.replication.log.CatchUpThrottle;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.peer.FailureDetector;
import io.epochstream.replication.peer.PeerMessage;
import io.epochstream.replication.peer.PeerTransport;
import io.epochstream.replication.peer.PressureExchange;
import io.epochstream.replication.peer.SlowNodeDetector;
import io.epochstream.replication.raft.Leadership;
import io.epochstream.replication.raft.NodeContext;
import io.epochstream.replication.recovery.TransferSource;
import io.epochstream.replication.replica.Checkpointer;
import io.epochstream.replication.replica.CommittedLog;
import io.epochstream.replication.replica.GroupReplacer;
import io.epochstream.replication.replica.Replica;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.wal.WriteAheadLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
