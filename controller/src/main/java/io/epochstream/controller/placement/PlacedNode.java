package io.epochstream.controller.placement;

import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.Version;
import io.epochstream.protocol.NodeInfo;
import java.util.LinkedHashSet;
import java.util.Set;

/** A node, with the replicas that the plans assign to it. */
final class PlacedNode {
  final NodeInfo info;
  final Machine machine;
  final Set<PlacedShard> shards = new LinkedHashSet<>();
  Version version;
  NodeRecord.State state;
  boolean down;
  boolean recovering;
  DiskState diskState = DiskState.OK;

  /** Whether the node has been down for longer than the repair delay. */
  boolean expired;

  long replicaLoad;
  long leaderLoad;

  PlacedNode(NodeRecord record, Machine machine) {
    this.machine = machine;
    info = record.info();
    version = record.version();
    state = record.state();
    down = record.down();
    recovering = record.recovering();
  }

  int getId() {
    return info.id();
  }

  /** Restores {@link #expired}, which no record holds, for a node that was already repaired. */
  void inferExpiry() {
    expired = down && shards.isEmpty();
  }

  boolean keepsReplicas() {
    return state == NodeRecord.State.ACTIVE && !expired;
  }

  boolean isHealthy() {
    return state == NodeRecord.State.ACTIVE && !down && diskState != DiskState.FULL;
  }

  boolean acceptsReplicas() {
    return isHealthy() && diskState == DiskState.OK;
  }

  NodeRecord toRecord() {
    return new NodeRecord(
        version,
        new NodeInfo(info.id(), info.address(), machine.name, machine.zone),
        machine.ringSlot,
        state,
        down,
        recovering);
  }
}
