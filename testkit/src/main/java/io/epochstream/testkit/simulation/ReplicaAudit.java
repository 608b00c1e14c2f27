package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.wal.LogEntry;
import io.epochstream.storage.wal.WriteAheadLog;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Ends a simulation by checking what clients cannot see: every replica catches up, holds the same
 * committed records as its peers, and has no fenced payload in its committed log.
 */
final class ReplicaAudit {
  /** Lets the requests that nodes have already received take effect. */
  private static final Duration DRAIN_TIME = Duration.ofMillis(300);

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final BlockingExecutor executor;

  ReplicaAudit(SimulatedCluster cluster) {
    this.cluster = cluster;
    SimulatedProcess process = new SimulatedProcess(cluster.scheduler, "audit", 0);
    loop = process.createLoop();
    executor = process.createExecutor(loop, 1, 1);
  }

  /** Disconnects all clients, shuts all nodes down and inspects their storage. */
  void checkReplicas() {
    cluster.disconnectClients();
    cluster.runFor(DRAIN_TIME);
    cluster.pollCondition("all replicas to catch up", this::haveReplicasConverged);
    List<ShardDescriptor> shards =
        List.copyOf(requireNonNull(cluster.nodes.get(0).findMap()).getShards());
    Map<Integer, Long> commitIndexes = new HashMap<>();
    listStatuses().forEach(status -> commitIndexes.put(status.shardId(), status.commitIndex()));
    cluster.nodes.forEach(SimulatedNode::shutDown);
    cluster.pollCondition(
        "the shutdown",
        () -> cluster.nodes.stream().noneMatch(node -> node.getProcess().isAlive()));
    // Opening a log can delete unused segments, so each is opened once.
    Map<Integer, WriteAheadLog> logs = new TreeMap<>();
    for (ShardDescriptor shard : shards) {
      if (!shard.isController()) {
        for (int nodeId : shard.membership().voters()) {
          searchLog(
              logs.computeIfAbsent(nodeId, this::openLog),
              shard.id(),
              requireNonNull(commitIndexes.get(shard.id())));
        }
        checkShard(shard.toRoute());
      }
    }
    logs.values().forEach(WriteAheadLog::close);
    cluster.checkHistory();
  }

  private List<GroupStatus> listStatuses() {
    return cluster.nodes.stream().flatMap(node -> node.getGroupStatuses().stream()).toList();
  }

  private boolean haveReplicasConverged() {
    Map<Integer, Long> lastIndexes = new HashMap<>();
    List<GroupStatus> statuses = listStatuses();
    statuses.forEach(status -> lastIndexes.merge(status.shardId(), status.lastIndex(), Math::max));
    return cluster
            .placement
            .map
            .streamMembers()
            .allMatch(member -> cluster.getNode(member.id()).isReady())
        && cluster.placement.isSettled()
        && statuses.stream()
            .allMatch(
                status ->
                    status.appliedIndex() == requireNonNull(lastIndexes.get(status.shardId())));
  }

  private void checkShard(ShardRoute route) {
    List<String> expected = null;
    for (int nodeId : route.replicaNodeIds()) {
      NodeStorage storage = cluster.getNode(nodeId).getStorage();
      List<String> actual =
          new OfflineReplica(cluster, loop, executor, cluster.openStore(storage.copy()), route)
              .readContents();
      if (expected != null && !actual.equals(expected)) {
        throw new IllegalStateException(
            "violation: node %d differs from its peers on shard %d: %s"
                .formatted(
                    nodeId,
                    route.id(),
                    Sets.symmetricDifference(
                        new LinkedHashSet<>(expected), new LinkedHashSet<>(actual))));
      }
      expected = actual;
    }
  }

  private WriteAheadLog openLog(int nodeId) {
    return WriteAheadLog.open(
        cluster.getNode(nodeId).getStorage().disk(),
        cluster.getNode(nodeId).getStorage().readOwner(),
        loop,
        executor,
        executor,
        cluster.settings.node().logSegmentBytes());
  }

  private void searchLog(WriteAheadLog log, int shardId, long commitIndex) {
    long firstIndex = log.getFirstIndex(shardId);
    if (firstIndex <= commitIndex) {
      List<LogEntry> entries =
          cluster.awaitResult(
              "a log read",
              loop,
              callback ->
                  log.readEntries(shardId, firstIndex, commitIndex, Long.MAX_VALUE, callback));
      entries.forEach(entry -> cluster.history.checkStoredBytes(entry.payload()));
    }
  }
}
