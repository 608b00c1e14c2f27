package io.epochstream.replication;

import static io.epochstream.testsupport.simulation.Scheduler.MILLISECOND;

import io.epochstream.replication.group.ReplicationSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Injects random faults under load while {@link GroupChecker} checks safety, then heals and
 * requires progress. {@code -Dreplication.firstSeed} and {@code -Dreplication.seedCount} select the
 * seeds.
 */
class RandomFaultTest {
  private TestCluster cluster;
  private SplittableRandom random;
  private boolean retainsWholeLog;
  private Duration suspensionDelay = ReplicationSettings.DEFAULTS.suspensionDelay();
  private boolean hasBootWitnesses;
  private int minoritySize;
  private List<Integer> targetVoters = List.of(1, 2, 3);
  private boolean movingVoters = true;
  private final Map<Integer, TestNode.DiskImage> oldDisks = new HashMap<>();

  /** The nodes that lost data and have not recovered. The promise covers a minority of them. */
  private final Set<TestNode> rolledBackNodes = new LinkedHashSet<>();

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("replication.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("replication.seedCount", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void keepsOneHistoryAndResumes(long seed) {
    reportSeed(
        seed,
        () -> {
          startCluster(seed, seed % 10 == 0 ? 1 : seed % 3 == 0 ? 5 : 3, 2);
          injectFaults();
          cluster.awaitProgress();
          cluster.awaitPreferredLeaders();
          cluster.waitUntil(
              "acknowledgements from all followers",
              () ->
                  cluster.nodes.stream()
                      .flatMap(node -> node.service.getGroupStatuses().stream())
                      .allMatch(status -> !status.followerLag().containsValue(status.lastIndex())));
        });
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void keepsOneHistoryWhileVotersMove(long seed) {
    reportSeed(
        seed,
        () -> {
          startCluster(seed, 3, 1);
          cluster.addNode().boot();
          cluster.addNode().boot();
          moveVotersContinuously();
          injectFaults();
          movingVoters = false;
          cluster.runMillis(3000);
          cluster.waitUntil(
              "voters " + targetVoters, () -> TestController.reconcile(cluster, 0, targetVoters));
          cluster.nodes.stream()
              .filter(node -> !targetVoters.contains(node.id))
              .forEach(node -> node.deleteReplica(0));
          cluster.awaitProgress();
        });
  }

  /** Releasing entries restarts a leader's probe, which can hide a follower that never rejoins. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void resumesWhenNoEntriesAreReleased(long seed) {
    retainsWholeLog = true;
    keepsOneHistoryAndResumes(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void keepsOneHistoryWhenMostFaultsSuspendAVoter(long seed) {
    suspensionDelay = Duration.ofMillis(1);
    if (seed % 2 == 0) {
      keepsOneHistoryWhileVotersMove(seed);
    } else {
      keepsOneHistoryAndResumes(seed);
    }
  }

  /** The nodes outside a group are its arbiters, and suspensions become final after 3 s. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void keepsOneHistoryWithBootWitnessesAndArbiters(long seed) {
    hasBootWitnesses = true;
    suspensionDelay = Duration.ofMillis(100);
    if (seed % 2 == 0) {
      keepsOneHistoryWhileVotersMove(seed);
    } else {
      keepsOneHistoryAndResumes(seed);
    }
  }

  private static void reportSeed(long seed, Runnable simulation) {
    try {
      simulation.run();
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError("seed " + seed + ": " + failure, failure);
    }
  }

  private void moveVotersContinuously() {
    if (movingVoters && random.nextInt(50) == 0) {
      targetVoters = random.ints(1, 6).distinct().limit(3).boxed().toList();
    }
    TestController.reconcile(cluster, 0, targetVoters);
    cluster.scheduler.schedule(10 * MILLISECOND, this::moveVotersContinuously);
  }

  private void startCluster(long seed, int voterCount, int groupCount) {
    boolean hasArbiters = hasBootWitnesses && groupCount > 1 && seed % 4 == 1;
    cluster = new TestCluster(seed, voterCount, groupCount, voterCount + (hasArbiters ? 1 : 0));
    cluster.hasBootWitnesses = hasBootWitnesses;
    if (retainsWholeLog) {
      cluster.settings = ReplicationSettings.DEFAULTS;
    }
    cluster.settings = cluster.settings.withSuspensionDelay(suspensionDelay);
    minoritySize = voterCount / 2;
    random = cluster.scheduler.getRandom();
    cluster.network.latencyNanos = 50_000L << random.nextInt(10);
    cluster.nodes.forEach(node -> node.syncNanos = 100_000L << random.nextInt(8));
    cluster.start();
  }

  private void injectFaults() {
    for (int step = 0; step < 60; step++) {
      rolledBackNodes.removeIf(TestNode::isRecovered);
      injectFault(chooseNode());
      cluster.scheduler.runFor(
          Duration.ofNanos(random.nextLong(MILLISECOND << random.nextInt(13))));
    }
    cluster.network.heal();
    startStoppedNodes();
  }

  private void injectFault(TestNode node) {
    switch (random.nextInt(hasBootWitnesses ? 16 : 14)) {
      case 14 -> node.cutPower();
      case 15 -> {
        node.cutPower();
        rollBackDisk(node);
      }
      case 0 -> node.crash();
      case 1 -> cluster.restartNode(node.id);
      case 2 -> oldDisks.put(node.id, node.copyDisk());
      case 3, 4 -> rollBackDisk(node);
      case 5 -> cluster.isolateNode(node.id);
      case 6 -> cluster.network.block(node.id, chooseNode().id);
      case 7 -> cluster.network.closeConnections(node.id);
      case 8 -> node.loop.pause(random.nextLong(1000 * MILLISECOND));
      case 9 -> node.diskResumeNanos = node.loop.nanoTime() + random.nextLong(2000 * MILLISECOND);
      case 10, 11 -> startStoppedNodes();
      default -> cluster.network.heal();
    }
  }

  private void rollBackDisk(TestNode node) {
    if (rolledBackNodes.contains(node) || rolledBackNodes.size() < minoritySize) {
      rolledBackNodes.add(node);
      node.crash();
      if (oldDisks.containsKey(node.id) && random.nextInt(3) > 0) {
        node.restoreDisk(oldDisks.get(node.id));
      } else {
        node.eraseDisk();
      }
      cluster.restartNode(node.id);
    }
  }

  private void startStoppedNodes() {
    cluster.nodes.stream()
        .filter(node -> !node.running)
        .forEach(node -> cluster.restartNode(node.id));
  }

  private TestNode chooseNode() {
    return cluster.nodes.get(random.nextInt(cluster.nodes.size()));
  }
}
