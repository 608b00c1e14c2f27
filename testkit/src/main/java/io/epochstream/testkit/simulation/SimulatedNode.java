package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.epochstream.controller.RestoreFounder;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.network.ControlSession;
import io.epochstream.controller.network.JoinClient;
import io.epochstream.gateway.http.connection.HttpSettings;
import io.epochstream.gateway.session.SessionGroup;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.VersionRange;
import io.epochstream.replication.ReplicationService;
import io.epochstream.replication.group.BootWitness;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import io.epochstream.server.node.ControlPlane;
import io.epochstream.server.node.EnlistmentFile;
import io.epochstream.server.node.MachineClock;
import io.epochstream.server.node.Node;
import io.epochstream.server.node.NodeEnvironment;
import io.epochstream.server.node.NodeIdentity;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.server.node.RestoreRequest;
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardCounters;
import io.epochstream.shard.state.ShardService;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.wal.WriteAheadLog;
import io.epochstream.testsupport.simulation.ProcessKilledException;
import io.epochstream.testsupport.simulation.Scheduler;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One machine, which runs the production {@link Node} and keeps its storage across restarts. */
final class SimulatedNode {
  private static final int READ_THREAD_COUNT = 3;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final NodeInfo info;
  private int powerLossCount;
  private ByteBuffer witnessMemory = ByteBuffer.allocate(BootWitness.MEMORY_BYTES);
  private NodeStorage storage = NodeStorage.createEmpty();
  private NodeSettings settings;
  private SimulatedProcess process;
  private @Nullable EventLoop shardLoop;
  private @Nullable Node node;
  private GatewayChannel.@Nullable Gateway gateway;
  private boolean stateLost;

  private boolean disabled;
  private long clockOffsetMillis;

  /** Starts a founding member of the cluster, or a node that joins it. */
  SimulatedNode(SimulatedCluster cluster, NodeInfo info, boolean founding) {
    this.cluster = cluster;
    this.scheduler = cluster.scheduler;
    this.info = info;
    settings = cluster.settings.node();
    if (founding) {
      new NodeIdentity(SimulatedCluster.CLUSTER_ID, info, true)
          .initializeDisk(storage.disk(), cluster.foundingRecords);
    }
    process = createProcess();
    launchNode();
  }

  int getId() {
    return info.id();
  }

  String getHost() {
    return info.address().getHost();
  }

  /** Returns the running process, or the last one if the node is down. */
  SimulatedProcess getProcess() {
    return process;
  }

  /** Returns the gateway of the latest run, or null if the node has never run. */
  GatewayChannel.@Nullable Gateway findGateway() {
    return gateway;
  }

  NodeStorage getStorage() {
    return storage;
  }

  List<GroupStatus> getGroupStatuses() {
    return node == null ? List.of() : node.getReplication().getGroupStatuses();
  }

  /** Returns the service of the running node, for inspection between its tasks. */
  ReplicationService getReplication() {
    return requireNonNull(node).getReplication();
  }

  Optional<GroupStatus> findStatus(int groupId) {
    return Optional.ofNullable(node)
        .map(running -> running.getReplication().getGroupStatus(groupId));
  }

  boolean hasRole(GroupStatus.Role role) {
    return getGroupStatuses().stream().anyMatch(status -> status.role() == role);
  }

  /** Returns whether the node runs a replica with applied entries for {@code hash}. */
  boolean hasState(long hash) {
    return node != null
        && node.getDirectory().findReplica(hash) instanceof ShardReplica replica
        && replica.getAppliedIndex() > 0
        && findStatus(replica.getRoute().id()).filter(GroupStatus::takesPartInRaft).isPresent();
  }

  boolean isReady() {
    return node != null && node.isReady();
  }

  /** Returns 0 if the node does not run or has no object store. */
  Duration getBackupLag() {
    return requireNonNullElse(node == null ? null : node.findBackupLag(), Duration.ZERO);
  }

  /** Returns the count since the node's start, or 0 if it does not run. */
  long getCount(ShardCounters.Counter counter) {
    return node == null ? 0 : node.getShardContext().getCounters().getCount(counter);
  }

  /** Returns whether the storage was replaced and some replica has not recovered since. */
  boolean hasLostState() {
    stateLost &= node == null || hasRole(GroupStatus.Role.RECOVERING) || lacksReplica(node);
    return stateLost;
  }

  private boolean lacksReplica(Node running) {
    return cluster.placement.map.getShards().stream()
        .anyMatch(
            shard ->
                shard.membership().contains(running.getDirectory().getLocalNodeId())
                    && running.getReplication().getGroupStatus(shard.id()) == null);
  }

  /** Returns the node's cluster map, or null if it does not run. */
  @Nullable ClusterMap findMap() {
    return node == null ? null : node.getControlPlane().getMap();
  }

