package io.epochstream.replication;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.replication.GroupMetadata.State;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.storage.wal.WriteAheadLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs all Raft groups of one node over one write-ahead log and one connection per peer. It is
 * constructed on the shard loop, and all calls and callbacks are on that loop.
 */
public final class ReplicationService {
  private static final int TICKS_PER_MAINTENANCE = 10;
  private static final long HANDOVER_TIMEOUT_NANOS = 2_000_000_000L;

  private final NodeContext node;
  private final Consumer<ShardLeader> leaderListener;
  private final Map<Integer, Replica> replicas = new TreeMap<>();
  private final Checkpointer checkpointer;
  private Cancellable tickTimer;
  private long tickCount;
  private boolean shuttingDown;

  /**
   * Starts the service with no groups.
   *
   * @param storeFlusher flushes the key-value store off the loop, then runs its argument on the
   *     loop
   * @param addresses returns the address of a node id, or null if it is not yet known
   * @param leaderListener receives each change of a local group's known leader. It names this node
   *     only after {@link ReplicatedStateMachine#onLeadershipGained}
   */
  public ReplicationService(
      EventLoop loop,
      Network network,
      WriteAheadLog wal,
      Consumer<Runnable> storeFlusher,
      String clusterId,
      int localNodeId,
      IntFunction<@Nullable HostAndPort> addresses,
      ReplicationSettings settings,
      Consumer<ShardLeader> leaderListener) {
    checkArgument(localNodeId > 0, "localNodeId %s is not positive", localNodeId);
    this.leaderListener = leaderListener;
    PeerTransport transport =
        new PeerTransport(
            loop,
            network,
            clusterId,
            localNodeId,
            addresses,
            settings.failureTimeout(),
            new Dispatcher());
    node =
        new NodeContext(
            localNodeId,
            loop,
            wal,
            transport,
            new CatchUpThrottle(loop, settings.catchUpBytesPerSecond()),
            settings);
    checkpointer = new Checkpointer(node, storeFlusher, replicas);
    tickTimer = loop.schedule(FailureDetector.TICK_NANOS, this::tick);
  }

  /** Takes over an inbound peer connection. A node of another cluster is refused. */
  public ConnectionHandler acceptPeer(Connection connection) {
    return node.transport().accept(connection);
  }

  /**
   * Starts this node's replica of a group. The replica first recovers from its peers. No method of
   * {@code stateMachine} is called inline.
   *
   * @param voters the initial voters, with the preferred leader first. For an existing group they
   *     only say which nodes to ask, and the group's log is the authority
   * @param create whether the group may be new. Otherwise the replica waits for a peer that holds
   *     it
   */
  public ReplicaGroup startGroup(
      int shardId, List<Integer> voters, ReplicatedStateMachine stateMachine, boolean create) {
    checkArgument(!voters.isEmpty(), "shard %s has no voters", shardId);
    Membership membership = new Membership(voters, List.of());
    Replica replica = addReplica(shardId, stateMachine);
    if (create && !node.wal().getGroupIds().contains(shardId)) {
      replica.getLog().reset(LogPosition.ORIGIN, membership, State.COMPLETE);
    }
    node.loop().execute(() -> replica.start(membership.voters()));
    return replica;
  }

  /** Returns the status of every local replica, by ascending shard id. */
  public List<GroupStatus> getGroupStatuses() {
    return replicas.values().stream().map(Replica::getStatus).toList();
  }

  /**
   * Returns whether {@code nodeId}, which shares a group with this node, is connected and sending.
   */
  public boolean isPeerAlive(int nodeId) {
    return node.transport().isAlive(nodeId);
  }

  /**
   * Lets a recovering replica proceed without the voters that are unreachable. If its disk is old
   * or empty, entries that only those voters hold are lost.
   *
   * @return false if this node has no recovering replica of {@code shardId}
   */
  public boolean forceRecovery(int shardId) {
    Replica replica = replicas.get(shardId);
    return replica != null && replica.forceRecovery();
  }

  /**
   * Hands over every leadership, closes the peer connections and writes a checkpoint. The caller
   * closes the log and the store after {@code callback}.
   */
  public void shutdown(Runnable callback) {
    checkState(!shuttingDown, "shutdown was already called");
    shuttingDown = true;
    forEachReplica(Replica::retire);
    awaitHandover(node.loop().nanoTime() + HANDOVER_TIMEOUT_NANOS, callback);
  }

  private void awaitHandover(long deadlineNanos, Runnable callback) {
    if (node.loop().nanoTime() - deadlineNanos < 0
        && replicas.values().stream().anyMatch(Replica::canHandOver)) {
      node.loop()
          .schedule(FailureDetector.TICK_NANOS, () -> awaitHandover(deadlineNanos, callback));
      return;
    }
    tickTimer.cancel();
    forEachReplica(Replica::stop);
    node.transport().close();
    checkpointer.writeCheckpoint(
        () -> {
          forEachReplica(replica -> replica.getDriver().invalidateState());
          node.wal().whenDurable(node.wal().getAppendedPosition(), callback);
        });
  }

  private Replica addReplica(int shardId, ReplicatedStateMachine stateMachine) {
    checkArgument(shardId >= 0, "shardId %s is negative", shardId);
    checkState(!replicas.containsKey(shardId), "shard %s is already started", shardId);
    Replica replica =
        new Replica(node, new ReplicaLog(node.wal(), shardId), stateMachine, leaderListener);
    replicas.put(shardId, replica);
    return replica;
  }

  private void tick() {
    tickTimer = node.loop().schedule(FailureDetector.TICK_NANOS, this::tick);
    node.transport().tick();
    forEachReplica(Replica::tick);
    if (++tickCount % TICKS_PER_MAINTENANCE == 0) {
      forEachReplica(Replica::maintainPeers);
      checkpointer.maintainLog();
    }
  }

  /** Iterates over a copy, because a state machine may start or delete groups from a callback. */
  private void forEachReplica(Consumer<Replica> action) {
    List.copyOf(replicas.values()).forEach(action);
  }

  private final class Dispatcher implements PeerTransport.Listener {
    @Override
    public void onMessage(int peerId, int groupId, PeerMessage message) {
      Replica replica = replicas.get(groupId);
      if (replica != null) {
        replica.handleMessage(peerId, message);
      }
    }

    @Override
    public void onSessionChange(int peerId) {
      forEachReplica(replica -> replica.onSessionChange(peerId));
    }
  }
}
