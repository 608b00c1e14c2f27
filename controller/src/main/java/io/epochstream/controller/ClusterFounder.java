package io.epochstream.controller;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.ControlSession;
import io.epochstream.protocol.NodeInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Collects the first nodes of a new cluster, on the one node that an operator has initialized.
 * Owned by one loop.
 */
public final class ClusterFounder implements ControlSession.RequestHandler {
  private final int nodeCount;
  private final int replicationFactor;
  private final Consumer<List<NodeInfo>> callback;
  private final Map<HostAndPort, NodeInfo> candidates = new LinkedHashMap<>();
  private boolean complete;

  /**
   * Passes the nodes, numbered from {@code founder} as 1, to {@code callback} once there are {@code
   * nodeCount} on {@code replicationFactor} machines.
   */
  public ClusterFounder(
      NodeInfo founder, int nodeCount, int replicationFactor, Consumer<List<NodeInfo>> callback) {
    this.nodeCount = nodeCount;
    this.replicationFactor = replicationFactor;
    this.callback = callback;
    addCandidate(founder);
  }

  /**
   * Joining nodes keep asking, and get their identities from the founder once it runs as a node.
   */
  @Override
  public void handleRequest(ControlMessage request, Consumer<ControlMessage> replyCallback) {
    if (complete || !(request instanceof ControlMessage.Join join)) {
      replyCallback.accept(new ControlMessage.Unavailable("the cluster is being founded"));
      return;
    }
    NodeInfo node = join.node();
    if (candidates.values().stream()
        .anyMatch(
            other ->
                !other.address().equals(node.address())
                    && other.machine().equals(node.machine())
                    && !other.zone().equals(node.zone()))) {
      replyCallback.accept(
          new ControlMessage.Refused(
              "another node of machine "
                  + node.machine()
                  + " is not in zone '"
                  + node.zone()
                  + "'"));
      return;
    }
    addCandidate(node);
    replyCallback.accept(
        new ControlMessage.Enlisted(
            "the new cluster has %d of %d nodes, on %d of %d machines"
                .formatted(candidates.size(), nodeCount, countMachines(), replicationFactor)));
  }

  private void addCandidate(NodeInfo candidate) {
    candidates.put(candidate.address(), candidate);
    if (candidates.size() >= nodeCount && countMachines() == replicationFactor) {
      complete = true;
      List<NodeInfo> nodes = new ArrayList<>();
      candidates
          .values()
          .forEach(
              node ->
                  nodes.add(
                      new NodeInfo(nodes.size() + 1, node.address(), node.machine(), node.zone())));
      callback.accept(nodes);
    }
  }

  private long countMachines() {
    return candidates.values().stream()
        .map(NodeInfo::machine)
        .distinct()
        .limit(replicationFactor)
        .count();
  }
}
