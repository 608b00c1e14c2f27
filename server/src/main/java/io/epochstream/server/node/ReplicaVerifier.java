package io.epochstream.server.node;

import io.epochstream.replication.group.ReplicatedStateMachine.SnapshotReader;
import io.epochstream.shard.ShardReplica;
import java.util.HashSet;
import java.util.Set;

/**
 * Reads every row of a sealed replica before a rebuild may select it. Damage then quarantines the
 * node's files while the old logs can still replace the block. Owned by the shard loop.
 */
final class ReplicaVerifier {
  private final Set<Integer> startedGroupIds = new HashSet<>();
  private final Set<Integer> verifiedGroupIds = new HashSet<>();

  /** Starts the verification at the first call, and returns whether it has ended. */
  boolean pollVerification(ShardReplica replica) {
    int groupId = replica.getRoute().id();
    if (startedGroupIds.add(groupId)) {
      replica.openSnapshot(reader -> readPages(groupId, reader));
    }
    return verifiedGroupIds.contains(groupId);
  }

  private void readPages(int groupId, SnapshotReader reader) {
    reader.readPage(
        page -> {
          if (page.length > 0) {
            readPages(groupId, reader);
          } else {
            reader.close();
            verifiedGroupIds.add(groupId);
          }
        });
  }
}
