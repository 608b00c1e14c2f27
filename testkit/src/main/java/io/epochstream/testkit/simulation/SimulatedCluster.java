package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.ClusterStatus;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.placement.InitialPlacement;
import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.controller.rebuild.RestoredPlacement;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.runtime.EventLoop;
import io.epochstream.server.node.NodeIdentity;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.testkit.history.History;
import io.epochstream.testsupport.simulation.Scheduler;
import io.epochstream.testsupport.simulation.SimulatedNetwork;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The nodes, the network and the history of one simulation. */
final class SimulatedCluster implements AutoCloseable {
  /** The virtual time within which a cluster without faults must finish any one task. */
  static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

  static final String CLUSTER_ID = "simulation";

  private static final int MAX_SEED_COUNT = 9;
  private static final int PORT = 4437;
  private static final long POLL_INTERVAL_NANOS = 10_000_000;

  final Scheduler scheduler;
  final Trace trace;
  final SimulationSettings settings;
  final SimulatedNetwork network;
  final History history;
  final SimulatedObjectStores objectStores;
  final List<MetadataRecord> foundingRecords;

  /** The nodes through which clients and empty nodes find the cluster. */
  List<HostAndPort> seeds;

  /** Observes the cluster that was founded last. */
  PlacementObserver placement;

  final WaitChecker waits = new WaitChecker(this);
  final TailWaits tails = new TailWaits(waits);
  final List<SimulatedNode> nodes = new ArrayList<>();
  private final Map<String, PlacementObserver> observersByClusterId = new HashMap<>();
  private final List<String> clientHosts = new ArrayList<>();
  private final List<KeyValueStore> openStores = new ArrayList<>();

  SimulatedCluster(Scheduler scheduler, Trace trace, SimulationSettings settings) {
    this.scheduler = scheduler;
    this.trace = trace;
    this.settings = settings;
    trace.printEvent(settings);
    network = new SimulatedNetwork(scheduler, settings.networkDelayNanos());
    history = History.create(scheduler::getNowNanos);
    history.setListener(trace::printEvent);
    objectStores = new SimulatedObjectStores(scheduler, trace);
    List<NodeInfo> members =
        IntStream.rangeClosed(1, settings.nodeCount())
            .mapToObj(
                id -> createNodeInfo(id, "machine" + ((id - 1) / settings.nodesPerMachine() + 1)))
            .toList();
    foundingRecords =
        InitialPlacement.createClusterMap(
                members,
                settings.replicationFactor(),
                settings.shardCount(),
                settings.node().featureLevels().highest())
            .listRecords();
    seeds = members.stream().limit(MAX_SEED_COUNT).map(NodeInfo::address).toList();
    placement = new PlacementObserver(this, foundingRecords);
    observersByClusterId.put(CLUSTER_ID, placement);
    members.forEach(member -> nodes.add(new SimulatedNode(this, member, /* founding= */ true)));
  }

  private static NodeInfo createNodeInfo(int id, String machine) {
    return new NodeInfo(id, HostAndPort.fromParts("node" + id, PORT), machine, "");
  }

  /**
   * Finds a node by the id that the cluster gave it, which for an added node may differ from its
   * host's number.
   */
  SimulatedNode getNode(int nodeId) {
    String host = requireNonNull(placement.map.findAddress(nodeId)).getHost();
    return nodes.stream().filter(node -> node.getHost().equals(host)).findFirst().orElseThrow();
  }

  /**
   * Follows the map of a starting node. The first node of a restored cluster founds its observer.
   */
  void observeMap(String clusterId, ClusterMap map) {
    if (!observersByClusterId.containsKey(clusterId)) {
      placement = new PlacementObserver(this, map.listRecords());
      observersByClusterId.put(clusterId, placement);
    }
    map.addListener(requireNonNull(observersByClusterId.get(clusterId))::observeRecord);
  }

  /** Starts a node with an empty disk, which joins the cluster. */
  void addNode(String machine) {
    nodes.add(
        new SimulatedNode(this, createNodeInfo(nodes.size() + 1, machine), /* founding= */ false));
  }

  /** Returns the time of a wall clock without an error. */
  long getWallClockMs() {
    return new SimulatedProcess(scheduler, "clock", 0).createLoop().currentTimeMillis();
  }

