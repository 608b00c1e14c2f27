package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.protocol.AttemptId;
import io.epochstream.server.backup.BackupSettings;
import io.epochstream.server.backup.BackupStore;
import io.epochstream.server.backup.BackupVerifier;
import io.epochstream.server.backup.RestorePlanner;
import io.epochstream.storage.fakes.MemoryObjectStore;
import io.epochstream.testsupport.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Backs a cluster up under load, splits, moves and faults, destroys all its disks, and restores it
 * on another number of nodes. {@link RestoreChecker} checks what clients then see. At all times,
 * the backup must lack no object that another one names.
 */
final class BackupSimulation {
  /** With a healthy store and the default interval, a restore has all older commits. */
  private static final Duration MAX_LOSS = Duration.ofSeconds(10);

  private static final Duration MAX_PHASE = Duration.ofSeconds(4);
  private static final long VERIFY_INTERVAL_NANOS = 700_000_000;

  /**
   * None of these stops all nodes or loses a disk, so they also apply to the last 10 s and to a
   * restore.
   */
  private static final List<FaultKind> FAULT_KINDS =
      List.of(
          FaultKind.KILL,
          FaultKind.GRACEFUL_RESTART,
          FaultKind.POWER_LOSS,
          FaultKind.STALLED_DISK,
          FaultKind.PAUSE,
          FaultKind.PARTITION,
          FaultKind.ONE_WAY_PARTITION,
          FaultKind.LINK_FAILURE,
          FaultKind.PACKET_DELAY,
          FaultKind.CONNECTION_RESET);

  private static final List<FaultKind> ALL_FAULT_KINDS =
      Stream.concat(
              FAULT_KINDS.stream(),
              Stream.of(
                  FaultKind.CLUSTER_POWER_LOSS,
                  FaultKind.OLD_DISK,
                  FaultKind.EMPTY_DISK,
                  FaultKind.CORRUPT_DISK,
                  FaultKind.FULL_DISK))
          .toList();

  private final SimulatedCluster cluster;
  private final SimulatedObjectStores stores;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final List<String> earlierUrls = new ArrayList<>();
  private BackupSettings settings;
  private String url;

  /** Must precede the cluster's first event. */
  BackupSimulation(SimulatedCluster cluster) {
    this.cluster = cluster;
    stores = cluster.objectStores;
    scheduler = cluster.scheduler;
    random = scheduler.getRandom();
    settings = drawSettings();
    url = stores.enableBackup(settings);
  }

  /** The limits are small enough for a few seconds of load to cause many bases and deletions. */
  private BackupSettings drawSettings() {
    return new BackupSettings(
        random.nextInt(4) == 0
            ? BackupSettings.DEFAULTS.uploadInterval()
            : Duration.ofMillis(scheduler.drawLogUniform(100, 400)),
        (int) scheduler.drawLogUniform(512, 64 << 10),
        scheduler.drawLogUniform(256 << 10, 16 << 20),
        random.nextBoolean()
            ? BackupSettings.DEFAULTS.retention()
            : Duration.ofMillis(scheduler.drawLogUniform(500, 5000)),
        stores.isTiering() && random.nextBoolean()
            ? Duration.ofMillis(scheduler.drawLogUniform(1000, 10_000))
            : BackupSettings.DEFAULTS.erasureDeadline());
  }

  void runScenario() {
    scheduleVerification();
    if (!hasDefaultInterval() && random.nextInt(3) == 0) {
      new RebuildSimulation(cluster).runRebuild();
      return;
    }
    RestoreWorkload workload = new RestoreWorkload(cluster);
    for (int i = random.nextInt(4) == 0 ? 2 : 1; i > 0; i--) {
      runDisaster(workload);
    }
    workload.stopAndCheck();
    // The periodic verification exempts the objects that a restored cluster has yet to copy.
    cluster.pollCondition("a complete backup after the restore", () -> listProblems().isEmpty());
  }

  private boolean hasDefaultInterval() {
    return settings.uploadInterval().equals(BackupSettings.DEFAULTS.uploadInterval());
  }

