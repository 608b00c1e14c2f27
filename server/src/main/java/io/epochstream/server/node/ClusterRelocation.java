package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.protocol.NodeInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Moves a stopped cluster, or a backup of it, to other addresses, one data directory at a time.
 *
 * <p>The result is a new cluster whose id is a hash of the old id and the address changes. It
 * cannot exchange data with the original, which may still run, or with a node that got other
 * changes.
 */
public final class ClusterRelocation {
  private ClusterRelocation() {}

  /** Rewrites the identity and the map in {@code path}. An interrupted call can be repeated. */
  public static NodeIdentity relocateDirectory(
      Path path, Map<HostAndPort, HostAndPort> newAddresses) throws IOException {
    try (DataDirectory directory = DataDirectory.openExisting("--data-dir", path)) {
      NodeIdentity identity = directory.readIdentity();
      ClusterMapFile.Contents mapFile = ClusterMapFile.Contents.readFrom(directory.getDisk());
      String clusterId = deriveClusterId(identity.clusterId(), newAddresses);
      // The map is written first, so it already has the new id after an interrupted call.
      boolean hasNewMap = mapFile != null && mapFile.clusterId().equals(clusterId);
      if (!hasNewMap && mapFile != null) {
        identity.checkMapFile(mapFile);
      }
      ClusterMap map = ClusterMapFile.readMap(directory.getDisk());
      if (!hasNewMap) {
        replaceAddresses(map, newAddresses);
      }
      return new NodeIdentity(
              clusterId,
              replaceAddress(identity.node(), newAddresses),
              identity.createsShards(),
              identity.removalVersion(),
              identity.toStorageOwner().previousStamp())
          .initializeDisk(directory.getDisk(), map.listRecords());
    }
  }

  private static String deriveClusterId(String oldId, Map<HostAndPort, HostAndPort> newAddresses) {
    List<String> changes =
        newAddresses.entrySet().stream()
            .map(change -> change.getKey() + "=" + change.getValue())
            .sorted()
            .toList();
    return UUID.nameUUIDFromBytes((oldId + changes).getBytes(UTF_8)).toString();
  }

  private static void replaceAddresses(ClusterMap map, Map<HostAndPort, HostAndPort> newAddresses) {
    List<HostAndPort> oldAddresses = listAddresses(map);
    for (HostAndPort address : newAddresses.keySet()) {
      checkArgument(
          oldAddresses.contains(address),
          "--address names %s, but the cluster's nodes are at %s",
          address,
          oldAddresses);
    }
    for (NodeRecord node : List.copyOf(map.getNodes())) {
      map.mergeRecord(
          new NodeRecord(
              node.version().createOfflineSuccessor(),
              replaceAddress(node.info(), newAddresses),
              node.ringSlot(),
              node.state(),
              node.down(),
              node.recovering()));
    }
    List<HostAndPort> addresses = listAddresses(map);
    checkArgument(
        Set.copyOf(addresses).size() == addresses.size(),
        "--address would give two current or removed nodes the same address: %s",
        addresses);
  }

  private static List<HostAndPort> listAddresses(ClusterMap map) {
    return map.getNodes().stream().map(node -> node.info().address()).toList();
  }

  private static NodeInfo replaceAddress(
      NodeInfo node, Map<HostAndPort, HostAndPort> newAddresses) {
    return new NodeInfo(
        node.id(),
        newAddresses.getOrDefault(node.address(), node.address()),
        node.machine(),
        node.zone());
  }
}