  /** Destroys all nodes, and founds a cluster of new ones from {@code sources}. */
  void restoreOnNewNodes(int nodeCount, List<BackupSource> sources) {
    for (SimulatedNode node : nodes) {
      node.cutPower();
      node.setDisabled(true);
      network.setPoweredOn(node.getHost(), true);
    }
    nodes.clear();
    List<NodeInfo> members =
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(id -> createNodeInfo(id, "machine" + id))
            .toList();
    seeds = members.stream().limit(MAX_SEED_COUNT).map(NodeInfo::address).toList();
    String clusterId = CLUSTER_ID + observersByClusterId.size();
    ClusterMap map =
        RestoredPlacement.restoreShards(
            InitialPlacement.createClusterMap(
                members, settings.replicationFactor(), sources.size()),
            sources,
            scheduler.getRandom().nextLong(),
            getWallClockMs());
    observeMap(clusterId, map);
    for (NodeInfo member : members) {
      SimulatedNode node = new SimulatedNode(this, member, /* founding= */ false);
      new NodeIdentity(clusterId, member, true)
          .initializeDisk(node.getStorage().disk(), map.listRecords());
      nodes.add(node);
    }
  }

  /** Returns the status that the first running node reports. */
  ClusterStatus fetchStatus() {
    List<ClusterStatus> results = new ArrayList<>();
    nodes.stream()
        .filter(node -> node.getProcess().isAlive())
        .findFirst()
        .orElseThrow()
        .runOnControlPlane(control -> control.fetchStatus(builder -> results.add(builder.get())));
    awaitCondition("the cluster's status", () -> !results.isEmpty());
    return results.get(0);
  }

  /** Forgets the records that no running node has, because they were lost with their disks. */
  void observeRunningMaps() {
    List<ClusterMap> maps =
        nodes.stream().map(SimulatedNode::findMap).filter(Objects::nonNull).toList();
    placement =
        new PlacementObserver(
            this, maps.stream().flatMap(map -> map.listRecords().stream()).toList());
    observersByClusterId.replaceAll((clusterId, unused) -> placement);
    for (ClusterMap map : maps) {
      map.addListener(placement::observeRecord);
    }
  }

  KeyValueStore openStore(NodeStorage storage) {
    return registerStore(storage.openStore());
  }

  /** Returns {@code store}, and closes it with the cluster. */
  KeyValueStore registerStore(KeyValueStore store) {
    openStores.add(store);
    return store;
  }

  /**
   * Closes the trace, and frees the native memory of all stores, which a simulated crash does not.
   */
  @Override
  public void close() {
    openStores.forEach(KeyValueStore::close);
    trace.close();
  }

  SimulatedClient addClient(String host) {
    clientHosts.add(host);
    return new SimulatedClient(this, host);
  }

  /** Returns the hosts of all clients and nodes. */
  List<String> getHosts() {
    return Stream.concat(clientHosts.stream(), nodes.stream().map(SimulatedNode::getHost)).toList();
  }

  /** Drops all further packets from clients, including those of abandoned connections. */
  void disconnectClients() {
    clientHosts.forEach(
        host -> nodes.forEach(node -> network.getLink(host, node.getHost()).setConditions(1, 0)));
  }

  /** Runs for {@code duration}, and throws at the first violation in the history. */
  void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds, and throws after {@link #PROGRESS_TIMEOUT}. */
  void awaitCondition(String description, BooleanSupplier condition) {
    if (!runUntil(condition, PROGRESS_TIMEOUT)) {
      throw new IllegalStateException("no progress: timed out waiting for " + description);
    }
  }

  /** Like {@link #awaitCondition}, for a condition that is too costly to test after every event. */
  void pollCondition(String description, BooleanSupplier condition) {
    long[] nextPollNanos = {0};
    awaitCondition(
        description,
        () -> {
          if (scheduler.getNowNanos() < nextPollNanos[0]) {
            return false;
          }
          nextPollNanos[0] = scheduler.getNowNanos() + POLL_INTERVAL_NANOS;
          return condition.getAsBoolean();
        });
  }

  /**
   * Starts {@code operation} on {@code loop}, and runs until it passes a result to its argument.
   */
  <T> T awaitResult(String description, EventLoop loop, Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    loop.execute(() -> operation.accept(results::add));
    awaitCondition(description, () -> !results.isEmpty());
    return results.get(0);
  }

  boolean runUntil(BooleanSupplier condition, Duration timeout) {
    boolean satisfied =
        scheduler.runUntil(
            () -> history.getViolationCount() > 0 || condition.getAsBoolean(), timeout);
    checkHistory();
    return satisfied;
  }

  void checkHistory() {
    if (history.getViolationCount() > 0) {
      throw new IllegalStateException("violation: " + history.finish().violations().get(0));
    }
  }

  String describeReplicas() {
    StringBuilder text = new StringBuilder();
    for (SimulatedNode node : nodes) {
      for (GroupStatus status : node.getGroupStatuses()) {
        text.append(node.getHost()).append(' ').append(status).append('\n');
      }
    }
    placement
        .listOutstandingWork()
        .forEach(line -> text.append("Placement: ").append(line).append('\n'));
    return text.toString();
  }
}
