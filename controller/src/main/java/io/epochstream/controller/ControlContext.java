package io.epochstream.controller;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.network.ControlClient;
import io.epochstream.controller.network.ControlMessage;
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
}
