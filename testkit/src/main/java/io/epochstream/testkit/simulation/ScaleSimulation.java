package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.controller.ClusterStatus;
import io.epochstream.controller.ControllerSettings;
import io.epochstream.controller.network.ControllerStatistics;
import io.epochstream.controller.placement.PlannerSettings;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.testkit.scenario.AgentScenario;
import io.epochstream.testkit.scenario.ScenarioResult;
import io.epochstream.testsupport.simulation.Scheduler;
import io.epochstream.testsupport.simulation.SimulatedNetwork.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Runs a large cluster of production nodes in virtual time, under checked load: it starts, idles,
 * grows by 10%, loses 5% of its machines, repairs itself, and gets those machines back.
 */
public final class ScaleSimulation {
  private static final int AGENT_COUNT = 20;
  private static final Duration IDLE_TIME = Duration.ofSeconds(10);
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(5);

  /** Nodes close the connections that the load and the moves needed within this time. */
  private static final Duration UNUSED_CONNECTION_LIFETIME = Duration.ofSeconds(70);

  private final SimulatedCluster cluster;
  private final int machineCount;
  private final Consumer<Phase> listener;
  private ControllerStatistics previous = new ControllerStatistics(0, 0, 0, 0, 0, 0);

  /**
   * The outcome of one phase, with the controller's work in it.
   *
   * @param virtualSeconds the time until the phase's last change
   * @param unavailableShardCount shards without a majority at the end
   */
  public record Phase(
      String name,
      double virtualSeconds,
      int shardCount,
      int unavailableShardCount,
      long requestCount,
      long planningStepCount,
      long logEntryCount,
      long recordCount) {}

  /** The most that any node of a cluster without clients keeps open and sends. */
  public record IdleTraffic(long connectionCount, long framesPerSecond, long bytesPerSecond) {}

  private ScaleSimulation(SimulatedCluster cluster, int machineCount, Consumer<Phase> listener) {
    this.cluster = cluster;
    this.machineCount = machineCount;
    this.listener = listener;
  }

  /**
   * Passes each finished phase to {@code listener}, and returns the traffic after the load has
   * ended. Throws on a violation, or if a phase does not finish.
   */
  public static IdleTraffic runPhases(
      long seed, int machineCount, int nodesPerMachine, Consumer<Phase> listener) {
    checkArgument(
        machineCount >= 3 && nodesPerMachine >= 1,
        "%s machines with %s nodes each are too few; the minimum is 3 with 1",
        machineCount,
        nodesPerMachine);
    int nodeCount = machineCount * nodesPerMachine;
    SimulationSettings settings =
        createSettings(
            nodeCount,
            nodesPerMachine,
            ControllerSettings.DEFAULTS.planner().shardsPerNode() * nodeCount);
    Scheduler scheduler = new Scheduler(seed);
    try (Trace trace = new Trace(scheduler, null)) {
      SimulatedCluster cluster = new SimulatedCluster(scheduler, trace, settings);
      new ScaleSimulation(cluster, machineCount, listener).runUnderLoad(seed);
      cluster.runFor(UNUSED_CONNECTION_LIFETIME);
      return measureIdleTraffic(cluster);
    }
  }

  /** Returns the default settings of a server, with a shorter repair delay. */
  static SimulationSettings createSettings(int nodeCount, int nodesPerMachine, int shardCount) {
    ControllerSettings defaults = ControllerSettings.DEFAULTS;
    PlannerSettings planner =
        new PlannerSettings(
            defaults.planner().shardsPerNode(), REPAIR_DELAY, defaults.planner().batchDelay());
    NodeSettings node =
        new NodeSettings(
            ReplicaSettings.DEFAULT,
            ReplicationSettings.DEFAULTS,
            new ControllerSettings(
                planner,
                defaults.reportInterval(),
                defaults.splitOperationsPerSecond(),
                defaults.splitBytes(),
                List.of()),
            64 << 10);
    return new SimulationSettings(
        nodeCount, nodesPerMachine, 3, shardCount, 250_000, 2_000_000, node);
  }

