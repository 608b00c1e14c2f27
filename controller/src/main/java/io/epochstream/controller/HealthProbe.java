package io.epochstream.controller;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.replication.GroupStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Pings nodes for a {@link ClusterHealth}. The map alone hides an outage, because the controller
 * may be part of it, and because running nodes may lack a leader. Owned by the shard loop, where
 * its futures complete.
 */
public final class HealthProbe {
  /** Each ping opens a connection. */
  private static final int MAX_PINGED_NODES = 64;

  private final ControlContext context;

  public HealthProbe(ControlContext context) {
    this.context = context;
  }

  /** Pings the members of the groups that may have no leader. A healthy cluster has none. */
  public CompletableFuture<Map<Integer, ControlMessage>> pingLeaderlessGroups() {
    return pingNodes(streamLeaderlessGroupMembers());
  }

  /** Pings the suspects, and as many other members as the limit allows. */
  public CompletableFuture<Map<Integer, ControlMessage>> pingMembers() {
    return pingNodes(Stream.concat(streamLeaderlessGroupMembers(), context.map().streamMembers()));
  }

  static boolean isRecordedAsUp(ClusterMap map, int nodeId) {
    NodeRecord node = map.findNode(nodeId);
    return node != null && !node.down() && !node.recovering();
  }

  private Stream<NodeRecord> streamLeaderlessGroupMembers() {
    return context.map().getShards().stream()
        .filter(this::mayLackLeader)
        .flatMap(group -> group.membership().getMembers().stream())
        .map(context.map()::findNode)
        .filter(Objects::nonNull);
  }

  private boolean mayLackLeader(ShardDescriptor group) {
    GroupStatus local = context.replication().getGroupStatus(group.id());
    return local != null
        ? local.leaderId() == 0
        : !group.membership().hasQuorum(nodeId -> isRecordedAsUp(context.map(), nodeId));
  }

  private CompletableFuture<Map<Integer, ControlMessage>> pingNodes(Stream<NodeRecord> candidates) {
    List<NodeRecord> nodes = candidates.distinct().limit(MAX_PINGED_NODES).toList();
    if (nodes.isEmpty()) {
      return CompletableFuture.completedFuture(Map.of());
    }
    Map<Integer, ControlMessage> replies = new HashMap<>();
    CompletableFuture<Map<Integer, ControlMessage>> result = new CompletableFuture<>();
    for (NodeRecord node : nodes) {
      context
          .client()
          .sendRequest(
              node.info().address(),
              new ControlMessage.Ping(node.id()),
              reply -> {
                replies.put(node.id(), reply);
                if (replies.size() == nodes.size()) {
                  result.complete(replies);
                }
              });
    }
    return result;
  }
}