  void runOnControlPlane(Consumer<ControlPlane> action) {
    runOnNode(running -> action.accept(running.getControlPlane()));
  }

  void runOnReplication(Consumer<ReplicationService> action) {
    runOnNode(running -> action.accept(running.getReplication()));
  }

  /** Queues {@code action} on the shard loop, or drops it if the node does not run. */
  private void runOnNode(Consumer<Node> action) {
    Node running = node;
    if (running != null && shardLoop != null) {
      shardLoop.execute(() -> action.accept(running));
    }
  }

  /** Submits {@code query} to the local replica, if any, whether or not it leads. */
  void submitQuery(Query.StreamQuery query, Consumer<Response> callback) {
    runOnReplica(
        query.getRoutingHash(),
        replica -> replica.submitToAnyReplica(query, RequestContext.IMMEDIATE, callback));
  }

  /** Queues {@code action} for the local replica whose range has {@code hash}, if any. */
  void runOnReplica(long hash, Consumer<ShardService> action) {
    Node running = node;
    if (running != null && shardLoop != null) {
      shardLoop.execute(
          () -> {
            ShardService replica = running.getDirectory().findReplica(hash);
            if (replica != null) {
              action.accept(replica);
            }
          });
    }
  }

  /** Sets the error of the machine's wall clock, which outlasts a restart. */
  void setClockOffsetMillis(long offsetMillis) {
    clockOffsetMillis = offsetMillis;
    process.setClockOffsetMillis(offsetMillis);
  }

  /** Takes effect at the next start. */
  void setReplicaSettings(ReplicaSettings replica) {
    settings = settings.withReplica(replica);
  }

  /** Takes effect at the next start, like an installation of another release. */
  void setFeatureLevels(VersionRange levels) {
    settings = settings.withFeatureLevels(levels);
  }

  /** While it is {@code disabled}, the end of a fault does not start the node. */
  void setDisabled(boolean disabled) {
    this.disabled = disabled;
  }

  /** Starts the node unless it is running or disabled. */
  void start() {
    if (!process.isAlive() && !disabled) {
      cluster.trace.printEvent("starting " + getHost());
      cluster.network.setPoweredOn(getHost(), true);
      process = createProcess();
      launchNode();
    }
  }

  /** Kills the process. The operating system closes its connections and keeps its file writes. */
  void kill() {
    stateLost = hasLostState();
    process.kill();
    node = null;
    storage.disk().setSyncListener(() -> {});
    storage.store().crash(scheduler.getRandom());
    cluster.network.resetConnections(getHost(), 1);
  }

  /** Stops the machine silently. Unsynced writes are dropped or torn. */
  void cutPower() {
    powerLossCount++;
    witnessMemory = ByteBuffer.allocate(BootWitness.MEMORY_BYTES);
    cluster.network.setPoweredOn(getHost(), false);
    cluster.network.discardConnections(getHost());
    kill();
    storage.disk().crash(scheduler.getRandom());
  }

  /** Runs {@code action}, which must stop this node, in place of the node's next fsync. */
  void interruptNextSync(Runnable action) {
    storage
        .disk()
        .setSyncListener(
            () -> {
              action.run();
              throw new ProcessKilledException();
            });
  }

  /** Begins a graceful shutdown, after which the process exits. */
  void shutDown() {
    Node running = node;
    EventLoop loop = shardLoop;
    if (running != null && loop != null) {
      shardLoop = null;
      loop.execute(() -> running.shutDown(() -> loop.execute(this::kill)));
    }
  }

  /** Cuts the power and installs {@code replacement}, which may lack acknowledged writes. */
  void replaceStorage(NodeStorage replacement) {
    cutPower();
    storage = replacement;
    storage.store().crash(scheduler.getRandom());
    stateLost = true;
  }

  private SimulatedProcess createProcess() {
    SimulatedProcess created =
        new SimulatedProcess(
            scheduler, getHost(), scheduler.getRandom().nextLong(-1L << 50, 1L << 50));
    created.setClockOffsetMillis(clockOffsetMillis);
    return created;
  }

