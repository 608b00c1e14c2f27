package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkState;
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
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's membership of a cluster, stored in its data directory.
 *
 * @param createsShards true only until the first start after the cluster was founded. A replica
 *     that is missing later is recovered from its peers, never created.
 * @param removalVersion the version of the node's record if its state was REMOVED when the node
 *     joined, or null
 */
public record NodeIdentity(
    String clusterId,
    NodeInfo node,
    boolean createsShards,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Version removalVersion) {
  private static final String FILE_NAME = "node.json";
  private static final int FORMAT_VERSION = 2;
  private static final ObjectMapper MAPPER = new ObjectMapper().registerModule(new GuavaModule());

  public NodeIdentity(String clusterId, NodeInfo node, boolean createsShards) {
    this(clusterId, node, createsShards, null);
  }

  /** Returns the identity stored on {@code disk}, or null if there is none. */
  public static @Nullable NodeIdentity readFrom(Disk disk) {
    byte[] contents = disk.readFile(FILE_NAME);
    if (contents == null) {
      return null;
    }
    try {
      JsonNode file = MAPPER.readTree(contents);
      int version = file.path("formatVersion").asInt();
      checkState(
          version == FORMAT_VERSION,
          "%s has format version %s, expected %s",
          FILE_NAME,
          version,
          FORMAT_VERSION);
      JsonNode identity = file.path("identity");
      if (file.path("crc32c").asLong() != computeChecksum(identity)) {
        throw new IOException("checksum mismatch");
      }
      return MAPPER.treeToValue(identity, NodeIdentity.class);
    } catch (IOException e) {
      throw new UncheckedIOException(
          FILE_NAME + " is corrupt; remove it and start the node with --join", e);
    }
  }

  /** Stores the result of a {@link JoinClient}, and throws if it is a refusal. Blocks. */
  public static NodeIdentity storeJoinReply(Disk disk, JoinClient.Result result) {
    ControlMessage reply = result.reply();
    if (!(reply instanceof ControlMessage.Joined joined)) {
      throw new IllegalStateException(
          "the cluster refused this node: "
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
    return new NodeIdentity(joined.clusterId(), joined.node(), result.founding(), removalVersion)
        .initializeDisk(disk, records);
  }

  public int nodeId() {
    return node.id();
  }

  /** Writes the first cluster map and then this identity, which it returns. Blocks. */
  public NodeIdentity initializeDisk(Disk disk, List<MetadataRecord> records) {
    ClusterMapFile.writeRecords(disk, records);
    writeTo(disk);
    return this;
  }

  void writeTo(Disk disk) {
    JsonNode identity = MAPPER.valueToTree(this);
    JsonNode file =
        MAPPER
            .createObjectNode()
            .put("formatVersion", FORMAT_VERSION)
            .put("crc32c", computeChecksum(identity))
            .set("identity", identity);
    disk.replaceFile(FILE_NAME, file.toPrettyString().getBytes(UTF_8));
  }

  private static long computeChecksum(JsonNode identity) {
    return Hashing.crc32c().hashString(identity.toString(), UTF_8).padToLong();
  }
}
