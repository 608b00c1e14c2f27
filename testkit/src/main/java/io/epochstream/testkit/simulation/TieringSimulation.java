package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.shard.state.ShardCounters;
import io.epochstream.testkit.scenario.AgentScenario;
import io.epochstream.testkit.scenario.ScenarioResult;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Offloads records and archives names within fractions of a second, while nodes and the object
 * store fail. The workloads of the other simulations check what clients see, the backup must never
 * lack an object, and each replica must finally return the same records.
 */
final class TieringSimulation {
  private static final Duration FAULT_PHASE = Duration.ofSeconds(10);
  private static final int NAME_COUNT = 4;

  private final SimulatedCluster cluster;
  private final long seed;
  private final RandomGenerator random;
  private final Duration offloadAfter;
  private final BackupSimulation backup;

  /** Must precede the cluster's first event. */
  TieringSimulation(SimulatedCluster cluster, long seed) {
    this.cluster = cluster;
    this.seed = seed;
    random = cluster.scheduler.getRandom();
    offloadAfter = Duration.ofMillis(cluster.scheduler.drawLogUniform(10, 400));
    cluster.objectStores.enableTiering(offloadAfter);
    backup = new BackupSimulation(cluster);
  }

  void runScenario() {
    if (random.nextInt(3) == 0) {
      backup.runScenario();
    } else {
      backup.scheduleVerification();
      runWorkloads();
    }
    for (SimulatedNode node : cluster.nodes) {
      for (ShardCounters.Counter counter :
          List.of(
              ShardCounters.Counter.OBJECT_UPLOADS,
              ShardCounters.Counter.ARCHIVED_NAMES,
              ShardCounters.Counter.RECALLED_NAMES)) {
        cluster.trace.countEvent("tiering: " + counter, Math.toIntExact(node.getCount(counter)));
      }
    }
  }

  private void runWorkloads() {
    SimulatedClient workers = cluster.addClient("workers");
    SimulatedClient writer = cluster.addClient("writer");
    SimulatedClient reader = cluster.addClient("reader");
    AgentScenario agents =
        AgentScenario.start(
            workers.loop,
            workers::openChannel,
            seed % 2 == 0 ? new GatewayChannel(cluster, workers.loop) : workers.openChannel(),
            cluster.history,
            seed,
            /* agentCount= */ 2,
            AgentScenario.DEFAULT_MAX_RECORD_BYTES);
    Duration maxIdleTime = offloadAfter.multipliedBy(2).plusMillis(700);
    List<GenerationWorkload> names =
        IntStream.range(0, NAME_COUNT)
            .mapToObj(
                index ->
                    new GenerationWorkload(
                        cluster, writer, reader, "names%d/".formatted(index), maxIdleTime))
            .toList();
    SavepointWorkload savepoints = new SavepointWorkload(cluster, workers, "savepoints");
    ExpiryWorkload expiry = new ExpiryWorkload(cluster);
    runFaults(expiry);
    names.forEach(GenerationWorkload::requestStop);
    savepoints.requestStop();
    expiry.requestStop();
    ScenarioResult result =
        cluster.awaitResult(
            "the workflows",
            workers.loop,
            callback -> agents.stop(Simulation.DRAIN_TIMEOUT.toNanos(), callback));
    checkState(result.isPassed(), "the workflows did not finish:\n%s", result);
    cluster.awaitCondition(
        "the writers and the readers",
        () ->
            names.stream().allMatch(GenerationWorkload::isStopped)
                && savepoints.isStopped()
                && expiry.isStopped());
  }

  /** Some seeds omit the faults of the nodes or of the store, and so archive far more names. */
  private void runFaults(ExpiryWorkload expiry) {
    FaultScheduler faults = new FaultScheduler(cluster, expiry);
    if (random.nextInt(3) > 0) {
      faults.scheduleFaults();
    }
    if (random.nextInt(3) > 0) {
      cluster.objectStores.scheduleFaults();
    }
    TopologyChanger topology = new TopologyChanger(cluster);
    if (cluster.settings.changesPlacement()) {
      topology.startChanges();
    }
    cluster.runFor(FAULT_PHASE);
    topology.stopChanges();
    faults.healCluster();
    cluster.objectStores.healStores();
  }
}
