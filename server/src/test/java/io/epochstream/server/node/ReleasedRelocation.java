package io.epochstream.server.node;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FileDisk;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;

/**
 * Leaves a data directory as {@code cluster relocate} of release 0.3.0 did: with a derived cluster
 * id, and with files that get their new stamp at the next start.
 */
final class ReleasedRelocation {
  private ReleasedRelocation() {}

  static NodeIdentity relocateDirectory(Path path, Map<HostAndPort, HostAndPort> newAddresses) {
    Disk disk = new FileDisk(path);
    NodeIdentity identity = requireNonNull(NodeIdentity.readFrom(disk));
    RestorePlan plan =
        new RestorePlan(
            identity.clusterId(), RestorePlan.Kind.MOVE, ReleasedData.toChanges(newAddresses));
    return new NodeIdentity(
            UUID.nameUUIDFromBytes(plan.toString().getBytes(StandardCharsets.UTF_8)).toString(),
            plan.relocateNode(identity.node()),
            identity.createsShards(),
            identity.removalVersion(),
            identity.toStorageOwner().previousStamp(),
            null)
        .initializeDisk(disk, plan.relocateRecords(ClusterMapFile.readMap(disk)));
  }
}
