package io.epochstream.server.node;

import io.epochstream.controller.ControlContext;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.placement.DiskState;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.runtime.Cancellable;
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.state.ShardContext;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives this node's {@link DiskState}, logs it and tells the controller. Owned by the shard loop.
 */
final class DiskSpaceMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpaceMonitor.class);

  /** Reports repeat, because a new leader of the controller starts without them. */
  private static final int TICKS_PER_REPORT = 5;

  /** A replica also needs space for its log and its compaction. */
  private static final int REQUIRED_BYTES_PER_STORED_BYTE = 2;

  private final ControlContext context;
  private final LocalReplicas replicas;
  private final ShardContext shardContext;

  /** The size of each replica that the node has held while it was full. */
  private final Map<Integer, Long> storedBytesByShard = new HashMap<>();

  private DiskState state = DiskState.OK;
  private Cancellable timer;
  private int ticksInState;

  DiskSpaceMonitor(ControlContext context, LocalReplicas replicas, ShardContext shardContext) {
    this.context = context;
    this.replicas = replicas;
    this.shardContext = shardContext;
    timer = context.loop().schedule(context.settings().reportInterval().toNanos(), this::runTick);
  }

  DiskState getState() {
    return state;
  }

  void close() {
    timer.cancel();
  }

  private void runTick() {
    timer = context.loop().schedule(context.settings().reportInterval().toNanos(), this::runTick);
    DiskState current = computeState();
    if (current != state) {
      state = current;
      ticksInState = 0;
      logState();
    }
    if (state == DiskState.OK) {
      storedBytesByShard.clear();
    } else if (ticksInState++ % TICKS_PER_REPORT == 0) {
      if (state == DiskState.FULL) {
        measureReplicas();
      }
      context.sendToController(new ControlMessage.CheckNode(context.nodeId()), reply -> {});
    }
  }

  private DiskState computeState() {
    long spareBytes = shardContext.getSpareDiskBytes();
    if (spareBytes < 0) {
      return DiskState.FULL;
    }
    return spareBytes < computeRequiredBytes() ? DiskState.LOW : DiskState.OK;
  }

  /** Returns the space that the replicas which have left would need to return. */
  private long computeRequiredBytes() {
    return REQUIRED_BYTES_PER_STORED_BYTE
        * storedBytesByShard.entrySet().stream()
            .filter(entry -> replicas.findShard(entry.getKey()) == null)
            .mapToLong(Map.Entry::getValue)
            .sum();
  }

  private void measureReplicas() {
    for (GroupStatus group : context.replication().getGroupStatuses()) {
      ShardReplica shard = replicas.findShard(group.shardId());
      if (shard != null) {
        shard.estimateStoredBytes(
            bytes -> storedBytesByShard.merge(group.shardId(), bytes, Math::max));
      }
    }
  }

  private void logState() {
    long spareBytes = shardContext.getSpareDiskBytes();
    switch (state) {
      case OK -> LOG.info("The disk has enough free space again");
      case LOW ->
          LOG.warn(
              "The node receives no replicas until its disk has {} more free bytes",
              computeRequiredBytes() - spareBytes);
      case FULL ->
          LOG.warn(
              "The disk is nearly full, {} bytes below its minimum of free space. Leadership and replicas move to other nodes where possible; free space or add a machine",
              -spareBytes);
    }
  }
}
