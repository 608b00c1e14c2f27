package io.epochstream.server.backup;

import io.epochstream.shard.store.SnapshotReferences;
import java.util.Collections;
import java.util.List;

/**
 * What a base needs besides its pages.
 *
 * @param shardTimeMs the shard time of its last entry
 * @param recordObjects the names of the record objects that its rows name, in ascending order
 * @param previousUrls the earlier prefixes, which have those of them that are not copied yet
 */
public record BaseReferences(
    long shardTimeMs, List<String> recordObjects, List<String> previousUrls) {
  static BaseReferences of(SnapshotReferences references, List<String> previousUrls) {
    return new BaseReferences(
        references.getShardTimeMs(),
        references.getObjects().stream().map(RecordObjects::formatName).sorted().toList(),
        previousUrls);
  }

  boolean namesObject(String name) {
    return Collections.binarySearch(recordObjects, name) >= 0;
  }
}
