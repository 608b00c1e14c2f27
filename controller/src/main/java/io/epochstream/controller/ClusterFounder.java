package io.epochstream.controller;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstream.controller.network.ControlClient;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.ControlSession;
import io.epochstream.controller.network.Enlistment;
import io.epochstream.protocol.NodeInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Collects the first nodes of a new cluster, on the one node that an operator has initialized.
 * Owned by one loop.
 *
 * <p>A node that asks to join is a <em>candidate</em> once the founder has reached its address.
 * When there are enough candidates, the founder proposes its cluster id to each that asks again. A
 * node that has stored that id as its {@link Enlistment} is a founding member. So a node that
 * stopped earlier is left out, and one that stops later creates its shards after its restart. No
 * timeout removes a node.
 */
public final class ClusterFounder implements ControlSession.RequestHandler {
  /** The first map spreads along a tree, in which each node sends it to this many others. */
  private static final int FAN_OUT = 64;

  /** Long, because a founder may be busy with the TLS handshakes of all nodes. */
  private static final long PROBE_TIMEOUT_NANOS = 60_000_000_000L;

  private final ControlClient client;
  private final String clusterId;
  private final int nodeCount;
  private final int replicationFactor;
  private final NodeList candidates = new NodeList();
  private final NodeList members = new NodeList();
  private final Set<HostAndPort> probedAddresses = new HashSet<>();

  /** Names the latest address that the founder could not reach, or is empty. */
  private String probeFailure = "";

  /** Enlists nodes until there are {@code nodeCount} on {@code replicationFactor} machines. */
  public ClusterFounder(
      ControlClient client,
      String clusterId,
      NodeInfo founder,
      int nodeCount,
      int replicationFactor) {
    this.client = client;
    this.clusterId = clusterId;
    this.nodeCount = nodeCount;
    this.replicationFactor = replicationFactor;
    candidates.addNode(founder);
    members.addNode(founder);
  }

  /** Returns the founding members, numbered from the founder as 1, or none if there are too few. */
  public List<NodeInfo> listMembers() {
    return members.isComplete() ? List.copyOf(members.nodes) : List.of();
  }

  /**
   * Joining nodes keep asking, and get their identities from the founder once it runs as a node.
   */
  @Override
  public void handleRequest(ControlMessage request, Consumer<ControlMessage> replyCallback) {
    if (members.isComplete() || !(request instanceof ControlMessage.Join join)) {
      replyCallback.accept(new ControlMessage.Unavailable("the cluster is being founded"));
      return;
    }
    HostAndPort address = join.node().address();
    if (address.equals(members.nodes.get(0).address())) {
      replyCallback.accept(
          new ControlMessage.Refused(
              "the initialized node has the address " + address + "; set another --advertise"));
    } else if (candidates.indexesByAddress.containsKey(address)) {
      replyCallback.accept(enlistNode(join));
    } else if (probedAddresses.add(address)) {
      probeNode(join, replyCallback);
    } else {
      replyCallback.accept(new ControlMessage.Unavailable(describeProgress()));
    }
  }

  private void probeNode(ControlMessage.Join join, Consumer<ControlMessage> replyCallback) {
    HostAndPort address = join.node().address();
    client.sendRequest(
        address,
        new ControlMessage.Identify(),
        PROBE_TIMEOUT_NANOS,
        reply -> {
          probedAddresses.remove(address);
          if (reply instanceof ControlMessage.Identified) {
            probeFailure = "";
            replyCallback.accept(enlistNode(join));
          } else {
            probeFailure =
                "; the initialized node cannot reach " + address + ", which asked to join";
            replyCallback.accept(new ControlMessage.Unavailable(describeProgress()));
          }
        });
  }

  private ControlMessage enlistNode(ControlMessage.Join join) {
    NodeInfo node = join.node();
    if (candidates.nodesByMachine.get(node.machine()).stream()
        .anyMatch(
            other ->
                !other.address().equals(node.address()) && !other.zone().equals(node.zone()))) {
      return new ControlMessage.Refused(
          "another node of machine %s is not in zone '%s'".formatted(node.machine(), node.zone()));
    }
    int index = candidates.addNode(node);
    if (join.enlistedClusterId().equals(clusterId) && !members.isComplete()) {
      members.addNode(node);
    }
    return new ControlMessage.Enlisted(
        describeProgress(),
        candidates.nodes.get((index - 1) / FAN_OUT).address(),
        candidates.isComplete() ? clusterId : "");
  }

  public String describeProgress() {
    NodeList counted = candidates.isComplete() ? members : candidates;
    int machineCount = counted.nodesByMachine.keySet().size();
    String silentCandidate =
        candidates.nodes.stream()
            .map(NodeInfo::address)
            .filter(address -> !counted.indexesByAddress.containsKey(address))
            .findFirst()
            .map(address -> "; " + address + " has not asked again, so it may have stopped")
            .orElse("");
    return "the new cluster has %d of %d nodes, on %d of at least %d machines%s%s%s"
        .formatted(
            counted.nodes.size(),
            nodeCount,
            machineCount,
            replicationFactor,
            machineCount < Math.min(counted.nodes.size(), replicationFactor)
                ? "; nodes with one advertised host share a machine unless --machine differs"
                : "",
            silentCandidate,
            probeFailure);
  }

  /** Nodes with distinct addresses, numbered from 1. */
  private final class NodeList {
    final List<NodeInfo> nodes = new ArrayList<>();
    final Map<HostAndPort, Integer> indexesByAddress = new HashMap<>();
    final ListMultimap<String, NodeInfo> nodesByMachine = ArrayListMultimap.create();

    /** Adds {@code added} or replaces the node at its address, and returns its index. */
    @CanIgnoreReturnValue
    int addNode(NodeInfo added) {
      int index = indexesByAddress.computeIfAbsent(added.address(), unused -> nodes.size());
      NodeInfo node = new NodeInfo(index + 1, added.address(), added.machine(), added.zone());
      if (index == nodes.size()) {
        nodes.add(node);
      } else {
        NodeInfo replaced = nodes.set(index, node);
        nodesByMachine.remove(replaced.machine(), replaced);
      }
      nodesByMachine.put(node.machine(), node);
      return index;
    }

    boolean isComplete() {
      return nodes.size() >= nodeCount && nodesByMachine.keySet().size() >= replicationFactor;
    }
  }
}
