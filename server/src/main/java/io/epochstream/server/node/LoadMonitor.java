package io.epochstream.server.node;

import io.epochstream.controller.ControlContext;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.placement.SplitCause;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.runtime.Cancellable;
import io.epochstream.shard.ShardReplica;
import java.util.HashMap;
import java.util.Map;

/**
 * Asks the controller to split the hot or large shards that this node leads. Owned by the shard
 * loop.
 */
final class LoadMonitor {
  private static final int REPORT_INTERVALS_PER_SAMPLE = 10;

  private final ControlContext context;
  private final LocalReplicas replicas;
  private Map<Integer, Long> operationCounts = new HashMap<>();
  private Cancellable timer = () -> {};
  private long sampleNanos;

  LoadMonitor(ControlContext context, LocalReplicas replicas) {
    this.context = context;
    this.replicas = replicas;
    sampleShards();
  }

  void close() {
    timer.cancel();
  }

  private void sampleShards() {
    timer =
        context
            .loop()
            .schedule(
                REPORT_INTERVALS_PER_SAMPLE * context.settings().reportInterval().toNanos(),
                this::sampleShards);
    double elapsedSeconds = (double) (context.loop().nanoTime() - sampleNanos) / 1e9;
    sampleNanos = context.loop().nanoTime();
    Map<Integer, Long> previousCounts = operationCounts;
    operationCounts = new HashMap<>();
    for (GroupStatus status : context.replication().getGroupStatuses()) {
      ShardReplica shard = replicas.findShard(status.shardId());
      if (shard == null || !shard.isLeader()) {
        continue;
      }
      ShardRoute route = shard.getRoute();
      long count = shard.getAppliedOperationCount();
      operationCounts.put(route.id(), count);
      if ((double) (count - previousCounts.getOrDefault(route.id(), count))
          > (double) context.settings().splitOperationsPerSecond() * elapsedSeconds) {
        requestSplit(route, SplitCause.REQUEST_RATE);
      }
      shard.estimateStoredBytes(
          bytes -> {
            if (bytes > context.settings().splitBytes()) {
              requestSplit(route, SplitCause.STORED_BYTES);
            }
          });
    }
  }

  private void requestSplit(ShardRoute route, SplitCause cause) {
    context.sendToController(
        new ControlMessage.RequestSplit(route.id(), route.endHash(), cause), reply -> {});
  }
}
