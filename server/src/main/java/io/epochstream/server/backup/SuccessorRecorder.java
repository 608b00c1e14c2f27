package io.epochstream.server.backup;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.server.backup.ShardHead.Successor;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Names each rebuilt shard in the heads of the shards that it has replaced. No log entry leads from
 * those to it, so a restore would otherwise take their last state for the latest. Passes may be
 * interrupted or repeated, and each restores what a replaced replica's late write has removed.
 */
final class SuccessorRecorder {
  private final BackupStore store;
  private final Set<Integer> currentShardIds;
  private final List<Successor> rebuiltShards;

  /** Copies what it needs of {@code map}, on the map's loop. */
  SuccessorRecorder(BackupStore store, ClusterMap map) {
    this.store = store;
    currentShardIds = Set.copyOf(map.getShards().stream().map(ShardDescriptor::id).toList());
    rebuiltShards =
        map.getRebuilds().stream()
            .flatMap(rebuild -> rebuild.groups().stream())
            .filter(group -> !map.isControllerId(group.id()))
            .map(group -> new Successor(group.id(), group.startHash(), group.endHash()))
            .toList();
  }

  /** Returns whether it wrote a head. Blocks. */
  boolean recordSuccessors() {
    if (rebuiltShards.isEmpty()) {
      return false;
    }
    boolean wroteHead = false;
    store.claimStore();
    for (int shardId : store.listShardIds()) {
      ShardHead head = currentShardIds.contains(shardId) ? null : store.findIntactHead(shardId);
      if (head != null) {
        wroteHead |= updateHead(head);
      }
    }
    return wroteHead;
  }

  private boolean updateHead(ShardHead head) {
    long maxEndHash = head.base() == null ? StreamHash.END : head.base().endHash();
    List<Successor> added =
        rebuiltShards.stream()
            .filter(
                rebuilt ->
                    rebuilt.shardId() > head.shardId()
                        && rebuilt.overlaps(head.startHash(), maxEndHash)
                        && !head.successors().contains(rebuilt))
            .toList();
    if (!added.isEmpty()) {
      added.forEach(rebuilt -> store.createHeadIfAbsent(rebuilt.shardId(), rebuilt.startHash()));
      store.writeHead(
          head.withSuccessors(Stream.concat(head.successors().stream(), added.stream()).toList()));
    }
    return !added.isEmpty();
  }
}
