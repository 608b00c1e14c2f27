package io.epochstream.controller.network;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.replication.ForcedRecovery;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * What two nodes of diverged histories exchange instead of their maps, so that both select the same
 * history to stop.
 *
 * @param checksum the sender's {@link ClusterMap#getHistoryChecksum}
 * @param forcedGroups the descriptors that have a forced recovery
 * @param serving whether the sender is a member of a running cluster. No other node stops a peer
 */
public record HistorySummary(
    NodeInfo sender,
    long checksum,
    List<ShardDescriptor> forcedGroups,
    Set<Integer> memberIds,
    Map<Integer, Long> removalTimesMs,
    boolean serving) {
  static HistorySummary fromMap(ClusterMap map, NodeInfo localNode, boolean hasLeader) {
    Set<Integer> memberIds = new TreeSet<>();
    Map<Integer, Long> removalTimesMs = new TreeMap<>();
    for (NodeRecord node : map.getNodes()) {
      if (node.state() == NodeRecord.State.REMOVED) {
        removalTimesMs.put(node.id(), node.removalTimeMs());
      } else {
        memberIds.add(node.id());
      }
    }
    return new HistorySummary(
        localNode,
        map.getHistoryChecksum(),
        map.getShards().stream().filter(shard -> !shard.recoveries().isEmpty()).toList(),
        memberIds,
        removalTimesMs,
        hasLeader && memberIds.contains(localNode.id()));
  }

  /**
   * Returns whether the nodes of {@code other} must stop. The history that an operator selected
   * last continues, unless it runs only on nodes that the other one has replaced. The result is
   * never true in both directions.
   */
  boolean overrides(HistorySummary other) {
    if (!serving) {
      return false;
    }
    int order = Long.compare(getSelectionTimeMs(other), other.getSelectionTimeMs(this));
    return order > 0 ? !isReplacedBy(other) : order < 0 && other.isReplacedBy(this);
  }

  /**
   * Returns whether this history has the forced recoveries, members and removals of {@code other}.
   */
  boolean continuesHistory(HistorySummary other) {
    return other.listRecoveriesMissingFrom(this).isEmpty()
        && memberIds.containsAll(other.memberIds)
        && memberIds.stream().noneMatch(other.removalTimesMs::containsKey);
  }

  /** Returns the time of the last forced recovery or removal that contradicts {@code other}. */
  private long getSelectionTimeMs(HistorySummary other) {
    return LongStream.concat(
            listRecoveriesMissingFrom(other).stream().mapToLong(ForcedRecovery::timeMs),
            other.memberIds.stream().mapToLong(id -> removalTimesMs.getOrDefault(id, 0L)))
        .reduce(0, Math::max);
  }

  /** Returns whether this history has neither forced nor removed a member of {@code other}. */
  private boolean isReplacedBy(HistorySummary other) {
    return other.memberIds.stream().noneMatch(removalTimesMs::containsKey)
        && listRecoveriesMissingFrom(other).stream()
            .flatMap(recovery -> recovery.voterIds().stream())
            .allMatch(other.removalTimesMs::containsKey);
  }

  private List<ForcedRecovery> listRecoveriesMissingFrom(HistorySummary other) {
    Set<ForcedRecovery> common = collectRecoveries(other.forcedGroups);
    return List.copyOf(Sets.difference(collectRecoveries(forcedGroups), common));
  }

  static Set<ForcedRecovery> collectRecoveries(Collection<ShardDescriptor> groups) {
    return groups.stream()
        .flatMap(group -> group.recoveries().stream())
        .collect(ImmutableSet.toImmutableSet());
  }
}
