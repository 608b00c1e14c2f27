package io.epochstream.testkit.simulation;

import io.epochstream.protocol.AttemptId;
import io.epochstream.testsupport.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Takes volume snapshots of a cluster under load and faults, lets it continue, and restores them
 * beside the nodes that keep their later data. {@link RestoreChecker} has the checks.
 */
final class RestoreSimulation {
  /** No fault loses a disk, because snapshots of several such moments can lack a majority. */
  private static final List<FaultKind> FAULT_KINDS =
      List.of(
          FaultKind.KILL,
          FaultKind.GRACEFUL_RESTART,
          FaultKind.POWER_LOSS,
          FaultKind.CLUSTER_POWER_LOSS,
          FaultKind.STALLED_DISK,
          FaultKind.PAUSE,
          FaultKind.PARTITION,
          FaultKind.ONE_WAY_PARTITION,
          FaultKind.LINK_FAILURE,
          FaultKind.PACKET_LOSS,
          FaultKind.PACKET_DELAY,
          FaultKind.CONNECTION_RESET);

  private static final Duration MAX_PHASE = Duration.ofSeconds(3);
  private static final Duration MAX_SNAPSHOT_GAP = Duration.ofMillis(500);

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final RestoreWorkload workload;
  private SimulatedBackup backup;
  private Set<AttemptId> backupCommits = Set.of();

  RestoreSimulation(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    random = scheduler.getRandom();
    workload = new RestoreWorkload(cluster);
    backup = new SimulatedBackup(cluster);
  }

  /** Restores once or twice. The second restore repeats the backup, or takes a later one. */
  void runRestores() {
    int restoreCount = random.nextInt(1, 3);
    for (int i = 0; i < restoreCount; i++) {
      FaultScheduler faults = startFaults();
      TopologyChanger topology = new TopologyChanger(cluster);
      if (cluster.settings.changesPlacement()) {
        topology.startChanges();
      }
      runForUpTo(MAX_PHASE);
      if (i == 0 || random.nextBoolean()) {
        takeBackup();
      }
      runForUpTo(MAX_PHASE);
      topology.stopChanges();
      faults.healCluster();
      restoreBackup();
    }
    workload.stopAndCheck();
  }

  private void takeBackup() {
    backup = new SimulatedBackup(cluster);
    backupCommits = workload.checker.copyDurableCommits();
    List<SimulatedNode> nodes = new ArrayList<>(cluster.nodes);
    if (random.nextInt(3) == 0) {
      nodes.remove(random.nextInt(nodes.size()));
    }
    // Snapshots from both sides of a move can lack a shard's majority, which needs a rebuild.
    if (cluster.settings.changesPlacement() || random.nextBoolean()) {
      backup.addSnapshots(nodes);
      return;
    }
    for (SimulatedNode node : nodes) {
      backup.addSnapshots(List.of(node));
      runForUpTo(MAX_SNAPSHOT_GAP);
    }
  }

  private void restoreBackup() {
    List<SimulatedNode> restoredNodes = backup.markNodes();
    workload.checker.recordRestore(backupCommits);
    workload.replaceChannel();
    FaultScheduler faults = startFaults();
    for (SimulatedNode node : restoredNodes) {
      runForUpTo(MAX_SNAPSHOT_GAP);
      node.start();
    }
    runForUpTo(MAX_PHASE);
    faults.healCluster();
    backup.awaitFounding(restoredNodes);
    runForUpTo(MAX_PHASE);
    backup.emptyLaterNodes();
    cluster.pollCondition(
        "the restored cluster's readiness",
        () ->
            cluster.nodes.stream()
                .allMatch(node -> node.findMap() != null && !node.hasLostState()));
    cluster.trace.countEvent("restore: founded", 1);
  }

  private FaultScheduler startFaults() {
    FaultScheduler faults = new FaultScheduler(cluster, null, FAULT_KINDS);
    faults.scheduleFaults();
    return faults;
  }

  private void runForUpTo(Duration maxDuration) {
    cluster.runFor(Duration.ofNanos(random.nextLong(maxDuration.toNanos())));
  }
}
