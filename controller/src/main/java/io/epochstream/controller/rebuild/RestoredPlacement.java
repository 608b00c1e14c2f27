package io.epochstream.controller.rebuild;

import static java.util.Objects.requireNonNull;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import java.util.ArrayList;
import java.util.List;

/** Computes the first metadata of a cluster that is founded from a backup. */
public final class RestoredPlacement {
  private RestoredPlacement() {}

  /**
   * Replaces the shards of {@code empty}, a first map with one shard per source, by a lossy rebuild
   * of all hashes. The first voter of each downloads its state.
   *
   * @param sources cover all hashes, in hash order
   * @param seed random, so that two restores of one backup issue different incarnations
   */
  public static ClusterMap restoreShards(
      ClusterMap empty, List<BackupSource> sources, long seed, long wallClockMs) {

    ClusterMap map = new ClusterMap();
    empty.listRecords().stream()
        .filter(
            record ->
                !(record instanceof ShardPlan || record instanceof ShardDescriptor)
                    || empty.isControllerId(record.id()))
        .forEach(map::mergeRecord);
    List<Rebuild.Group> groups = new ArrayList<>();
    for (BackupSource source : sources) {
      List<Integer> voters = requireNonNull(empty.findPlan(groups.size() + 1)).voters();
      groups.add(
          new Rebuild.Group(
              0,
              source.startHash(),
              source.endHash(),
              voters,
              List.of(),
              /* generation= */ 0,
              source.toSource(voters.get(0)),
              /* lossless= */ false));
    }
    // A later group has a higher id than its source, as in any rebuild.
    int firstId = sources.stream().mapToInt(BackupSource::groupId).reduce(0, Math::max) + 1;
    List<Integer> nodeIds = empty.streamMembers().map(NodeRecord::id).toList();
    map.mergeRecord(
        new Rebuild(List.of(), nodeIds, List.of(), seed, wallClockMs, groups).withFirstId(firstId));
    return map;
  }
}
