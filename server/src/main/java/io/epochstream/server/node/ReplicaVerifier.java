package io.epochstream.server.node;

import io.epochstream.replication.group.ReplicatedStateMachine.SnapshotReader;
import io.epochstream.shard.ShardReplica;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads every row of a sealed replica before a rebuild may select it. Damage that no peer repairs
 * then quarantines the node's files while the old logs can still replace the block. Owned by the
 * shard loop.
 */
final class ReplicaVerifier {
  private final @Nullable RowRepairer repairer;

  /** Finds the rows after the first damaged one, at which a verification waits. */
  private final DamagePreview damageSearch;

  private final Set<Integer> startedGroupIds = new HashSet<>();
  private final Set<Integer> verifiedGroupIds = new HashSet<>();

  ReplicaVerifier(NodeEnvironment environment, @Nullable RowRepairer repairer) {
    this.repairer = repairer;
    damageSearch = new DamagePreview(environment, repairer);
  }

  /**
   * Starts the verification at the first call, and returns whether it has ended. If {@code
   * defersQuarantine}, it suffices that the peers have repaired all rows that they can.
   */
  boolean pollVerification(ShardReplica replica, boolean defersQuarantine) {
    int groupId = replica.getRoute().id();
    if (startedGroupIds.add(groupId)) {
      replica.openSnapshot(reader -> readPages(groupId, reader));
    }
    boolean isVerified = verifiedGroupIds.contains(groupId);
    if (isVerified || repairer == null) {
      return isVerified;
    } else if (defersQuarantine) {
      return repairer.getDamagedRowCount() > 0 && damageSearch.pollCompletion(replica.getRoute());
    }
    repairer.allowQuarantine(groupId);
    return false;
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
