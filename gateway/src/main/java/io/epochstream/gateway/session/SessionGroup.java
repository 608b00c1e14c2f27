package io.epochstream.gateway.session;

import com.google.common.net.HostAndPort;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.core.RequestValidator;
import io.epochstream.gateway.flush.FlushScheduler;
import io.epochstream.gateway.session.ForkAuthorizer.ForkRead;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.wire.BatchingAdvice;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.DelayBudget;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.InputClock;
import io.epochstream.runtime.Network;
import io.epochstream.shard.state.ShardService;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves the binary client protocol on the connections of one I/O loop.
 *
 * <p>Decoding, validation and encoding happen on the I/O loop. The shard loop only runs the calls
 * to {@link ShardService}. Responses, changes and leader pushes return through one ordered queue,
 * so a client never sees a node's {@code NotLeader} after the push that supersedes it.
 */
public final class SessionGroup {
  /** The one-record appends that a shard loop sustains with slack, from all I/O loops together. */
  public static final int NODE_APPENDS_PER_SECOND = 70_000;

  private static final ChannelOptions RELAY_OPTIONS =
      ChannelOptions.DEFAULT
          .withLinger(Duration.ofMillis(3))
          .withOverloadTimeout(Duration.ZERO)
          // A relay never uses another relay.
          .withSoftConnectionLimit(Integer.MAX_VALUE);

  final EventLoop ioLoop;
  final ShardDirectory directory;
  final Limits limits;
  final RequestValidator validator;
  final FlushScheduler flushScheduler;
  final BatchingAdvisor advisor;
  final RequestBudget budget = new RequestBudget();
  final ResponseBudget responseBudget = new ResponseBudget();

  final BatchingExecutor toShardLoop;
  final Executor toIoLoop;
  final InputClock inputClock;

  // Owned by the I/O loop.
  @Nullable ClusterChannel relayChannel;
  private final Set<ClientSession> sessions = new LinkedHashSet<>();
  private final Map<Integer, ShardLeader> leaders = new TreeMap<>();
  private final ForkAuthorizer forkAuthorizer = new ForkAuthorizer();
  private @Nullable RoutingTable table;

  /** May be called on any thread. The group lives as long as its loops. */
  public SessionGroup(
      EventLoop ioLoop,
      EventLoop shardLoop,
      ShardDirectory directory,
      Limits limits,
      CpuPressure pressure) {
    this.ioLoop = ioLoop;
    this.directory = directory;
    this.limits = limits;
    this.validator = new RequestValidator(limits);
    this.flushScheduler = new FlushScheduler(ioLoop);
    pressure.monitorLoop(ioLoop);
    this.advisor = new BatchingAdvisor(pressure, ioLoop.nanoTime());
    PrefetchingRunner runner = new PrefetchingRunner();
    this.toShardLoop = new BatchingExecutor(ioLoop, shardLoop, runner::runOnShardLoop);
    this.toIoLoop = new BatchingExecutor(shardLoop, ioLoop, runner::runOnIoLoop);
    this.inputClock = new InputClock(ioLoop);
    shardLoop.execute(this::followDirectory);
  }

  /** Returns the I/O loop's scheduler, which its other connections must share. */
  public FlushScheduler getFlushScheduler() {
    return flushScheduler;
  }

  /**
   * Returns a channel for tails, which uses {@code leaderChannel} only where no local replica
   * serves.
   */
  public ClusterChannel createTailChannel(ClusterChannel leaderChannel) {
    return new LocalReplicaChannel(this, leaderChannel);
  }

  /** Returns the handler for a trusted connection. Must be called on the I/O loop. */
  public ConnectionHandler acceptConnection(Connection connection) {
    return new ClientSession(
        this, connection, relayChannel, credential -> Permissions.UNRESTRICTED);
  }

  /**
   * Like {@link #acceptConnection(Connection)}, with the permissions that {@code authenticator}
   * gives the handshake's credential.
   */
  public ConnectionHandler acceptConnection(
      Connection connection, Function<String, Permissions> authenticator) {
    return acceptConnection(connection, authenticator, relayChannel);
  }

  /**
   * Like {@link #acceptConnection(Connection, Function)}, with the {@code channel} that sends the
   * connection's relayed requests to their leaders.
   */
  public ConnectionHandler acceptConnection(
      Connection connection,
      Function<String, Permissions> authenticator,
      @Nullable ClusterChannel channel) {
    ClientSession session = new ClientSession(this, connection, channel, authenticator);
    session.limitHandshake();
    return session;
  }

  /** Starts the pushes to {@code session}. They begin once the node belongs to a cluster. */
  void addSession(ClientSession session) {
    sessions.add(session);
    if (table != null) {
      session.pushRoutes(table, leaders.values());
    }
  }

