package io.epochstream.server.node;

import io.epochstream.controller.network.NodeSurvey;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.shard.store.RecordRows;
import io.epochstream.shard.store.StoredStream;
import io.epochstream.storage.KeyValueStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the damage that a {@link ReplicaVerifier} will meet, for the preview of a rebuild. It waits
 * for no repair. Owned by the shard loop.
 */
final class DamagePreview {
  /** A result expires this long after the last request, so that a later preview reads again. */
  private static final long IDLE_TIMEOUT_NANOS = 60_000_000_000L;

  private final NodeEnvironment environment;
  private final Set<Integer> runningGroupIds = new HashSet<>();
  private final Map<Integer, List<String>> streamsByGroupId = new HashMap<>();
  private long lastPollNanos;

  DamagePreview(NodeEnvironment environment) {
    this.environment = environment;
  }

  /**
   * Starts to read the records of {@code route} if necessary, and returns whether that has ended.
   */
  boolean pollCompletion(ShardRoute route) {
    long nowNanos = environment.loop().nanoTime();
    if (nowNanos - lastPollNanos > IDLE_TIMEOUT_NANOS) {
      streamsByGroupId.clear();
    }
    lastPollNanos = nowNanos;
    if (!streamsByGroupId.containsKey(route.id()) && runningGroupIds.add(route.id())) {
      environment
          .bulkReadExecutor()
          .submit(
              () -> readDamagedStreams(route),
              names -> {
                runningGroupIds.remove(route.id());
                streamsByGroupId.put(route.id(), names);
              });
    }
    return streamsByGroupId.containsKey(route.id());
  }

  /** Returns the result for {@code groupId}, which is empty until its read has ended. */
  List<String> getDamagedStreams(int groupId) {
    return streamsByGroupId.getOrDefault(groupId, List.of());
  }

  private List<String> readDamagedStreams(ShardRoute route) {
    try (KeyValueStore.Snapshot snapshot = environment.store().openSnapshot()) {
      return RecordRows.listDamagedRows(snapshot, route).stream()
          .flatMap(key -> StoredStream.findOwnerName(snapshot, key).stream())
          .distinct()
          .limit(NodeSurvey.MAX_LISTED_STREAMS)
          .toList();
    }
  }
}
