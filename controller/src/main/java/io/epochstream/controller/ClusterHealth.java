package io.epochstream.controller;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.ControlMessage.Pong;
import io.epochstream.controller.network.ControlMessage.Statistics;
import io.epochstream.controller.placement.DiskState;
import io.epochstream.protocol.VersionRange;
import io.epochstream.replication.group.Membership;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Judges nodes and groups by a {@link HealthProbe}. It relies on the map only for a node that was
 * not pinged, and only if the controller, which updates the map, has answered.
 *
 * @param replies the result of each ping, by node id
 * @param controller null if the controller has no reachable leader
 */
public record ClusterHealth(
    ClusterMap map, Map<Integer, ControlMessage> replies, @Nullable Statistics controller) {
  /** The condition of a node. */
  public enum NodeHealth {
    UP,
    RECOVERING,

    /** The controller has found the node unreachable. */
    DOWN,

    /** The node has not answered, and the controller has not recorded it as down. */
    UNKNOWN
  }

  /** The condition of a shard, or of the controller's group. */
  public enum GroupHealth {
    AVAILABLE,

    /** The group has a leader, but refuses records because no majority has free disk space. */
    STORAGE_FULL,

    /** The probing node reaches no leader. */
    UNAVAILABLE,
    UNKNOWN
  }

  NodeHealth getNodeHealth(int nodeId) {
    NodeRecord node = map.findNode(nodeId);
    if (replies.get(nodeId) instanceof Pong pong) {
      return pong.recovering() || isSuspended(nodeId) ? NodeHealth.RECOVERING : NodeHealth.UP;
    } else if (node == null || (controller == null && !replies.containsKey(nodeId))) {
      return NodeHealth.UNKNOWN;
    } else if (node.down()) {
      return NodeHealth.DOWN;
    } else if (replies.containsKey(nodeId)) {
      return NodeHealth.UNKNOWN;
    }
    return node.recovering() || isSuspended(nodeId) ? NodeHealth.RECOVERING : NodeHealth.UP;
  }

  /** Returns whether the controller has finished planning, and {@code map} has the result. */
  boolean hasAllPlans() {
    return controller != null && !controller.planning() && !isMapStale();
  }

  /**
   * Returns whether {@code map} differs from the controller's, or the controller did not answer.
   */
  boolean isMapStale() {
    return controller == null || controller.mapChecksum() != map.computeChecksum();
  }

  /** A suspended voter cannot replace another, until every replica knows of its reinstatement. */
  private boolean isSuspended(int nodeId) {
    return replies.values().stream()
        .anyMatch(reply -> reply instanceof Pong pong && pong.suspendedNodeIds().contains(nodeId));
  }

  @Nullable VersionRange findFeatureLevels(int nodeId) {
    return replies.get(nodeId) instanceof Pong pong ? pong.featureLevels() : null;
  }

  boolean isSlow(int nodeId) {
    return replies.get(nodeId) instanceof Pong pong && pong.slow();
  }

  DiskState getDiskState(int nodeId) {
    if (replies.get(nodeId) instanceof Pong pong) {
      return pong.diskState();
    }
    return controller == null
        ? DiskState.OK
        : controller.diskStates().getOrDefault(nodeId, DiskState.OK);
  }

  public int countGroups(GroupHealth health) {
    return (int) map.getShards().stream().filter(group -> getGroupHealth(group) == health).count();
  }

  GroupHealth getGroupHealth(ShardDescriptor group) {
    Membership membership = group.membership();
    if (membership.getMembers().stream().noneMatch(nodeId -> isLeader(nodeId, group.id()))) {
      if (replies.keySet().containsAll(membership.voters())) {
        return GroupHealth.UNAVAILABLE;
      } else if (controller == null) {
        return GroupHealth.UNKNOWN;
      } else if (!membership.hasQuorum(this::isUp)) {
        return GroupHealth.UNAVAILABLE;
      }
    }
    boolean lacksSpace =
        !group.isController()
            && membership.voters().stream().anyMatch(this::isFull)
            && !membership.hasQuorum(nodeId -> isUp(nodeId) && !isFull(nodeId));
    return lacksSpace ? GroupHealth.STORAGE_FULL : GroupHealth.AVAILABLE;
  }

  /** A voter with a full disk counts as missing, because it may have stopped storing entries. */
  boolean isUnderReplicated(ShardDescriptor group) {
    return !group.membership().voters().stream()
        .allMatch(
            nodeId -> isUp(nodeId) && !isFull(nodeId) && HealthProbe.isRecordedAsUp(map, nodeId));
  }

  private boolean isLeader(int nodeId, int groupId) {
    return replies.get(nodeId) instanceof Pong pong && pong.ledGroupIds().contains(groupId);
  }

  private boolean isUp(int nodeId) {
    return getNodeHealth(nodeId) == NodeHealth.UP;
  }

  private boolean isFull(int nodeId) {
    return getDiskState(nodeId) == DiskState.FULL;
  }
}
