package io.epochstream.server.node;

import io.epochstream.protocol.ShardRoute;
import io.epochstream.shard.store.RecordRows;
import io.epochstream.shard.store.StoredStream;
import io.epochstream.storage.KeyValueStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the damage that a {@link ReplicaVerifier} will meet, and that no running peer repairs.
 * Owned by the shard loop.
 */
final class DamagePreview {
  /** A result expires this long after the last request, so that a later preview reads again. */
  private static final long IDLE_TIMEOUT_NANOS = 60_000_000_000L;

  private final NodeEnvironment environment;
  private final @Nullable RowRepairer repairer;
  private final Set<Integer> runningGroupIds = new HashSet<>();
  private final Map<Integer, List<String>> streamsByGroupId = new HashMap<>();
  private long lastPollNanos;

  /** {@code repairer} is null for a store that reports no damaged rows. */
  DamagePreview(NodeEnvironment environment, @Nullable RowRepairer repairer) {
    this.environment = environment;
    this.repairer = repairer;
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
              () -> listDamagedRows(route),
              keys -> {
                if (keys.isEmpty() || repairer == null) {
                  finishPreview(route, keys);
                } else {
                  repairer.runAfterSweep(() -> finishPreview(route, keys));
                }
              });
    }
    return streamsByGroupId.containsKey(route.id());
  }

  /** Returns the result for {@code groupId}, which is empty until its read has ended. */
  List<String> getDamagedStreams(int groupId) {
    return streamsByGroupId.getOrDefault(groupId, List.of());
  }

  private List<byte[]> listDamagedRows(ShardRoute route) {
    try (KeyValueStore.Snapshot snapshot = environment.store().openSnapshot()) {
      return RecordRows.listDamagedRows(snapshot, route);
    }
  }

  private void finishPreview(ShardRoute route, List<byte[]> keys) {
    KeyValueStore store = environment.store();
    environment
        .bulkReadExecutor()
        .submit(
            () ->
                keys.stream()
                    .filter(key -> RecordRows.isDamagedRow(store, key))
                    .flatMap(key -> StoredStream.findOwnerName(store, key).stream())
                    .distinct()
                    .toList(),
            names -> {
              runningGroupIds.remove(route.id());
              streamsByGroupId.put(route.id(), names);
            });
  }
}
