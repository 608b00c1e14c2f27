package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.testkit.engine.EngineCounter;
import io.epochstream.testkit.scenario.AgentScenario;
import io.epochstream.testkit.scenario.ScenarioResult;
import io.epochstream.testsupport.simulation.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs production nodes and clients under load and faults, on one thread and in virtual time. The
 * seed determines the cluster, the load, the faults and every interleaving.
 *
 * <p>A seed passes if no promise is broken, nothing throws or stalls, all work finishes after the
 * faults end, and all replicas then hold the same streams.
 */
public final class Simulation {
  private static final Duration FAULT_PHASE = Duration.ofSeconds(6);
  private static final int SEEDS_PER_RESTORE = 3;
  private static final int MAX_AGENT_COUNT = 4;

  private static final int SEEDS_PER_REBUILD = 4;
  private static final int SEEDS_PER_SAVEPOINT_RUN = 5;
  private static final int SEEDS_PER_BACKUP = 7;
  private static final int SEEDS_PER_TIERING_RUN = 7;
  static final int SEEDS_PER_FEED_RUN = 6;
  private static final int FEED_RUNS_PER_DATA_LOSS = 5;
  private static final int BUSY_AGENT_COUNT = 24;
  private static final int LARGE_RECORD_BYTES = 40_000;

  /** The busy load exceeds a smaller memory budget, and is refused for as long as it lasts. */
  private static final long MIN_BUSY_BUDGET_BYTES = 16 << 10;

  /** After a link has failed for 3 s, TCP's next retransmission can be 3.2 s away. */
  private static final Duration WAIT_LIMIT = Duration.ofMillis(3500);

  /** The scenario waits three times, and reports a timeout in more detail than the cluster does. */
  static final Duration DRAIN_TIMEOUT = SimulatedCluster.PROGRESS_TIMEOUT.dividedBy(4);

  private Simulation() {}