  /** Runs {@code cluster}, which has no client, for {@link #IDLE_TIME}. */
  static IdleTraffic measureIdleTraffic(SimulatedCluster cluster) {
    cluster.network.resetTraffic();
    cluster.runFor(IDLE_TIME);
    List<Traffic> traffic =
        cluster.nodes.stream().map(node -> cluster.network.getTraffic(node.getHost())).toList();
    return new IdleTraffic(
        traffic.stream().mapToLong(Traffic::connectionCount).max().orElseThrow(),
        traffic.stream().mapToLong(Traffic::frameCount).max().orElseThrow() / IDLE_TIME.toSeconds(),
        traffic.stream().mapToLong(Traffic::byteCount).max().orElseThrow() / IDLE_TIME.toSeconds());
  }

  private void runUnderLoad(long seed) {
    cluster.pollCondition(
        "the start", () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
    long readyNanos = cluster.scheduler.getNowNanos();
    SimulatedClient workers = cluster.addClient("workers");
    AgentScenario scenario =
        AgentScenario.start(workers.loop, workers::openChannel, cluster.history, seed, AGENT_COUNT);
    cluster.runFor(IDLE_TIME.dividedBy(2));
    reportPhase("start", readyNanos);
    cluster.runFor(IDLE_TIME);
    reportPhase("steady", IDLE_TIME.toNanos());

    int nodesPerMachine = cluster.settings.nodesPerMachine();
    for (int i = 0; i < Math.max(1, machineCount / 10) * nodesPerMachine; i++) {
      cluster.addNode("machine" + (machineCount + 1 + i / nodesPerMachine));
    }
    int expectedShardCount =
        cluster.settings.node().controller().planner().shardsPerNode() * cluster.nodes.size();
    awaitPhase(
        "grow",
        () ->
            cluster.placement.map.getShards().size() > expectedShardCount
                && cluster.placement.isSettled());

    Set<Integer> lostMachines =
        cluster
            .scheduler
            .getRandom()
            .ints(0, machineCount)
            .distinct()
            .limit(Math.max(1, machineCount / 20))
            .boxed()
            .collect(Collectors.toSet());
    List<SimulatedNode> lostNodes =
        cluster.nodes.stream()
            .filter(node -> lostMachines.contains((node.getId() - 1) / nodesPerMachine))
            .toList();
    Set<Integer> lostIds = lostNodes.stream().map(SimulatedNode::getId).collect(Collectors.toSet());
    lostNodes.forEach(SimulatedNode::cutPower);
    awaitPhase(
        "lose",
        () ->
            cluster.placement.isQuiet()
                && cluster.placement.map.getShards().stream()
                    .allMatch(
                        shard ->
                            shard.membership().voters().stream().filter(lostIds::contains).count()
                                != 1));

    lostNodes.forEach(SimulatedNode::start);
    awaitPhase("return", cluster.placement::isSettled);
    ScenarioResult result =
        cluster.awaitResult(
            "the workflows",
            workers.loop,
            callback -> scenario.stop(SimulatedCluster.PROGRESS_TIMEOUT.toNanos() / 4, callback));
    checkState(result.isPassed(), "the workflows did not finish:\n%s", result);
    workers.kill();
  }

  private void awaitPhase(String name, BooleanSupplier condition) {
    long startNanos = cluster.scheduler.getNowNanos();
    cluster.pollCondition("the phase " + name, condition);
    reportPhase(name, cluster.placement.getLastChangeNanos() - startNanos);
  }

  private void reportPhase(String name, long durationNanos) {
    ClusterStatus status = cluster.fetchStatus();
    ControllerStatistics current =
        requireNonNull(status.controller(), "the controller has no leader");
    // A new leader counts from zero.
    ControllerStatistics base =
        current.term() == previous.term() ? previous : new ControllerStatistics(0, 0, 0, 0, 0, 0);
    listener.accept(
        new Phase(
            name,
            (double) durationNanos / 1e9,
            status.shards().size(),
            status.unavailableShardCount(),
            current.requestCount() - base.requestCount(),
            current.planningStepCount() - base.planningStepCount(),
            current.logEntryCount() - base.logEntryCount(),
            current.recordCount() - base.recordCount()));
    previous = current;
  }
}
