package io.epochstream.replication;

import static io.epochstream.testsupport.simulation.Scheduler.MILLISECOND;

import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.testsupport.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Simulated nodes whose leaders propose continuously. Group g prefers voter g + 1. */
final class TestCluster {
  final Scheduler scheduler;
  final TestNetwork network;
  final List<TestNode> nodes = new ArrayList<>();

  /** The nodes whose advertised address belongs to no host. */
  final Set<Integer> undialableIds = new HashSet<>();

  final int groupCount;
  ReplicationSettings settings =
      ReplicationSettings.DEFAULTS.withLogLimits(16 << 10, 64 << 10, 4 << 10);
  long proposalIntervalNanos = 5 * MILLISECOND;
  int entryBytes = 64;
  boolean proposing = true;
  boolean hasBootWitnesses;
  final int voterCount;
  private final Map<Integer, GroupChecker> checkers = new TreeMap<>();

  /** The number of initial nodes. Each group has consecutive ones as its voters. */
  private final int ringSize;

  TestCluster(long seed, int voterCount, int groupCount) {
    this(seed, voterCount, groupCount, voterCount);
  }

  TestCluster(long seed, int voterCount, int groupCount, int ringSize) {
    this.ringSize = ringSize;
    scheduler = new Scheduler(seed);
    network = new TestNetwork(scheduler);
    this.voterCount = voterCount;
    this.groupCount = groupCount;
    IntStream.range(0, ringSize).forEach(unused -> addNode());
  }

  TestNode addNode() {
    nodes.add(new TestNode(this, nodes.size() + 1));
    return getNode(nodes.size());
  }

  TestNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  GroupChecker getChecker(int groupId) {
    return checkers.computeIfAbsent(groupId, unused -> new GroupChecker());
  }

  /** Creates the groups, starts the load, and waits for the preferred leaders. */
  TestCluster start() {
    nodes.forEach(node -> startNode(node, true));
    generateLoad();
    awaitPreferredLeaders();
    return this;
  }

  void startNode(TestNode node, boolean create) {
    node.boot();
    for (int groupId = 0; groupId < groupCount; groupId++) {
      List<Integer> voterIds =
          IntStream.range(groupId, groupId + voterCount)
              .mapToObj(index -> index % ringSize + 1)
              .toList();
      if (node.id > ringSize || voterIds.contains(node.id)) {
        node.startGroup(groupId, voterIds, create);
      }
    }
  }

  /** Starts the watchdog of each node, and returns their loops. */
  List<TestLoop> startWatchdogs() {
    List<TestLoop> loops = new ArrayList<>();
    for (TestNode node : nodes) {
      TestLoop loop = new TestLoop(scheduler, node.id);
      node.service.startWatchdog(loop, node.createNetwork(loop));
      loops.add(loop);
    }
    runMillis(500);
    return loops;
  }

  void restartNode(int nodeId) {
    getNode(nodeId).crash();
    startNode(getNode(nodeId), false);
  }

  void isolateNode(int nodeId) {
    for (TestNode other : nodes) {
      network.block(nodeId, other.id);
      network.block(other.id, nodeId);
    }
  }

  boolean isLeading(int nodeId, int groupId) {
    TestNode node = getNode(nodeId);
    return node.running
        && node.stateMachines.containsKey(groupId)
        && node.stateMachines.get(groupId).leading;
  }

  Optional<TestNode> findLeader(int groupId) {
    return nodes.stream().filter(node -> isLeading(node.id, groupId)).findFirst();
  }

  void runMillis(long millis) {
    scheduler.runFor(Duration.ofMillis(millis));
  }

  /** Returns the simulated milliseconds until {@code condition} held. */
  long waitUntil(String description, BooleanSupplier condition) {
    for (long millis = 0; millis < 30_000; millis++) {
      if (condition.getAsBoolean()) {
        return millis;
      }
      runMillis(1);
    }
    throw new AssertionError(
        "timed out waiting for "
            + description
            + nodes.stream()
                .filter(node -> node.running)
                .map(node -> "\n" + node.id + ": " + node.service.getGroupStatuses())
                .toList());
  }

  void awaitPreferredLeaders() {
    waitUntil(
        "preferred leaders",
        () ->
            IntStream.range(0, groupCount)
                .allMatch(groupId -> isLeading(groupId % ringSize + 1, groupId)));
  }

  /** Waits until every running replica has applied entries that were proposed after this call. */
  void awaitProgress() {
    new TreeMap<>(checkers)
        .forEach(
            (groupId, checker) -> {
              long targetIndex =
                  checker.getHighestAppliedIndex() + ReplicaGroup.MAX_UNAPPLIED_PROPOSALS + 1;
              waitUntil(
                  "index " + targetIndex + " of group " + groupId,
                  () ->
                      nodes.stream()
                          .filter(node -> node.running && node.stateMachines.containsKey(groupId))
                          .allMatch(
                              node ->
                                  node.stateMachines.get(groupId).state.index() >= targetIndex));
            });
  }

  private void generateLoad() {
    scheduler.schedule(
        scheduler.getRandom().nextLong(2 * proposalIntervalNanos), this::generateLoad);
    for (TestNode node : nodes) {
      if (proposing && node.running) {
        node.loop.execute(
            () ->
                node.stateMachines
                    .values()
                    .forEach(
                        stateMachine -> {
                          stateMachine.proposeIfLeading(entryBytes);
                          if (scheduler.getRandom().nextInt(4) == 0) {
                            stateMachine.confirmIfLeading();
                          }
                        }));
      }
    }
  }
}
