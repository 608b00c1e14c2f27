package io.epochstream.controller;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.network.ControlClient;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.replication.ReplicationService;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;

/** What the control-plane components of one node share. All of it is owned by {@code loop}. */
public record ControlContext(
    int nodeId,
    EventLoop loop,
    ClusterMap map,
    ControlClient client,
    ReplicationService replication,
    ControllerSettings settings) {
  /** Passes exactly one reply to {@code callback}. */
  public void sendToController(
      ControlMessage.ControllerRequest request, Consumer<ControlMessage> callback) {
    client.sendToLeader(map, map.getControllerId(), request, callback);
  }

  /** Returns whether a local replica that {@link #isVoterOrDiverged} is recovering or sealed. */
  public boolean hasRecoveringVoter() {
    return replication.getGroupStatuses().stream()
        .anyMatch(status -> !status.takesPartInRaft() && isVoterOrDiverged(status));
  }

  /**
   * Returns whether the map or the replica's own log lists it as a voter, or it waits for an
   * operator. No quorum depends on any other local replica.
   */
  public boolean isVoterOrDiverged(GroupStatus status) {
    ShardDescriptor shard = map.findShard(status.shardId());
    return (shard != null && shard.membership().voters().contains(nodeId))
        || status.membership().voters().contains(nodeId)
        || status.role() == GroupStatus.Role.SEALED
        || !status.lostNodeIds().isEmpty();
  }

  /** Returns the voters that any local replica in Raft knows to be suspended. */
  public List<Integer> listSuspendedNodeIds() {
    return replication.getGroupStatuses().stream()
        .filter(GroupStatus::takesPartInRaft)
        .flatMap(status -> status.suspendedNodeIds().stream())
        .distinct()
        .toList();
  }
}
