package io.epochstream.controller;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.net.HostAndPort;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.ControlSession;
import io.epochstream.protocol.NodeInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Collects the first nodes of a new cluster, on the one node that an operator has initialized.
 * Owned by one loop.
 */
public final class ClusterFounder implements ControlSession.RequestHandler {
  /** The first map spreads along a tree, in which each node sends it to this many others. */
  private static final int FAN_OUT = 64;

  private final int nodeCount;
  private final int replicationFactor;
  private final Consumer<List<NodeInfo>> callback;
  private final List<NodeInfo> nodes = new ArrayList<>();
  private final Map<HostAndPort, Integer> indexesByAddress = new HashMap<>();
  private final ListMultimap<String, NodeInfo> nodesByMachine = ArrayListMultimap.create();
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
    if (nodesByMachine.get(node.machine()).stream()
        .anyMatch(
            other ->
                !other.address().equals(node.address()) && !other.zone().equals(node.zone()))) {
      replyCallback.accept(
          new ControlMessage.Refused(
              "another node of machine "
                  + node.machine()
                  + " is not in zone '"
                  + node.zone()
                  + "'"));
      return;
    }
    int index = addCandidate(node);
    replyCallback.accept(
        new ControlMessage.Enlisted(
            describeProgress(), nodes.get((index - 1) / FAN_OUT).address()));
  }

  public String describeProgress() {
    int machineCount = nodesByMachine.keySet().size();
    return "the new cluster has %d of %d nodes, on %d of at least %d machines%s"
        .formatted(
            nodes.size(),
            nodeCount,
            machineCount,
            replicationFactor,
            machineCount < Math.min(nodes.size(), replicationFactor)
                ? "; nodes with one advertised host share a machine unless --machine differs"
                : "");
  }

  /** Adds {@code candidate} or replaces the node at its address, and returns its index. */
  private int addCandidate(NodeInfo candidate) {
    int index = indexesByAddress.computeIfAbsent(candidate.address(), unused -> nodes.size());
    NodeInfo node =
        new NodeInfo(index + 1, candidate.address(), candidate.machine(), candidate.zone());
    if (index == nodes.size()) {
      nodes.add(node);
    } else {
      NodeInfo replaced = nodes.set(index, node);
      nodesByMachine.remove(replaced.machine(), replaced);
    }
    nodesByMachine.put(node.machine(), node);
    if (nodes.size() >= nodeCount && nodesByMachine.keySet().size() >= replicationFactor) {
      complete = true;
      callback.accept(List.copyOf(nodes));
    }
    return index;
  }
}
