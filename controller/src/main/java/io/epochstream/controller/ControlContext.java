package io.epochstream.controller;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.network.ControlClient;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.replication.GroupStatus;
import io.epochstream.replication.ReplicationService;
import io.epochstream.runtime.EventLoop;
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
    client.sendToLeader(map, ClusterMap.CONTROLLER_GROUP_ID, request, callback);
  }

  /**
   * Returns whether a local replica that the map lists as a voter does not count in quorums yet.
   */
  public boolean hasRecoveringVoter() {
    return replication.getGroupStatuses().stream()
        .filter(status -> status.role() == GroupStatus.Role.RECOVERING)
        .map(status -> map.findShard(status.shardId()))
        .anyMatch(shard -> shard != null && shard.membership().voters().contains(nodeId));
  }
}
