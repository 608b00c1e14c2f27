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

/** One node's view of the liveness, speed and clocks of its peers. All calls are on the shard loop. */
public final class Peers {
  private final NodeContext node;

  Peers(NodeContext node) {
    this.node = node;
  }

  /**
   * Returns whether {@code nodeId}, which shares a group with this node, is connected and sending.
   */
  public boolean isPeerAlive(int nodeId) {
    return node.transport().isAlive(nodeId);
  }

  /** Returns whether this node tries to keep a session with {@code nodeId} and cannot reach it. */
  public boolean isPeerUnreachable(int nodeId) {
    return node.transport().getUnreachableNanos(nodeId) > 0;
  }

  /** Returns whether this node waits much longer for {@code nodeId} than for its other peers. */
  public boolean isPeerSlow(int nodeId) {
    return node.slowNodes().suspectsPeer(nodeId);
  }

  /**
   * Passes the id and the estimated wall clock, in milliseconds, of each peer that has sent one.
   */
  public void forEachPeerClock(BiConsumer<Integer, Long> action) {
    node.transport().forEachPeerClock(action);
  }

  /** Like {@link #forEachPeerClock}, and also passes the reported and the restored clocks. */
  public void forEachEstimatedClock(BiConsumer<Integer, Long> action) {
    node.transport().forEachEstimatedClock(action);
  }

  /** Sets the wall clock of {@code nodeId} as an earlier process has estimated it. */
  public void restorePeerClock(int nodeId, long timeMs) {
    node.transport().getClock(nodeId).recordReport(timeMs);
  }

  /** Keeps a session with {@code peerId} for the next 30 s, even if it shares no group. */
  public void retainPeer(int peerId) {
    node.transport().retainPeer(peerId);
  }

}
