package io.epochstream.server.node;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.replication.group.Membership;
import java.util.Set;

/**
 * Decides whether a leader may add a node to its group. After a power loss, a group's replicas wait
 * for all its members. A member without an identity, at an address that no disk holds, could never
 * answer, because the controller that assigns identities may be waiting for it too. And a restore
 * waits only for the nodes in the map files, which may lack that of the leader. Owned by the shard
 * loop.
 */
final class LearnerAdmission {
  private final ControlContext context;
  private final ClusterMapFile mapFile;

  /** By the id of a learner: the nodes that have stored its identity or its address. */
  private final SetMultimap<Integer, Integer> confirmedIds = HashMultimap.create();

  /** Likewise, the nodes that have confirmed that, or are being asked. */
  private final SetMultimap<Integer, Integer> askedIds = HashMultimap.create();

  LearnerAdmission(ControlContext context, ClusterMapFile mapFile) {
    this.context = context;
    this.mapFile = mapFile;
  }

  /**
   * Returns whether the node has stored its identity, and this node and a majority of {@code
   * membership} have stored its address. Otherwise starts to establish that, and the caller asks
   * again later.
   */
  boolean tryAdmitNode(int nodeId, Membership membership) {
    Set<Integer> confirmed = confirmedIds.get(nodeId);
    if (!confirmed.contains(nodeId)) {
      requestConfirmation(nodeId, nodeId, new ControlMessage.ConfirmLearner(nodeId));
      return false;
    }
    NodeRecord node = requireNonNull(context.map().findNode(nodeId));
    if (askedIds.put(nodeId, context.nodeId())) {
      mapFile.saveNewNodes(() -> confirmed.add(context.nodeId()));
    }
    for (int voterId : membership.voters()) {
      requestConfirmation(nodeId, voterId, new ControlMessage.StoreNode(voterId, node));
    }
    return confirmed.contains(context.nodeId()) && membership.hasQuorum(confirmed::contains);
  }

  private void requestConfirmation(int learnerId, int recipientId, ControlMessage request) {
    if (askedIds.put(learnerId, recipientId)) {
      context
          .client()
          .sendRequest(
              requireNonNull(context.map().findAddress(recipientId)),
              request,
              reply -> {
                if (reply instanceof ControlMessage.Accepted) {
                  confirmedIds.put(learnerId, recipientId);
                } else {
                  askedIds.remove(learnerId, recipientId);
                }
              });
    }
  }
}
