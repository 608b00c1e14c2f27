package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.datatype.guava.GuavaModule;
import com.google.common.hash.Hashing;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.storage.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's membership of a cluster, stored in its data directory.
 *
 * @param createsShards true only until the first start after the cluster was initialized. A replica
 *     that is missing later is recovered from its peers, never created.
 */
public record NodeIdentity(int nodeId, RoutingTable routingTable, boolean createsShards) {
  private static final String FILE_NAME = "node.json";
  private static final int FORMAT_VERSION = 1;
  private static final ObjectMapper MAPPER = new ObjectMapper().registerModule(new GuavaModule());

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

  /** Returns whether this node has a replica that no peer could restore. */
  boolean holdsOnlyCopy() {
    return routingTable.shards().stream()
        .anyMatch(shard -> shard.replicaNodeIds().equals(List.of(nodeId)));
  }

  public void writeTo(Disk disk) {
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
