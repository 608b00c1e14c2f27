package io.epochstream.testkit.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochstream.protocol.StreamHash;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URLConnection;
import java.util.Optional;

/** Asks the nodes of a {@link LocalCluster} which shards they lead. */
public final class ShardLeaders {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int TIMEOUT_MS = 30_000;

  private ShardLeaders() {}

  /**
   * Returns the running node that leads the shard of {@code stream}, or nothing during an election.
   */
  public static Optional<NodeProcess> findLeader(LocalCluster cluster, String stream)
      throws IOException {
    for (NodeProcess node : cluster.getNodes()) {
      if (node.isAlive() && isLeader(node, StreamHash.hashName(stream))) {
        return Optional.of(node);
      }
    }
    return Optional.empty();
  }

  private static boolean isLeader(NodeProcess node, long hash) throws IOException {
    JsonNode shardId =
        fetchJson(node, "/v1/cluster")
            .path("shards")
            .valueStream()
            .filter(shard -> hash < shard.path("endHash").asLong())
            .findFirst()
            .orElseThrow()
            .path("id");
    return fetchJson(node, "/v1/node")
        .path("replicas")
        .valueStream()
        .anyMatch(
            replica ->
                replica.path("shardId").equals(shardId)
                    && replica.path("role").asText().equals("LEADER"));
  }

  private static JsonNode fetchJson(NodeProcess node, String path) throws IOException {
    URLConnection connection = node.getUrl().resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MS);
    connection.setReadTimeout(TIMEOUT_MS);
    try (InputStream body = connection.getInputStream()) {
      return MAPPER.readTree(body);
    }
  }
}
