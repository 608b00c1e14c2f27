package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.storage.Disk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator's permission for one node to found a cluster. It is deleted once used, so a node that
 * later loses its disk cannot found another.
 *
 * @param nodeCount the number of nodes, including the founder, to wait for
 */
public record FoundingRequest(int nodeCount, int replicationFactor) {
  private static final String FILE_NAME = "cluster.init";

  public FoundingRequest {
    checkArgument(
        List.of(1, 3, 5).contains(replicationFactor),
        "--replication-factor is %s, but must be 1, 3 or 5",
        replicationFactor);
    checkArgument(
        nodeCount >= replicationFactor,
        "--nodes is %s, but must be at least --replication-factor, %s",
        nodeCount,
        replicationFactor);
  }

  static @Nullable FoundingRequest readFrom(Disk disk) {
    byte[] contents = disk.readFile(FILE_NAME);
    return contents == null ? null : MetadataCodec.decodeValue(contents, FoundingRequest.class);
  }

  static void deleteFrom(Disk disk) {
    disk.deleteFileIfExists(FILE_NAME);
  }

  public void writeTo(Disk disk) {
    disk.replaceFile(FILE_NAME, MetadataCodec.encodeValue(this));
  }
}
