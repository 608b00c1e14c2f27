package io.epochstream.bench.backend.epochstream;

import static io.epochstream.bench.measure.Json.MAPPER;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.epochstream.bench.backend.Deployment.ShardLeader;
import io.epochstream.bench.backend.UsageAccumulator;
import io.epochstream.server.security.Credentials;
import io.epochstream.server.usage.ProcessUsage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads what nodes report about themselves. Thread-safe. */
final class NodeApi {
  static final String STATUS_PATH = "/v1/node";
  static final String USAGE_PATH = "/v1/node/usage";
  static final String LIVE_HEAP_USAGE_PATH = USAGE_PATH + "?heap=live";

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Credentials credentials;
  private final HttpClient client;

  NodeApi(Credentials credentials) {
    this.credentials = credentials;
    client =
        credentials
            .createHttpClient()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
  }

  /** Returns the response of each node that answers within the timeout. */
  Map<URI, JsonNode> fetchJson(List<URI> urls, String path) {
    Map<URI, CompletableFuture<JsonNode>> responses = new LinkedHashMap<>();
    for (URI url : urls) {
      HttpRequest request =
          credentials.createHttpRequest(url.resolve(path)).timeout(TIMEOUT).build();
      responses.put(
          url,
          client
              .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
              .thenApply(NodeApi::parseBody)
              .exceptionally(failure -> MissingNode.getInstance()));
    }
    Map<URI, JsonNode> bodies = new LinkedHashMap<>();
    responses.forEach((url, response) -> bodies.put(url, response.join()));
    bodies.values().removeIf(JsonNode::isMissingNode);
    return bodies;
  }

  /** Passes the usage that each reachable node reports to {@code accumulator}. */
  void fetchUsage(List<URI> urls, String path, UsageAccumulator accumulator) {
    fetchJson(urls, path)
        .forEach(
            (url, usage) ->
                accumulator.updateUsage(url, MAPPER.convertValue(usage, ProcessUsage.class)));
  }

  /** Returns the leader that each replica on a reachable node knows. */
  List<ShardLeader> fetchShardLeaders(List<URI> urls) {
    return fetchJson(urls, STATUS_PATH).values().stream()
        .flatMap(status -> status.path("replicas").valueStream())
        .map(
            replica ->
                new ShardLeader(
                    replica.path("shardId").asInt(),
                    replica.path("term").asLong(),
                    replica.path("leaderId").asInt()))
        .filter(leader -> leader.nodeId() != 0)
        .toList();
  }

  private static JsonNode parseBody(HttpResponse<byte[]> response) {
    try {
      return response.statusCode() == 200
          ? MAPPER.readTree(response.body())
          : MissingNode.getInstance();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
