package io.epochstream.controller.rebuild;

import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.LogPosition;
import java.util.List;

/**
 * The state that a backup has for the hashes {@code [startHash, endHash)}.
 *
 * @param groupId the shard of the backup whose log is applied through {@code last}
 * @param history that shard's, or empty if no replica of it is compared with this source
 */
public record BackupSource(
    long startHash,
    long endHash,
    int groupId,
    LogPosition last,
    CommitHistory history,
    Rebuild.BackupLocation location) {
  /** Returns the source of a group whose first state the node {@code nodeId} downloads. */
  public Rebuild.Source toSource(int nodeId) {
    return new Rebuild.Source(Rebuild.SourceKind.BACKUP, groupId, last, List.of(nodeId), location);
  }
}