  /** Returns the report of the local replica for {@code hash} if it knows no leader, or null. */
  @Nullable ShardLeader findLeaderlessReport(long hash) {
    if (table != null) {
      for (RoutingTable.Entry entry : table.entries()) {
        if (entry.route().containsHash(hash)) {
          ShardLeader report = leaders.get(entry.route().id());
          return report != null && report.nodeId() == 0 ? report : null;
        }
      }
    }
    return null;
  }

  /** See {@link ForkAuthorizer#authorizeRead}. */
  void authorizeForkRead(ForkRead read, Consumer<Response.@Nullable Refused> callback) {
    if (relayChannel == null) {
      callback.accept(read.refusal());
    } else {
      forkAuthorizer.authorizeRead(read, relayChannel::send, callback);
    }
  }

  /** Passes the routes of {@code region} to {@code callback} on the I/O loop. */
  void fetchRoutes(int region, Consumer<RoutingTable> callback) {
    toShardLoop.execute(
        () -> {
          RoutingTable routes = directory.findRoutes(region);
          toIoLoop.execute(() -> callback.accept(routes));
        });
  }

  /** Updates the advice, and paces the I/O loop in proportion to the linger. */
  void adaptToLoad(long nowNanos) {
    if (advisor.updateAdvice(nowNanos)) {
      BatchingAdvice advice = advisor.getBaseAdvice();
      ioLoop.setMinPollInterval(DelayBudget.computePollIntervalNanos(advice.lingerMs()));
      toShardLoop.setMaxDelay(DelayBudget.computeHandOffNanos(advice.lingerMs()));
      toShardLoop.setCollectionTime(DelayBudget.computeCollectionNanos(advice.mergeWindowMs()));
    }
  }

  void removeSession(ClientSession session) {
    sessions.remove(session);
  }

  /**
   * Bounds the record bytes of unanswered requests, with one permit per byte. The groups of a node
   * share {@code budget}. Must be called before the first connection is accepted.
   */
  public void setSharedPayloadBudget(Semaphore budget) {
    this.budget.setSharedPayloadBudget(budget);
  }

  /** Bounds the unsent output of all connections. Must be called before the first is accepted. */
  public void setMaxOutputBytes(long byteCount) {
    responseBudget.setLimitBytes(byteCount);
  }

  /**
   * Sets the source of the share, from 0 to 1, of the longest linger. Must be called before the
   * first connection is accepted.
   */
  public void setDelayShareSource(DoubleSupplier source) {
    advisor.setDelayShareSource(source);
  }

  /**
   * Sets the frame rate above which clients are advised to batch their outcomes. Must be called on
   * the I/O loop.
   */
  public void setTargetFrameRate(int framesPerSecond) {
    advisor.setTargetFrameRate(framesPerSecond);
  }

  /**
   * Sets the append rate above which clients are advised to merge. Must be called on the I/O loop.
   */
  public void setTargetAppendRate(int appendsPerSecond) {
    advisor.mergeWindow.setTargetAppendRate(appendsPerSecond);
  }

  /**
   * Lets clients relay requests through this node. Must be called before the first connection is
   * accepted.
   */
  public void enableRelay(Network network, HostAndPort ownAddress) {

    relayChannel = RoutingChannel.createForRelay(ioLoop, network, ownAddress, RELAY_OPTIONS);
  }

  /** Creates the channel for the loop's HTTP clients, and starts to measure the age of input. */
  public RoutingChannel createGatewayChannel(
      Network network, HostAndPort ownAddress, ChannelOptions options) {
    inputClock.start();
    return RoutingChannel.createForGateway(ioLoop, network, ownAddress, options, inputClock);
  }

  private void followDirectory() {
    DirectoryListener listener = new DirectoryListener();
    directory.addListener(listener);
    RoutingTable current = directory.getRoutingTable();
    if (current != null) {
      listener.onRoutingTableChanged(current);
    }
  }

  /** Copies the directory to the I/O loop, so that a handshake never waits for the shard loop. */
  private final class DirectoryListener implements ShardDirectory.Listener {
    @Override
    public void onRoutingTableChanged(RoutingTable update) {
      List<ShardLeader> currentLeaders = List.copyOf(directory.getLeaders());
      toIoLoop.execute(
          () -> {
            table = update;
            leaders.clear();
            currentLeaders.forEach(leader -> leaders.put(leader.shardId(), leader));

            sessions.forEach(session -> session.pushRoutes(update, currentLeaders));
          });
    }

    @Override
    public void onLeaderChanged(ShardLeader leader) {
      toIoLoop.execute(
          () -> {
            ShardLeader previous = leaders.put(leader.shardId(), leader);
            RoutingTable current = table;

            if (current != null && leader.nodeId() != 0) {
              // The interruption of a term tells clients that a partition may have ended.
              List<ShardLeader> update =
                  previous != null && previous.nodeId() == 0 && previous.term() == leader.term()
                      ? List.of(previous, leader)
                      : List.of(leader);
              sessions.forEach(session -> session.pushRoutes(current, update));
            }
          });
    }
  }
}
