package io.epochstream.controller;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.net.HostAndPort;
import io.epochstream.controller.network.ControlClient;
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

  private static final int MAX_CONCURRENT_CONFIRMATIONS = 64;

  private final int nodeCount;
  private final int replicationFactor;
  private final List<NodeInfo> nodes = new ArrayList<>();
  private final Map<HostAndPort, Integer> indexesByAddress = new HashMap<>();
  private final ListMultimap<String, NodeInfo> nodesByMachine = ArrayListMultimap.create();

  /** Names a node that the latest {@link #confirmNodes} removed, or is empty. */
  private String confirmationFailure = "";

  /** Enlists nodes until there are {@code nodeCount} on {@code replicationFactor} machines. */
  public ClusterFounder(NodeInfo founder, int nodeCount, int replicationFactor) {
    this.nodeCount = nodeCount;
    this.replicationFactor = replicationFactor;
    addCandidate(founder);
  }

  /**
   * Passes the nodes, numbered from the founder as 1, to {@code callback}, or an empty list if
   * there are too few. It first removes each node that has stopped or restarted since its
   * enlistment, because only the enlisted process creates that node's shards. Calls must not
   * overlap.
   */
  public void confirmNodes(ControlClient client, Consumer<List<NodeInfo>> callback) {
    if (hasEnoughNodes()) {
      confirmBatch(client, 1, new ArrayList<>(nodes.subList(0, 1)), callback);
    } else {
      callback.accept(List.of());
    }
  }

  private void confirmBatch(
      ControlClient client,
      int startIndex,
      List<NodeInfo> confirmedNodes,
      Consumer<List<NodeInfo>> callback) {
    if (startIndex == nodes.size()) {
      List<NodeInfo> enlistedNodes = List.copyOf(nodes);
      nodes.clear();
      indexesByAddress.clear();
      nodesByMachine.clear();
      confirmedNodes.forEach(this::addCandidate);
      confirmationFailure =
          enlistedNodes.stream()
              .map(NodeInfo::address)
              .filter(address -> !indexesByAddress.containsKey(address))
              .findFirst()
              .map(
                  address ->
                      "; "
                          + address
                          + " failed the last confirmation: it had stopped, or the initialized node cannot reach that address")
              .orElse("");
      callback.accept(hasEnoughNodes() ? List.copyOf(nodes) : List.of());
      return;
    }
    int endIndex = Math.min(nodes.size(), startIndex + MAX_CONCURRENT_CONFIRMATIONS);
    List<NodeInfo> batch = List.copyOf(nodes.subList(startIndex, endIndex));
    client.sendToAll(
        batch,
        node -> new ControlMessage.ConfirmEnlistment(),
        replies -> {
          batch.stream()
              .filter(node -> replies.get(node.id()) instanceof ControlMessage.Accepted)
              .forEach(confirmedNodes::add);
          confirmBatch(client, endIndex, confirmedNodes, callback);
        });
  }

  private boolean hasEnoughNodes() {
    return nodes.size() >= nodeCount && nodesByMachine.keySet().size() >= replicationFactor;
  }

  /**
   * Joining nodes keep asking, and get their identities from the founder once it runs as a node.
   */
  @Override
  public void handleRequest(ControlMessage request, Consumer<ControlMessage> replyCallback) {
    if (hasEnoughNodes() || !(request instanceof ControlMessage.Join join)) {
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
    return "the new cluster has %d of %d nodes, on %d of at least %d machines%s%s"
        .formatted(
            nodes.size(),
            nodeCount,
            machineCount,
            replicationFactor,
            machineCount < Math.min(nodes.size(), replicationFactor)
                ? "; nodes with one advertised host share a machine unless --machine differs"
                : "",
            confirmationFailure);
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
    return index;
  }
}
