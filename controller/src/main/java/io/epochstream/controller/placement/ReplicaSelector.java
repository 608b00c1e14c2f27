package io.epochstream.controller.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The placement rules: distinct machines always, the required zones, one ring window if possible,
 * then the most zones and the least load.
 */
final class ReplicaSelector {
  private final Placement placement;

  ReplicaSelector(Placement placement) {
    this.placement = placement;
  }

  static int countZoneConflicts(List<PlacedNode> others, PlacedNode candidate) {
    int count = 0;
    for (PlacedNode other : others) {
      count += other.machine.zone.equals(candidate.machine.zone) ? 1 : 0;
    }
    return count;
  }

  static boolean isEligible(List<PlacedNode> others, PlacedNode candidate) {
    for (PlacedNode other : others) {
      if (other.machine.equals(candidate.machine)) {
        return false;
      }
    }
    return candidate.acceptsReplicas();
  }

  /**
   * Returns whether {@code target} can replace {@code source} beside {@code others} without
   * weakening a rule.
   */
  boolean canReplace(List<PlacedNode> others, PlacedNode source, PlacedNode target) {
    return isEligible(others, target)
        && placement.ring.fitsWindow(others, target)
        && countZoneConflicts(others, target) <= countZoneConflicts(others, source);
  }

  /** Returns the best further replica that shares a window with {@code others}, or null. */
  @Nullable PlacedNode selectInWindow(List<PlacedNode> others, Predicate<PlacedNode> filter) {
    if (others.isEmpty()) {
      return placement.nodesByReplicaLoad.stream().filter(filter).findFirst().orElse(null);
    }
    return selectBest(
        others,
        placement.ring.listNeighbors(others.get(0).machine).stream()
            .filter(filter)
            .filter(node -> placement.ring.fitsWindow(others, node)));
  }

  /** Like {@link #selectInWindow}, but falls back to the whole cluster. */
  @Nullable PlacedNode selectAnywhere(List<PlacedNode> others, Predicate<PlacedNode> filter) {
    PlacedNode neighbor = selectInWindow(others, filter);
    return neighbor != null
        ? neighbor
        : selectBest(others, placement.nodesByReplicaLoad.stream().filter(filter));
  }

  /** Returns the best node in a required zone that none of {@code others} is in, or null. */
  @Nullable PlacedNode selectInMissingZone(List<PlacedNode> others) {
    return selectBest(
        others,
        placement.ring.getNodesByRequiredZone().entrySet().stream()
            .filter(
                zone ->
                    others.stream().noneMatch(other -> other.machine.zone.equals(zone.getKey())))
            .flatMap(zone -> zone.getValue().stream()));
  }

  long countRequiredZones(List<PlacedNode> nodes) {
    return nodes.stream()
        .map(node -> node.machine.zone)
        .filter(placement.ring.getNodesByRequiredZone()::containsKey)
        .distinct()
        .count();
  }

  /** Extends {@code initialVoters} to the replication factor within one window, or returns null. */
  @Nullable List<PlacedNode> completeVoters(List<PlacedNode> initialVoters) {
    List<PlacedNode> voters = new ArrayList<>(initialVoters);
    while (voters.size() < placement.replicationFactor) {
      PlacedNode next = selectInWindow(voters, node -> true);
      if (next == null) {
        return null;
      }
      voters.add(next);
    }
    return voters;
  }

  private @Nullable PlacedNode selectBest(List<PlacedNode> others, Stream<PlacedNode> candidates) {
    return candidates
        .filter(node -> isEligible(others, node))
        .min(
            Comparator.<PlacedNode>comparingInt(node -> countZoneConflicts(others, node))
                .thenComparingLong(node -> node.replicaLoad)
                .thenComparing(node -> !placement.hasCopyset(others, node)))
        .orElse(null);
  }
}
