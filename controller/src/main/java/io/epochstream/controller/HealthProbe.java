package io.epochstream.controller;

import com.google.common.collect.Streams;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.replication.group.GroupStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Pings nodes for a {@link ClusterHealth}. The map alone hides an outage, because the controller
 * may be part of it, and because running nodes may lack a leader. Owned by the shard loop, where
 * its futures complete.
 */
public final class HealthProbe {
  /** Each ping opens a connection. */
  private static final int MAX_PINGED_NODES = 64;

  private static final long HANDOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ControlContext context;

  public HealthProbe(ControlContext context) {
    this.context = context;
  }

  /**
   * Pings the members of the groups that may have no leader. A healthy cluster has none.
   *
   * @param suspectIds the nodes whose health differs from their record. If there is one, the
   *     controller may be down, so any group may have no leader
   */
  public CompletableFuture<Map<Integer, ControlMessage>> pingLeaderlessGroups(
      Set<Integer> suspectIds) {
    if (suspectIds.isEmpty()) {
      return pingNodes(streamLeaderlessGroupMembers());
    }
    return pingNodes(
        Streams.concat(
            streamLeaderlessGroupMembers(),
            streamGroupMembers(group -> suspectIds.stream().anyMatch(group.membership()::contains)),
            context.map().streamMembers()));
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
    return streamGroupMembers(this::mayLackLeader);
  }

  private Stream<NodeRecord> streamGroupMembers(Predicate<ShardDescriptor> groupFilter) {
    return context.map().getShards().stream()
        .filter(groupFilter)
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

  /** Replies that straddle a handover name no leader, so those voters are asked once more. */
  private CompletableFuture<Map<Integer, ControlMessage>> pingNodes(Stream<NodeRecord> candidates) {
    return sendPings(candidates).thenCompose(this::repeatPingsOfElectingGroups);
  }

  private CompletableFuture<Map<Integer, ControlMessage>> repeatPingsOfElectingGroups(
      Map<Integer, ControlMessage> replies) {
    IntPredicate hasAnswered = nodeId -> replies.get(nodeId) instanceof ControlMessage.Pong;
    Set<Integer> ledGroupIds = new HashSet<>();
    for (ControlMessage reply : replies.values()) {
      if (reply instanceof ControlMessage.Pong pong) {
        ledGroupIds.addAll(pong.ledGroupIds());
      }
    }
    List<NodeRecord> voters =
        streamGroupMembers(
                group ->
                    !ledGroupIds.contains(group.id())
                        && replies.keySet().containsAll(group.membership().voters())
                        && group.membership().hasQuorum(hasAnswered))
            .filter(node -> hasAnswered.test(node.id()))
            .toList();
    if (voters.isEmpty()) {
      return CompletableFuture.completedFuture(replies);
    }
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    context.loop().schedule(HANDOVER_NANOS, () -> delay.complete(true));
    return delay
        .thenCompose(unused -> sendPings(voters.stream()))
        .thenApply(
            laterReplies -> {
              Map<Integer, ControlMessage> merged = new HashMap<>(replies);
              merged.putAll(laterReplies);
              return merged;
            });
  }

  private CompletableFuture<Map<Integer, ControlMessage>> sendPings(Stream<NodeRecord> candidates) {
    CompletableFuture<Map<Integer, ControlMessage>> result = new CompletableFuture<>();
    context
        .client()
        .sendToAll(
            candidates.distinct().limit(MAX_PINGED_NODES).map(NodeRecord::info).toList(),
            node -> new ControlMessage.Ping(node.id()),
            result::complete);
    return result;
  }
}
