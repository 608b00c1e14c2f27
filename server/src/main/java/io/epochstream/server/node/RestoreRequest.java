package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstream.controller.RestoreFounder;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.server.migration.StoppedHistoryFile;
import io.epochstream.server.option.OptionPaths;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator's mark on a data directory: its node must not continue its cluster, but found a new
 * one with the other marked nodes. All methods that take a disk or a path block.
 *
 * <p>The mark is one file. {@link #completeRestore} then changes the cluster map, which is the
 * commit point, and the identity. The log and the store keep their stamps, so it rewrites no data.
 *
 * @param lostNodeIds the members for which the restore must not wait
 */
public record RestoreRequest(RestorePlan plan, List<Integer> lostNodeIds) {
  private static final String FILE_NAME = "cluster.restore";

  /** Like {@link #markDisk}, for the directory {@code path}, which no node may be using. */
  @CanIgnoreReturnValue
  public static RestoreRequest markDirectory(
      Path path,
      RestorePlan.Kind kind,
      List<RestorePlan.AddressChange> addressChanges,
      List<Integer> lostNodeIds)
      throws IOException {
    OptionPaths.checkExistingDirectory("--data-dir", path);
    // The lock is a file, which bad input must not create.
    var unused = createRequest(new FileDisk(path), kind, addressChanges, lostNodeIds);
    try (DataDirectory directory = DataDirectory.openExisting("--data-dir", path)) {
      return markDisk(directory.getDisk(), kind, addressChanges, lostNodeIds);
    }
  }

  /** Writes a request, which replaces an earlier one. Changes nothing if an argument is invalid. */
  @CanIgnoreReturnValue
  public static RestoreRequest markDisk(
      Disk disk,
      RestorePlan.Kind kind,
      List<RestorePlan.AddressChange> addressChanges,
      List<Integer> lostNodeIds) {
    RestoreRequest request = createRequest(disk, kind, addressChanges, lostNodeIds);
    readSourceIdentity(disk).writeTo(disk);
    // A backup can hold an enlistment, which would let it into the cluster of an earlier restore.
    // One beside a mark is later than that mark, and the founder may already count it.
    if (!hasMark(disk, request.plan())) {
      EnlistmentFile.deleteFrom(disk);
    }
    disk.replaceFile(FILE_NAME, MetadataCodec.encodeValue(request));
    return request;
  }

  private static boolean hasMark(Disk disk, RestorePlan plan) {
    byte[] contents = disk.readFile(FILE_NAME);
    try {
      return contents != null
          && MetadataCodec.decodeValue(contents, RestoreRequest.class).plan().equals(plan);
    } catch (MalformedDataException e) {
      return false;
    }
  }

  private static RestoreRequest createRequest(
      Disk disk,
      RestorePlan.Kind kind,
      List<RestorePlan.AddressChange> addressChanges,
      List<Integer> lostNodeIds) {
    checkState(
        findCommittedMap(disk) == null,
        "--data-dir has already joined the restored cluster %s; start its node",
        EnlistmentFile.readClusterId(disk));
    NodeIdentity identity = readSourceIdentity(disk);
    checkArgument(
        !lostNodeIds.contains(identity.nodeId()),
        "--lost-nodes names node %s, whose data is in --data-dir",
        identity.nodeId());
    List<HostAndPort> oldAddresses =
        addressChanges.stream().map(RestorePlan.AddressChange::oldAddress).toList();
    checkArgument(
        oldAddresses.stream().distinct().count() == oldAddresses.size(),
        "--address names one OLD address twice: %s",
        addressChanges);
    RestorePlan plan = new RestorePlan(identity.clusterId(), kind, addressChanges);
    ClusterMapFile.Contents mapFile = ClusterMapFile.Contents.readFrom(disk);
    if (mapFile != null) {
      identity.checkMapFile(mapFile);
      ClusterMap map = ClusterMapFile.readMap(disk);
      checkNodes(map, identity.nodeId(), lostNodeIds);
      checkAddresses(map, oldAddresses);
      var unused = plan.relocateRecords(map);
    }
    return new RestoreRequest(plan, lostNodeIds);
  }

  private static void checkNodes(ClusterMap map, int nodeId, List<Integer> lostNodeIds) {
    List<Integer> memberIds = map.streamMembers().map(NodeRecord::id).toList();
    checkState(
        memberIds.contains(nodeId),
        "--data-dir belongs to node %s, which was removed from its cluster; restore only the members %s",
        nodeId,
        memberIds);
    checkArgument(
        memberIds.containsAll(lostNodeIds),
        "--lost-nodes is %s, but the members that this directory knows are %s. It suffices to pass the option on one node that knows them",
        lostNodeIds,
        memberIds);
  }

  /** The map lacks the nodes that joined while this node was down. */
  private static void checkAddresses(ClusterMap map, List<HostAndPort> oldAddresses) {
    List<HostAndPort> knownAddresses =
        map.getNodes().stream().map(node -> node.info().address()).toList();
    boolean namesAllMembers =
        map.streamMembers().allMatch(node -> oldAddresses.contains(node.info().address()));
    for (HostAndPort address : oldAddresses) {
      checkArgument(
          namesAllMembers || knownAddresses.contains(address),
          "--address names %s, but the nodes that this directory knows are at %s. If that node joined while this one was down, list all nodes, the unchanged ones as OLD=OLD",
          address,
          knownAddresses);
    }
  }

  private static NodeIdentity readSourceIdentity(Disk disk) {
    NodeIdentity identity = NodeIdentity.readFrom(disk);
    ClusterMapFile.Contents mapFile = ClusterMapFile.Contents.readFrom(disk);
    if (identity == null && mapFile != null && !mapFile.clusterId().isEmpty()) {
      return NodeIdentity.fromMapFile(mapFile);
    }
    if (identity == null) {
      throw new IllegalStateException(
          "--data-dir has no valid node.json; specify the directory into which a node's backup was extracted");
    }
    return identity;
  }

  /** Returns the map file if {@link #completeRestore} has written it, and was then interrupted. */
  private static ClusterMapFile.@Nullable Contents findCommittedMap(Disk disk) {
    String enlistedId = EnlistmentFile.readClusterId(disk);
    ClusterMapFile.Contents mapFile = ClusterMapFile.Contents.readFrom(disk);
    return disk.listFiles().contains(FILE_NAME)
            && !enlistedId.isEmpty()
            && mapFile != null
            && mapFile.clusterId().equals(enlistedId)
        ? mapFile
        : null;
  }

  /**
   * Returns the request that awaits its founding, or null. First ends an interrupted completion.
   */
  public static @Nullable RestoreRequest recoverFrom(Disk disk) {
    ClusterMapFile.Contents committedMap = findCommittedMap(disk);
    if (committedMap != null) {
      adoptIdentity(disk, committedMap);
    }
    byte[] contents = disk.readFile(FILE_NAME);
    try {
      return contents == null ? null : MetadataCodec.decodeValue(contents, RestoreRequest.class);
    } catch (MalformedDataException e) {
      throw new IllegalStateException(
          FILE_NAME + " is damaged; repeat 'epochstream cluster restore'", e);
    }
  }

  /** Returns whether {@code disk} is marked, so that its next start changes the cluster id. */
  public static boolean existsOn(Disk disk) {
    return disk.readFile(FILE_NAME) != null;
  }

  /** Returns the node of the marked {@code disk}, with its new address. */
  public NodeInfo readNode(Disk disk) {
    return plan.relocateNode(readSourceIdentity(disk).node());
  }

  public RestoreFounder.MarkedNode readMarkedNode(Disk disk) {
    NodeIdentity identity = readSourceIdentity(disk);
    checkState(
        identity.clusterId().equals(plan.sourceClusterId()),
        "%s is for cluster %s, but the directory has data of cluster %s; repeat 'epochstream cluster restore'",
        FILE_NAME,
        plan.sourceClusterId(),
        identity.clusterId());
    ClusterMapFile.Contents mapFile = ClusterMapFile.Contents.readFrom(disk);
    if (mapFile != null) {
      identity.checkMapFile(mapFile);
    }
    return new RestoreFounder.MarkedNode(
        plan, identity.node(), mapFile == null ? List.of() : mapFile.records(), lostNodeIds);
  }

  /** Stores the result of a {@link RestoreFounder}, and throws if it is a refusal. */
  @CanIgnoreReturnValue
  public static NodeIdentity completeRestore(Disk disk, ControlMessage result) {
    NodeIdentity source = readSourceIdentity(disk);
    ControlMessage.Joined joined = NodeIdentity.checkJoinReply(result, source);
    LostLogFile.recordCopy(disk, LogLoss.Cause.RESTORED);
    StoppedHistoryFile.deleteFrom(disk);
    List<MetadataRecord> records = MetadataCodec.decodeRecords(joined.encodedRecords());
    ClusterMapFile.Contents mapFile =
        source.withCluster(joined.clusterId(), joined.node()).createMapFile(records);
    mapFile.writeTo(disk);
    return adoptIdentity(disk, mapFile);
  }

  @CanIgnoreReturnValue
  private static NodeIdentity adoptIdentity(Disk disk, ClusterMapFile.Contents mapFile) {
    NodeIdentity restored = NodeIdentity.fromMapFile(mapFile);
    NodeIdentity identity =
        readSourceIdentity(disk).withCluster(restored.clusterId(), restored.node());
    identity.writeTo(disk);
    disk.deleteFileIfExists(FILE_NAME);
    EnlistmentFile.deleteFrom(disk);
    return identity;
  }
}
