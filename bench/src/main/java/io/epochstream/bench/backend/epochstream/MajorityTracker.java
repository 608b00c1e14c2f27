package io.epochstream.bench.backend.epochstream;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether each shard has a majority of recovered voters. A node that is merely too slow to
 * answer keeps its previous status, so an overload does not count as the loss of a majority.
 */
final class MajorityTracker {
  private final Map<Long, JsonNode> statusesByPid = new HashMap<>();

  /** The replica status with the highest commit index so far, which has the latest voters. */
  private final Map<Integer, JsonNode> newestReplicasByShardId = new HashMap<>();

  /**
   * Adds one reading, and returns whether every shard has a majority.
   *
   * @param statuses the responses to {@link NodeApi#STATUS_PATH}
   * @param pidsByAvailableUrl the running processes that no injected outage affects
   */
  boolean addReading(Map<URI, JsonNode> statuses, Map<URI, Long> pidsByAvailableUrl) {
    SetMultimap<Integer, Integer> recoveredNodeIds = HashMultimap.create();
    pidsByAvailableUrl.forEach(
        (url, pid) -> {
          JsonNode status =
              statusesByPid.compute(pid, (key, old) -> statuses.getOrDefault(url, old));
          if (status != null) {
            addReplicas(status, recoveredNodeIds);
          }
        });
    return newestReplicasByShardId.entrySet().stream()
        .allMatch(shard -> hasMajority(shard.getValue(), recoveredNodeIds.get(shard.getKey())));
  }

  private void addReplicas(JsonNode status, SetMultimap<Integer, Integer> recoveredNodeIds) {
    for (JsonNode replica : status.required("replicas")) {
      int shardId = replica.required("shardId").asInt();
      if (!replica.required("role").asText().equals("RECOVERING")) {
        recoveredNodeIds.put(shardId, status.required("nodeId").asInt());
        newestReplicasByShardId.merge(
            shardId,
            replica,
            (old, next) -> getCommitIndex(next) > getCommitIndex(old) ? next : old);
      }
    }
  }

  private static long getCommitIndex(JsonNode replica) {
    return replica.required("commitIndex").asLong();
  }

  private static boolean hasMajority(JsonNode replica, Set<Integer> recoveredNodeIds) {
    JsonNode voters = replica.required("membership").required("voters");
    return 2 * voters.valueStream().filter(id -> recoveredNodeIds.contains(id.asInt())).count()
        > voters.size();
  }
}
