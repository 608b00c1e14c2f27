package io.epochstream.server.node;

import static java.util.Objects.requireNonNull;

import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.network.ControlMessage;
import java.util.BitSet;

/**
 * Decides whether a leader may add a node to its group. After a power loss, a group's replicas wait
 * for all its members. A member without an identity, at an address that no disk holds, could never
 * answer, because the controller that assigns identities may be waiting for it too. Owned by the
 * shard loop.
 */
final class LearnerAdmission {
  private final ControlContext context;
  private final ClusterMapFile mapFile;
  private final BitSet admittedNodeIds = new BitSet();
  private final BitSet pendingNodeIds = new BitSet();

  LearnerAdmission(ControlContext context, ClusterMapFile mapFile) {
    this.context = context;
    this.mapFile = mapFile;
  }

  /**
   * Returns whether the node has stored its identity, and this node has stored its address.
   * Otherwise starts to establish both, and the caller asks again later.
   */
  boolean tryAdmitNode(int nodeId) {
    if (!admittedNodeIds.get(nodeId) && !pendingNodeIds.get(nodeId)) {
      pendingNodeIds.set(nodeId);
      context
          .client()
          .sendRequest(
              requireNonNull(context.map().findAddress(nodeId)),
              new ControlMessage.ConfirmLearner(nodeId),
              reply -> {
                if (reply instanceof ControlMessage.Accepted) {
                  mapFile.saveNewNodes(() -> admittedNodeIds.set(nodeId));
                } else {
                  pendingNodeIds.clear(nodeId);
                }
              });
    }
    return admittedNodeIds.get(nodeId);
  }
}
