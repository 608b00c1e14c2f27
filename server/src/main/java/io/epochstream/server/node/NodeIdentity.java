package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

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
 *     after an upgrade or a relocation, or null
 */
public record NodeIdentity(
    String clusterId,
    NodeInfo node,
    boolean createsShards,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Version removalVersion,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long previousStamp) {
  static final String FILE_NAME = "node.json";
  private static final int FORMAT_VERSION = 4;
  private static final int RELEASE_030_FORMAT_VERSION = 4;
  private static final int UNSTAMPED_FORMAT_VERSION = 2;
  private static final ObjectMapper MAPPER = new ObjectMapper().registerModule(new GuavaModule());

  public NodeIdentity(String clusterId, NodeInfo node, boolean createsShards) {
    this(clusterId, node, createsShards, null, null);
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

  /** Stores the result of a {@link JoinClient}, and throws if it is a refusal. Blocks. */
  public static NodeIdentity storeJoinReply(Disk disk, JoinClient.Result result) {
    ControlMessage reply = result.reply();
    if (!(reply instanceof ControlMessage.Joined joined)) {
      throw new IllegalStateException(
          "this node cannot join: "
              + (reply instanceof ControlMessage.Refused refused ? refused.reason() : reply));
    }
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
    NodeIdentity stored = readFrom(disk);
    checkState(
        stored == null || stored.nodeId() == joined.node().id(),
        "the cluster knows %s as node %s, unlike %s; start the node with an empty --data-dir",
        joined.node().address(),
        joined.node().id(),
        FILE_NAME);
    StoppedHistoryFile.writeEndedStop(disk, joined.endedStop());
    return new NodeIdentity(
            joined.clusterId(),
            joined.node(),
            result.founding(),
            removalVersion,
            stored == null ? null : stored.previousStamp)
        .initializeDisk(disk, records);
  }

  public int nodeId() {
    return node.id();
  }

  public StorageOwner toStorageOwner() {
    StorageOwner owner = StorageOwner.of(clusterId, nodeId());
    return previousStamp == null ? owner : new StorageOwner(owner.stamp(), previousStamp);
  }

  /** Throws unless this node wrote {@code mapFile}. */
  void checkMapFile(ClusterMapFile.Contents mapFile) {
    toStorageOwner()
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
        previousStamp);
  }

  NodeIdentity withPreviousStamp(@Nullable Long stamp) {
    return new NodeIdentity(clusterId, node, createsShards, removalVersion, stamp);
  }

  /** Writes the first cluster map and then this identity, which it returns. Blocks. */
  public NodeIdentity initializeDisk(Disk disk, List<MetadataRecord> records) {
    new ClusterMapFile.Contents(clusterId, nodeId(), records).writeTo(disk);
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
