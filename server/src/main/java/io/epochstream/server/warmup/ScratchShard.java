package io.epochstream.server.warmup;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.gateway.session.SessionGroup;
import io.epochstream.gateway.session.ShardDirectory;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.ShardTerm;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.InProcessConnection;
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.state.ShardService;
import io.epochstream.shard.store.ShardRow;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * A leading replica and its client sessions on one loop, without a disk, a socket or a peer. It
 * shares no state with the node.
 */
final class ScratchShard implements ShardDirectory, ReplicaGroup, BlockingExecutor {
  private static final NodeInfo NODE =
      new NodeInfo(1, HostAndPort.fromParts("warm-up.invalid", 1), "warm-up", "");
  private static final ShardRoute ROUTE = new ShardRoute(1, 0, StreamHash.END, List.of(NODE.id()));
  private static final RoutingTable TABLE =
      new RoutingTable("warm-up", List.of(NODE), List.of(new RoutingTable.Entry(ROUTE, 1)));

  private final EventLoop loop;
  private final ShardContext context;
  private final ShardReplica replica;
  private final SessionGroup sessions;
  private long lastIndex;

  /** Must be called on {@code loop}. */
  ScratchShard(EventLoop loop) {
    this.loop = loop;
    ReplicaSettings settings =
        ReplicaSettings.DEFAULT.withWriteThresholds(Integer.MAX_VALUE, Integer.MAX_VALUE);
    context =
        new ShardContext(
            loop, new DiscardingStore(), this, this, this, settings, () -> Long.MAX_VALUE);
    replica = ShardReplica.open(context, ShardRow.createInitial(ROUTE, /* rangeIndex= */ 0));
    replica.attach(this);
    replica.onLeadershipGained();
    context.startTimer();
    sessions = new SessionGroup(loop, loop, this, Limits.DEFAULT, context.getCpuPressure());
  }

  ClusterChannel openChannel() {
    return new RoutingChannel(
        loop,
        (address, service, handler) ->
            InProcessConnection.connect(loop, handler, sessions::acceptConnection),
        List.of(NODE.address()),
        ChannelOptions.DEFAULT);
  }

  void close() {
    replica.close();
    context.close();
  }

  @Override
  public <T> void submit(Callable<T> operation, Consumer<T> callback) {
    loop.execute(
        () ->
            callback.accept(
                Futures.getUnchecked(Futures.submit(operation, MoreExecutors.directExecutor()))));
  }

  @Override
  public void propose(byte[] entry) {
    loop.execute(
        () -> {
          if (replica.isLeader()) {
            replica.apply(++lastIndex, entry);
          }
        });
  }

  @Override
  public void whenBatchDue(Runnable task) {
    loop.execute(task);
  }

  @Override
  public long getMajorityWallClockMs() {
    return loop.currentTimeMillis();
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    loop.execute(
        () -> {
          if (replica.isLeader()) {
            callback.run();
          }
        });
  }

  @Override
  public boolean isCurrentFollower() {
    return false;
  }

  @Override
  public void awaitReadIndex(Runnable callback) {}

  @Override
  public int getLocalNodeId() {
    return NODE.id();
  }

  @Override
  public RoutingTable getRoutingTable() {
    return TABLE;
  }

  @Override
  public RoutingTable findRoutes(int region) {
    return TABLE;
  }

  @Override
  public ShardService findReplica(long hash) {
    return replica;
  }

  @Override
  public List<ShardLeader> getLeaders() {
    return List.of(new ShardLeader(ROUTE.id(), /* term= */ 1, NODE.id()));
  }

  @Override
  public boolean hasTermEnded(long hash, ShardTerm term) {
    return false;
  }

  @Override
  public Cancellable addListener(Listener listener) {
    return () -> {};
  }
}