  /**
   * Runs one seed, and passes each line of its trace to {@code traceOutput} unless that is null.
   */
  public static SimulationResult runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    SimulationResult result = runCluster(seed, traceOutput, cluster -> runWorkloads(cluster, seed));
    if (result.failure() == null && seed % SEEDS_PER_REBUILD == 0) {
      result = result.combineWith(runRebuildSeed(seed, traceOutput));
    }
    if (result.failure() == null && seed % SEEDS_PER_RESTORE == 0) {
      result = result.combineWith(runRestoreSeed(seed, traceOutput));
    }
    if (result.failure() == null && seed % SEEDS_PER_SAVEPOINT_RUN == 2) {
      result = result.combineWith(runSavepointSeed(seed, traceOutput));
    }
    if (result.failure() == null && seed % SEEDS_PER_BACKUP == 0) {
      result = result.combineWith(runBackupSeed(seed, traceOutput));
    }
    if (result.failure() == null && seed % SEEDS_PER_TIERING_RUN == 3) {
      result = result.combineWith(runTieringSeed(seed, traceOutput));
    }
    if (result.failure() == null && seed % SEEDS_PER_FEED_RUN == 5) {
      result = result.combineWith(runFeedSeed(seed, traceOutput));
    }
    return result;
  }

  /** Runs only the {@link FeedSimulation} of a seed, which has a cluster of its own. */
  static SimulationResult runFeedSeed(long seed, @Nullable Consumer<String> traceOutput) {
    long runIndex = seed / SEEDS_PER_FEED_RUN;
    return runCluster(
        seed,
        traceOutput,
        cluster -> {
          FeedSimulation feed = new FeedSimulation(cluster);
          if (hasFeedRebuild(seed)) {
            feed.runScenario(
                () -> new RebuildSimulation(cluster).runRebuild(), () -> hasLossyRebuild(cluster));
          } else if (runIndex % FEED_RUNS_PER_DATA_LOSS == 4) {
            feed.runScenario(() -> new RestoreSimulation(cluster).runRestores(), () -> true);
          } else if (runIndex % (2 * FEED_RUNS_PER_DATA_LOSS) == 2) {
            feed.runScenario(new TieringSimulation(cluster, runIndex)::runScenario, () -> true);
          } else if (runIndex % FEED_RUNS_PER_DATA_LOSS == 2) {
            feed.runScenario(new BackupSimulation(cluster)::runScenario, () -> true);
          } else {
            feed.runScenario(() -> runWorkloads(cluster, runIndex), () -> false);
          }
        });
  }

  static boolean hasFeedRebuild(long seed) {
    return seed / SEEDS_PER_FEED_RUN % FEED_RUNS_PER_DATA_LOSS == 3;
  }

  private static boolean hasLossyRebuild(SimulatedCluster cluster) {
    return cluster.placement.map.getRebuilds().stream()
        .flatMap(rebuild -> rebuild.groups().stream())
        .anyMatch(group -> !group.lossless());
  }

  /** Runs only the {@link SavepointWorkload} of a seed, which has a cluster of its own. */
  static SimulationResult runSavepointSeed(long seed, @Nullable Consumer<String> traceOutput) {
    return runCluster(seed, traceOutput, Simulation::runSavepoints);
  }

  /** Runs the workloads of a seed, and then a {@link RecordDamage}. */
  static SimulationResult runDamageSeed(long seed, @Nullable Consumer<String> traceOutput) {
    return runCluster(
        seed,
        traceOutput,
        cluster -> {
          if (seed % 2 == 0) {
            runSavepoints(cluster);
          } else {
            runWorkloads(cluster, seed);
          }
          RecordDamage.damageAndAwaitRepair(cluster);
        });
  }

  private static void runSavepoints(SimulatedCluster cluster) {
    SimulatedClient machine = cluster.addClient("workers");
    List<SavepointWorkload> workloads =
        Stream.of("savepoints/a", "savepoints/b")
            .map(stream -> new SavepointWorkload(cluster, machine, stream))
            .toList();
    ExpiryWorkload expiry = new ExpiryWorkload(cluster);
    runFaultPhase(cluster, expiry);
    expiry.requestStop();
    workloads.forEach(SavepointWorkload::requestStop);
    cluster.awaitCondition(
        "the writers and the readers of savepoints",
        () -> expiry.isStopped() && workloads.stream().allMatch(SavepointWorkload::isStopped));
  }

  private static void runFaultPhase(SimulatedCluster cluster, ExpiryWorkload expiry) {
    FaultScheduler injector = new FaultScheduler(cluster, expiry);
    injector.scheduleFaults();
    TopologyChanger topology = new TopologyChanger(cluster);
    if (cluster.settings.changesPlacement()) {
      topology.startChanges();
    }
    cluster.runFor(FAULT_PHASE);
    topology.stopChanges();
    injector.healCluster();
  }

  /** Runs only the {@link BackupSimulation} of a seed, which has a cluster of its own. */
  static SimulationResult runBackupSeed(long seed, @Nullable Consumer<String> traceOutput) {
    return runCluster(seed, traceOutput, cluster -> new BackupSimulation(cluster).runScenario());
  }

  /** Runs only the {@link TieringSimulation} of a seed, which has a cluster of its own. */
  static SimulationResult runTieringSeed(long seed, @Nullable Consumer<String> traceOutput) {
    return runCluster(
        seed, traceOutput, cluster -> new TieringSimulation(cluster, seed).runScenario());
  }

  /** Runs only the {@link RebuildSimulation} of a seed, which has a cluster of its own. */
  static SimulationResult runRebuildSeed(long seed, @Nullable Consumer<String> traceOutput) {
    return runCluster(seed, traceOutput, cluster -> new RebuildSimulation(cluster).runRebuild());
  }

  /** Runs only the {@link RestoreSimulation} of a seed, which has a cluster of its own. */
  static SimulationResult runRestoreSeed(long seed, @Nullable Consumer<String> traceOutput) {
    return runCluster(seed, traceOutput, cluster -> new RestoreSimulation(cluster).runRestores());
  }

  private static SimulationResult runCluster(
      long seed, @Nullable Consumer<String> traceOutput, Consumer<SimulatedCluster> scenario) {
    Scheduler scheduler = new Scheduler(seed);
    try (Trace trace = new Trace(scheduler, traceOutput);
        SimulatedCluster cluster =
            new SimulatedCluster(scheduler, trace, SimulationSettings.drawSettings(scheduler))) {
      String failure = null;
      try {
        scenario.accept(cluster);
        new ReplicaAudit(cluster).checkReplicas();
      } catch (RuntimeException | AssertionError | StackOverflowError e) {
        failure = Throwables.getStackTraceAsString(e) + cluster.describeReplicas();
      }
      return new SimulationResult(
          seed,
          failure,
          scheduler.getTraceHash(),
          Duration.ofNanos(scheduler.getNowNanos()),
          trace.getEventCounts());
    }
  }

  /**
   * Runs {@code seedCount} consecutive seeds on {@code threadCount} threads.
   *
   * @param listener receives the results one at a time, and returns false to skip the remaining
   *     seeds
   */
  public static void runSeeds(
      long firstSeed, long seedCount, int threadCount, Predicate<SimulationResult> listener) {
    AtomicLong nextIndex = new AtomicLong();
    Object listenerLock = new Object();
    Runnable worker =
        () -> {
          for (long index = nextIndex.getAndIncrement();
              index < seedCount;
              index = nextIndex.getAndIncrement()) {
            SimulationResult result = runSeed(firstSeed + index, null);
            synchronized (listenerLock) {
              if (!listener.test(result)) {
                nextIndex.set(seedCount);
              }
            }
          }
        };
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    try {
      Stream.generate(() -> CompletableFuture.runAsync(worker, threads))
          .limit(threadCount)
          .toList()
          .forEach(CompletableFuture::join);
    } finally {
      nextIndex.set(seedCount);
      threads.shutdown();
    }
  }

  private static void runWorkloads(SimulatedCluster cluster, long seed) {
    SimulatedClient workers = cluster.addClient("workers");
    SimulatedClient writer = cluster.addClient("writer");
    SimulatedClient reader = cluster.addClient("reader");
    AgentScenario scenario = startAgents(cluster, workers, seed);
    PlainStreamWorkload plainStreams = new PlainStreamWorkload(writer, reader, cluster.nodes);
    PipelinedAppendWorkload pipelinedAppends =
        seed % 4 == 1 ? new PipelinedAppendWorkload(cluster, writer) : null;
    GenerationWorkload generations = new GenerationWorkload(cluster, writer, reader);
    PipelinedAttemptWorkload pipelinedAttempts =
        seed % 4 == 3 ? new PipelinedAttemptWorkload(cluster, writer) : null;
    ExpiryWorkload expiry = new ExpiryWorkload(cluster);
    ReaderExpiryWorkload expiryReaders = new ReaderExpiryWorkload(cluster);
    runFaultPhase(cluster, expiry);

    plainStreams.requestStop();
    generations.requestStop();
    if (pipelinedAttempts != null) {
      pipelinedAttempts.requestStop();
    }
    expiry.requestStop();
    expiryReaders.requestStop();
    if (pipelinedAppends != null) {
      pipelinedAppends.requestStop();
    }
    ScenarioResult result =
        cluster.awaitResult(
            "the workflows",
            workers.loop,
            callback -> scenario.stop(DRAIN_TIMEOUT.toNanos(), callback));
    checkState(result.isPassed(), "the workflows did not finish:\n%s", result);
    cluster.awaitCondition("the plain stream's writer", plainStreams::isStopped);
    cluster.awaitCondition("the writer and the readers of generations", generations::isStopped);
    if (pipelinedAppends != null) {
      cluster.awaitCondition("the writer of pipelined appends", pipelinedAppends::isStopped);
    }
    if (pipelinedAttempts != null) {
      cluster.awaitCondition("the writer of pipelined attempts", pipelinedAttempts::isStopped);
    }
    cluster.awaitCondition("the last check of the expiring streams", expiry::isStopped);
    cluster.awaitCondition("the readers of the expiring streams", expiryReaders::isStopped);
    for (EngineCounter counter :
        List.of(
            EngineCounter.ATTEMPTS_COMPLETED,
            EngineCounter.ZOMBIES_REFUSED,
            EngineCounter.OUTCOMES_LOST)) {
      cluster.trace.countEvent(
          "engine: " + counter, Math.toIntExact(result.counters().get(counter)));
    }
  }

  /** A few seeds reach the paths that only a high request or byte rate enables. */
  private static AgentScenario startAgents(
      SimulatedCluster cluster, SimulatedClient workers, long seed) {
    RandomGenerator random = cluster.scheduler.getRandom();
    int agentCount = random.nextInt(MAX_AGENT_COUNT) + 1;
    int maxRecordBytes = AgentScenario.DEFAULT_MAX_RECORD_BYTES;
    int loadDraw = random.nextInt(20);
    if (loadDraw == 0) {
      agentCount = BUSY_AGENT_COUNT;
    } else if (loadDraw <= 3
        && cluster.settings.node().replica().memoryBudgetBytes() > 25L * LARGE_RECORD_BYTES) {
      // With a budget below one record, a node admits one per round trip, less than the offered
      // load.
      maxRecordBytes = LARGE_RECORD_BYTES;
    }
    if (agentCount < BUSY_AGENT_COUNT
        || cluster.settings.node().replica().memoryBudgetBytes() >= MIN_BUSY_BUDGET_BYTES) {
      cluster.waits.enforceLimit(WAIT_LIMIT);
    }
    ClusterChannel readerChannel =
        seed % 2 == 0 ? new GatewayChannel(cluster, workers.loop) : workers.openChannel();
    return AgentScenario.start(
        workers.loop,
        workers::openChannel,
        readerChannel,
        cluster.history,
        seed,
        agentCount,
        maxRecordBytes);
  }
}
