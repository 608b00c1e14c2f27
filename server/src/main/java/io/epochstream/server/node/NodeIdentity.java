package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.datatype.guava.GuavaModule;
import com.google.common.hash.Hashing;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.Version;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.JoinClient;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.storage.Disk;
import io.epochstream.storage.StorageOwner;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's membership of a cluster, stored in its data directory.
 *
 * @param createsShards true only until the first start after the cluster was founded. A replica
 *     that is missing later is recovered from its peers, never created.
 * @param removalVersion the version of the node's record if its state was REMOVED when the node
 *     joined, or null
 * @param previousStamp the {@link StorageOwner} stamp that the files may have until the next start,
 *     after an upgrade, or null
 * @param stampClusterId the cluster that the node belonged to before its first restore, from which
 *     its log and its store keep their stamp, or null
 */
public record NodeIdentity(
    String clusterId,
    NodeInfo node,
    boolean createsShards,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Version removalVersion,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long previousStamp,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String stampClusterId) {
  static final String FILE_NAME = "node.json";
  private static final int FORMAT_VERSION = 5;
  private static final int RELEASE_030_FORMAT_VERSION = 4;
  private static final int UNSTAMPED_FORMAT_VERSION = 2;
  private static final ObjectMapper MAPPER = new ObjectMapper().registerModule(new GuavaModule());

  public NodeIdentity(String clusterId, NodeInfo node, boolean createsShards) {
    this(clusterId, node, createsShards, null, null, null);
  }

  /** Returns the identity stored on {@code disk}, or null if its file is missing or damaged. */
  public static @Nullable NodeIdentity readFrom(Disk disk) {
    byte[] contents = disk.readFile(FILE_NAME);
    if (contents == null) {
      return null;
    }
    try {
      JsonNode file = MAPPER.readTree(contents);
      JsonNode fields = file.path("identity");
      if (!fields.isObject() || file.path("crc32c").asLong() != computeChecksum(fields)) {
        return null;
      }
      int version = file.path("formatVersion").asInt();
      checkState(
          version >= UNSTAMPED_FORMAT_VERSION && version <= FORMAT_VERSION,
          "%s has format version %s, expected %s; run the release that wrote it",
          FILE_NAME,
          version,
          FORMAT_VERSION);
      NodeIdentity identity = MAPPER.treeToValue(fields, NodeIdentity.class);
      return version > UNSTAMPED_FORMAT_VERSION
          ? identity
          : identity.withPreviousStamp(StorageOwner.NO_STAMP);
    } catch (IOException e) {
      return null;
    }
  }

  /**
   * Rewrites a valid file of an earlier format version, so that earlier releases refuse {@code
   * disk}. Must precede the first write of any other file in a newer format. Blocks.
   */
  static void upgradeFile(Disk disk) {
    NodeIdentity identity = readFrom(disk);
    if (identity != null && !Arrays.equals(disk.readFile(FILE_NAME), identity.encodeFile())) {
      identity.writeTo(disk);
    }
  }

  /** Returns false only if release 0.3.0 or later wrote the file on {@code disk}. Blocks. */
  static boolean mayPredateRelease030(Disk disk) {
    byte[] contents = disk.readFile(FILE_NAME);
    try {
      return contents == null
          || MAPPER.readTree(contents).path("formatVersion").asInt() < RELEASE_030_FORMAT_VERSION;
    } catch (IOException e) {
      return true;
    }
  }

  /** Returns the identity that wrote {@code mapFile}, which must name its cluster. */
  static NodeIdentity fromMapFile(ClusterMapFile.Contents mapFile) {
    NodeInfo node =
        mapFile.records().stream()
            .filter(record -> record instanceof NodeRecord && record.id() == mapFile.nodeId())
            .map(record -> ((NodeRecord) record).info())
            .findFirst()
            .orElseThrow();
    return new NodeIdentity(mapFile.clusterId(), node, false, null, null, mapFile.stampClusterId());
  }

  /** Throws unless {@code reply} admits the node, under the id of {@code stored} if it has one. */
  static ControlMessage.Joined checkJoinReply(ControlMessage reply, @Nullable NodeIdentity stored) {
    if (!(reply instanceof ControlMessage.Joined joined)) {
      throw new IllegalStateException(
          "this node cannot join: "
              + (reply instanceof ControlMessage.Refused refused ? refused.reason() : reply));
    }
    checkState(
        stored == null || stored.nodeId() == joined.node().id(),
        "the cluster knows %s as node %s, unlike %s; start the node with an empty --data-dir",
        joined.node().address(),
        joined.node().id(),
        FILE_NAME);
    return joined;
  }

  /** Stores the result of a {@link JoinClient}, and throws if it is a refusal. Blocks. */
  public static NodeIdentity storeJoinReply(Disk disk, ControlMessage reply) {
    NodeIdentity stored = readFrom(disk);
    ControlMessage.Joined joined = checkJoinReply(reply, stored);
    List<MetadataRecord> records = MetadataCodec.decodeRecords(joined.encodedRecords());
    Version removalVersion =
        records.stream()
            .filter(
                record ->
                    record instanceof NodeRecord nodeRecord
                        && nodeRecord.id() == joined.node().id()
                        && nodeRecord.state() == NodeRecord.State.REMOVED)
            .map(MetadataRecord::version)
            .findFirst()
            .orElse(null);

    return new NodeIdentity(
            joined.clusterId(),
            joined.node(),
            joined.clusterId().equals(EnlistmentFile.readClusterId(disk)),
            removalVersion,
            stored == null ? null : stored.previousStamp,
            stored == null ? null : stored.stampClusterId)
        .initializeDisk(disk, records);
  }

  public int nodeId() {
    return node.id();
  }

  public StorageOwner toStorageOwner() {
    return createOwner(getStampClusterId());
  }

  /**
   * Returns whether {@code cluster relocate} of release 0.2.0 or 0.3.0 has changed the stamp. It
   * derived a name-based UUID (version 3), while a founding draws a random one (version 4).
   */
  boolean hasRelocatedStamp() {
    return getStampClusterId().matches("\\w{8}-\\w{4}-3\\w{3}-\\w{4}-\\w{12}");
  }

  private String getStampClusterId() {
    return requireNonNullElse(stampClusterId, clusterId);
  }

  private StorageOwner createOwner(String ownerClusterId) {
    StorageOwner owner = StorageOwner.of(ownerClusterId, nodeId());
    return previousStamp == null ? owner : new StorageOwner(owner.stamp(), previousStamp);
  }

  /** Throws unless this node wrote {@code mapFile}. */
  void checkMapFile(ClusterMapFile.Contents mapFile) {
    createOwner(clusterId)
        .checkStamp(
            ClusterMapFile.FILE_NAME,
            mapFile.clusterId().isEmpty()
                ? StorageOwner.NO_STAMP
                : StorageOwner.of(mapFile.clusterId(), mapFile.nodeId()).stamp());
  }

  /**
   * Returns whether {@code machine} names the machine of {@code node}. In the POSIX locale,
   * releases before 0.3.0 stored U+FFFD for each non-ASCII byte of that name.
   */
  static boolean matchesMachine(NodeInfo node, String machine) {
    return node.machine().equals(machine)
        || node.machine().equals(new String(machine.getBytes(UTF_8), US_ASCII));
  }

  NodeIdentity withZone(String zone) {
    return new NodeIdentity(
        clusterId,
        new NodeInfo(node.id(), node.address(), node.machine(), zone),
        createsShards,
        removalVersion,
        previousStamp,
        stampClusterId);
  }

  /** Returns this node's identity in a cluster that was restored from its data. */
  NodeIdentity withCluster(String restoredClusterId, NodeInfo restoredNode) {
    return new NodeIdentity(
        restoredClusterId,
        restoredNode,
        createsShards,
        removalVersion,
        previousStamp,
        getStampClusterId());
  }

  NodeIdentity withCreatedShards() {
    return new NodeIdentity(clusterId, node, false, removalVersion, previousStamp, stampClusterId);
  }

  NodeIdentity withPreviousStamp(@Nullable Long stamp) {
    return new NodeIdentity(clusterId, node, createsShards, removalVersion, stamp, stampClusterId);
  }

  ClusterMapFile.Contents createMapFile(List<MetadataRecord> records) {
    return new ClusterMapFile.Contents(clusterId, nodeId(), stampClusterId, records);
  }

  /** Writes the first cluster map and then this identity, which it returns. Blocks. */
  public NodeIdentity initializeDisk(Disk disk, List<MetadataRecord> records) {
    createMapFile(records).writeTo(disk);
    writeTo(disk);
    return this;
  }

  void writeTo(Disk disk) {
    disk.replaceFile(FILE_NAME, encodeFile());
  }

  private byte[] encodeFile() {
    JsonNode identity = MAPPER.valueToTree(this);
    JsonNode file =
        MAPPER
            .createObjectNode()
            .put("formatVersion", FORMAT_VERSION)
            .put("crc32c", computeChecksum(identity))
            .set("identity", identity);
    return file.toPrettyString().getBytes(UTF_8);
  }

  private static long computeChecksum(JsonNode identity) {
    return Hashing.crc32c().hashString(identity.toString(), UTF_8).padToLong();
  }
}