  private void runDisaster(RestoreWorkload workload) {
    RestoreChecker checker = workload.checker;
    TopologyChanger topology = new TopologyChanger(cluster);
    cluster.pollCondition("the first bases", () -> listProblems().isEmpty());
    if (cluster.settings.changesPlacement()) {
      topology.startChanges();
    }
    FaultScheduler faults =
        hasDefaultInterval() ? startNodeFaults(FAULT_KINDS) : startFaults(ALL_FAULT_KINDS);
    runForUpTo(MAX_PHASE);
    Set<AttemptId> requiredCommits = checker.copyDurableCommits();
    long untilMs = Long.MAX_VALUE;
    Set<AttemptId> earlierAttempts = null;
    if (hasDefaultInterval()) {
      cluster.runFor(MAX_LOSS);
      cluster.trace.countEvent("backup: a restore had to reach the last 10 s", 1);
    } else {
      healFaults(faults);
      awaitBackup();
      if (settings.retention().equals(BackupSettings.DEFAULTS.retention())
          && random.nextBoolean()) {
        untilMs = cluster.getWallClockMs();
        // The nodes' estimate of the time can be behind by a few delays of the network.
        cluster.runFor(Duration.ofMillis(100));
        earlierAttempts = checker.copyStartedAttempts();
        cluster.trace.countEvent("backup: a restore to an earlier time", 1);
      }
      faults = startFaults(ALL_FAULT_KINDS);
      runForUpTo(MAX_PHASE);
    }
    topology.stopChanges();
    healFaults(faults);
    restoreCluster(untilMs);
    checker.recordRestore(requiredCommits);
    if (earlierAttempts != null) {
      checker.forbidOtherAttempts(earlierAttempts);
    }
    workload.replaceChannel();
    faults = startFaults(FAULT_KINDS);
    runForUpTo(MAX_PHASE);
    healFaults(faults);
    cluster.pollCondition(
        "the restored cluster", () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
  }

  /** Waits until the nodes' lag shows that the backup has all commits from before the call. */
  private void awaitBackup() {
    cluster.pollCondition(
        "a backup without gaps",
        () ->
            listProblems().isEmpty()
                && cluster
                    .placement
                    .map
                    .streamMembers()
                    .allMatch(member -> cluster.getNode(member.id()).isReady()));
    // A new leader's lag starts at 0, so it takes an interval to show a backlog.
    Duration maxLag = settings.uploadInterval().multipliedBy(3);
    long[] sinceNanos = {scheduler.getNowNanos()};
    cluster.pollCondition(
        "a low backup lag",
        () -> {
          if (cluster.nodes.stream().anyMatch(node -> node.getBackupLag().compareTo(maxLag) > 0)) {
            sinceNanos[0] = scheduler.getNowNanos();
          }
          return scheduler.getNowNanos() - sinceNanos[0] > 3 * maxLag.toNanos();
        });
  }

  private void restoreCluster(long untilMs) {
    RestorePlanner.Plan plan =
        RestorePlanner.planRestore(
            stores.getStore(url),
            url,
            stores::getStore,
            untilMs,
            /* readsObjects= */ true,
            Runnable::run);
    cluster.trace.printEvent("RESTORE of " + plan);
    cluster.trace.countEvent("backup: a restore ended at a gap", plan.warnings().size());
    cluster.trace.countEvent(
        "backup: a restore started from a parent's base",
        (int)
            plan.sources().stream()
                .filter(source -> !source.location().basePath().startsWith(source.groupId() + "/"))
                .count());
    earlierUrls.add(url);
    settings = drawSettings();
    url = stores.enableBackup(settings);
    cluster.restoreOnNewNodes(
        cluster.settings.replicationFactor() + random.nextInt(3), plan.sources());
  }

  void scheduleVerification() {
    scheduler.schedule(
        VERIFY_INTERVAL_NANOS,
        () -> {
          // A restored cluster has yet to copy some record objects.
          List<String> problems =
              listProblems().stream()
                  .filter(problem -> !problem.contains("has no base") && !isUncopiedObject(problem))
                  .toList();
          checkState(problems.isEmpty(), "violation: in the backup, %s", problems);
          scheduleVerification();
        });
  }

  private boolean isUncopiedObject(String problem) {
    String name = problem.replaceFirst(".*(/records/\\S+) is missing", "$1");
    return earlierUrls.stream()
        .flatMap(earlier -> stores.getStore(earlier).listAllKeys().stream())
        .anyMatch(key -> key.endsWith(name));
  }

  private List<String> listProblems() {
    MemoryObjectStore store = stores.getStore(url);
    return store.listAllKeys().isEmpty()
        ? List.of("an empty store has no base")
        : new BackupVerifier(BackupStore.openExisting(store), Runnable::run)
            .verifyBackup()
            .problems();
  }

  private FaultScheduler startFaults(List<FaultKind> kinds) {
    stores.scheduleFaults();
    return startNodeFaults(kinds);
  }

  private FaultScheduler startNodeFaults(List<FaultKind> kinds) {
    FaultScheduler faults = new FaultScheduler(cluster, null, kinds);
    faults.scheduleFaults();
    return faults;
  }

  private void healFaults(FaultScheduler faults) {
    faults.healCluster();
    stores.healStores();
  }

  private void runForUpTo(Duration maxDuration) {
    cluster.runFor(Duration.ofNanos(random.nextLong(maxDuration.toNanos())));
  }
}