  private void launchNode() {
    EventLoop loop = process.createLoop();
    // As with --io-threads 0, on the second node.
    EventLoop ioLoop = info.id() == 2 ? loop : process.createLoop();
    shardLoop = loop;
    Network network = cluster.network.createEndpoint(process, loop);
    Consumer<NodeIdentity> starter =
        identity -> {
          Node started = openNode(loop, network, identity);
          node = started;
          started.getReplication().monitorLoop(ioLoop);
          EventLoop watchdogLoop = process.createIdleLoop();
          started
              .getReplication()
              .startWatchdog(watchdogLoop, cluster.network.createEndpoint(process, watchdogLoop));
          SessionGroup sessions =
              new SessionGroup(
                  ioLoop,
                  loop,
                  started.getDirectory(),
                  Limits.DEFAULT,
                  started.getShardContext().getCpuPressure());
          // Low enough for the simulated load to cause lingering, merging and relaying on some
          // nodes.
          sessions.setDelayShareSource(started.getShardContext()::getDelayShare);
          sessions.setTargetFrameRate(scheduler.getRandom().nextInt(40));
          started.getShardContext().setUndelayedOperationRate(info.id() % 2 == 0 ? 20 : 1000);
          sessions.setTargetAppendRate(scheduler.getRandom().nextInt(1, 100));
          Network ioNetwork = cluster.network.createEndpoint(process, ioLoop);
          sessions.enableRelay(ioNetwork, info.address());
          var leaderChannel =
              sessions.createGatewayChannel(
                  ioNetwork, info.address(), HttpSettings.CHANNEL_OPTIONS);
          gateway =
              new GatewayChannel.Gateway(
                  process, ioLoop, sessions.createTailChannel(leaderChannel));
          cluster.network.listen(process, Service.PEER, loop, started.getReplication()::acceptPeer);
          cluster.network.listen(process, Service.CLIENT, ioLoop, sessions::acceptConnection);
          cluster.network.listen(
              process, Service.CONTROL, loop, started.getControlPlane()::acceptConnection);
          cluster.observeMap(identity.clusterId(), started.getControlPlane().getMap());
        };
    loop.execute(
        () -> {
          RestoreRequest request = RestoreRequest.recoverFrom(storage.disk());
          NodeIdentity stored = NodeIdentity.readFrom(storage.disk());
          if (request != null) {
            startRestore(loop, network, request, starter);
          } else if (stored != null) {
            starter.accept(stored);
          } else {
            new JoinClient(
                    loop,
                    network,
                    info,
                    "",
                    cluster.seeds,
                    new EnlistmentFile(storage.disk(), () -> {}),
                    reply -> starter.accept(NodeIdentity.storeJoinReply(storage.disk(), reply)))
                .start();
          }
        });
  }

  private void startRestore(
      EventLoop loop, Network network, RestoreRequest request, Consumer<NodeIdentity> starter) {
    Disk disk = storage.disk();
    RestoreFounder founder =
        new RestoreFounder(
            loop,
            network,
            request.readMarkedNode(disk),
            cluster.seeds,
            new EnlistmentFile(disk, () -> {}),
            reply ->
                loop.execute(() -> starter.accept(RestoreRequest.completeRestore(disk, reply))));
    cluster.network.listen(
        process,
        Service.CONTROL,
        loop,
        connection -> new ControlSession(loop, connection, "", founder, null));
    founder.start();
  }

  private Node openNode(EventLoop loop, Network network, NodeIdentity identity) {
    // No fault damages a store, so an exception from opening it fails the run.
    NodeEnvironment environment = createEnvironment(loop, network);
    MachineClock machineClock =
        new MachineClock(getHost() + "/" + powerLossCount, scheduler::getNowNanos);
    try {
      return new Node(
          environment,
          machineClock,
          openWitness(),
          settings,
          identity,
          new SimulatedSalvageFiles(cluster, storage),
          cluster.objectStores.createEnvironment(process, loop),
          new SimulatedSalvageFiles(cluster, storage));
    } catch (CorruptStorageException e) {

      LoggerFactory.getLogger(SimulatedNode.class)
          .error("Discarding all replicas, to recover them from peers: {}", e.getMessage());
      storage = storage.copyWithoutReplicas();
      return new Node(
          createEnvironment(loop, network),
          machineClock,
          openWitness(),
          settings,
          identity,
          new SimulatedSalvageFiles(cluster, storage),
          cluster.objectStores.createEnvironment(process, loop),
          new SimulatedSalvageFiles(cluster, storage));
    }
  }

  private BootWitness openWitness() {
    return cluster.settings.hasBootWitnesses()
        ? new BootWitness(witnessMemory)
        : BootWitness.createEmpty();
  }

  private NodeEnvironment createEnvironment(EventLoop loop, Network network) {
    long latencyNanos = cluster.settings.diskLatencyNanos();
    // With block copies, an operation of the log has one sync instead of two.
    long logLatencyNanos = latencyNanos / (cluster.settings.node().slowSyncNanos() == 0 ? 2 : 1);
    return new NodeEnvironment(
        loop,
        network,
        storage.disk(),
        new InspectedStore(cluster.openStore(storage), cluster.history::checkStoredBytes),
        process.createExecutor(loop, 1, logLatencyNanos),
        process.createExecutor(loop, WriteAheadLog.COPY_THREAD_COUNT, logLatencyNanos),
        process.createExecutor(loop, 1, latencyNanos),
        process.createExecutor(loop, 1, 10 * latencyNanos),
        process.createExecutor(loop, READ_THREAD_COUNT, latencyNanos / 2),
        process.createExecutor(loop, READ_THREAD_COUNT, latencyNanos / 2));
  }
}
