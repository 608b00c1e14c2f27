package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.storage.Disk;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.wal.ScannedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Moves a stopped cluster, or a backup of it, to other addresses, one data directory at a time.
 *
 * <p>The result is a new cluster whose id is a hash of the old id and the address changes. It
 * cannot exchange data with the original, which may still run, or with a node that got other
 * changes.
 */
public final class ClusterRelocation {
  /** Holds the cluster id that a repetition of the latest relocation would derive. */
  private static final String FILE_NAME = "relocation";

  private static final Pattern NAME_BASED_UUID =
      Pattern.compile("\\w{8}-\\w{4}-3\\w{3}-\\w{4}-\\w{12}");

  private ClusterRelocation() {}

  /**
   * Rewrites the identity and the map in {@code path}. An interrupted call can be repeated, and
   * repeating a finished one before the node's next start changes nothing.
   *
   * @param allowsUnknownAddresses whether {@code newAddresses} may name a node that the map lacks,
   *     even if it omits one that the map has. That combination is otherwise taken for a typing
   *     error
   */
  public static NodeIdentity relocateDirectory(
      Path path, Map<HostAndPort, HostAndPort> newAddresses, boolean allowsUnknownAddresses)
      throws IOException {
    try (DataDirectory directory = DataDirectory.openExisting("--data-dir", path)) {
      NodeIdentity identity = directory.readIdentity();
      ClusterMapFile.Contents mapFile = ClusterMapFile.Contents.readFrom(directory.getDisk());
      String clusterId = deriveClusterId(identity.clusterId(), newAddresses);
      if (identity.previousStamp() != null
          && Arrays.equals(directory.getDisk().readFile(FILE_NAME), clusterId.getBytes(UTF_8))) {
        return identity;
      }
      // The map is written first, so it already has the new id after an interrupted call.
      boolean hasNewMap = mapFile != null && mapFile.clusterId().equals(clusterId);
      if (!hasNewMap && mapFile != null) {
        identity.checkMapFile(mapFile);
      }
      ClusterMap map = ClusterMapFile.readMap(directory.getDisk());
      if (!hasNewMap) {
        if (!allowsUnknownAddresses) {
          checkAddresses(map, newAddresses.keySet());
        }
        replaceAddresses(map, newAddresses);
      }
      long previousStamp = findStoredStamp(directory.getDisk(), identity.toStorageOwner());
      NodeIdentity.upgradeFile(directory.getDisk());
      directory
          .getDisk()
          .replaceFile(FILE_NAME, deriveClusterId(clusterId, newAddresses).getBytes(UTF_8));
      return new NodeIdentity(
              clusterId,
              replaceAddress(identity.node(), newAddresses),
              identity.createsShards(),
              identity.removalVersion(),
              previousStamp)
          .initializeDisk(directory.getDisk(), map.listRecords());
    }
  }

  /**
   * Returns the stamp of the log and the store on {@code disk}. A salvage by release 0.2.0 gave
   * both the current stamp of {@code owner}, but did not update its previous stamp.
   */
  private static long findStoredStamp(Disk disk, StorageOwner owner) {
    if (owner.previousStamp() == owner.stamp()) {
      return owner.stamp();
    }
    try (ScannedLog log = new ScannedLog(disk, new StorageOwner(owner.stamp(), owner.stamp()))) {
      return log.getGroupIds().isEmpty() ? owner.previousStamp() : owner.stamp();
    } catch (StorageOwner.ForeignStampException e) {
      return owner.previousStamp();
    }
  }

  /**
   * A relocation derives a name-based UUID (version 3). A founding draws a random one (version 4).
   */
  static boolean isRelocated(String clusterId) {
    return NAME_BASED_UUID.matcher(clusterId).matches();
  }

  private static String deriveClusterId(String oldId, Map<HostAndPort, HostAndPort> newAddresses) {
    List<String> changes =
        newAddresses.entrySet().stream()
            .map(change -> change.getKey() + "=" + change.getValue())
            .sorted()
            .toList();
    return UUID.nameUUIDFromBytes((oldId + changes).getBytes(UTF_8)).toString();
  }

  /** The map lacks the nodes that joined while this node was down. */
  private static void checkAddresses(ClusterMap map, Set<HostAndPort> namedAddresses) {
    List<HostAndPort> oldAddresses = listAddresses(map);
    boolean namesAllMembers =
        map.streamMembers().allMatch(node -> namedAddresses.contains(node.info().address()));
    for (HostAndPort address : namedAddresses) {
      checkArgument(
          namesAllMembers || oldAddresses.contains(address),
          "--address names %s, but the nodes that this directory knows are at %s. If that node joined while this one was down, add --allow-unknown-addresses",
          address,
          oldAddresses);
    }
  }

  private static void replaceAddresses(ClusterMap map, Map<HostAndPort, HostAndPort> newAddresses) {
    // An address can already have two ids, after a forced recovery that lost its first join.
    int addressCount = Set.copyOf(listAddresses(map)).size();
    for (NodeRecord node : List.copyOf(map.getNodes())) {
      map.mergeRecord(
          new NodeRecord(
              node.version().createOfflineSuccessor(),
              replaceAddress(node.info(), newAddresses),
              node.ringSlot(),
              node.state(),
              node.down(),
              node.recovering(),
              node.removalTimeMs()));
    }
    List<HostAndPort> addresses = listAddresses(map);
    checkArgument(
        Set.copyOf(addresses).size() == addressCount,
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
