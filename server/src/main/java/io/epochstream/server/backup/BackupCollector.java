package io.epochstream.server.backup;

import com.google.common.collect.Comparators;
import io.epochstream.server.backup.BackupStore.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Deletes the expired objects of a backup. An object never becomes needed again, so passes may be
 * interrupted, repeated or concurrent.
 */
final class BackupCollector {
  private final BackupStore store;

  private final Executor executor;

  BackupCollector(BackupStore store, Executor executor) {
    this.executor = executor;
    this.store = store;
  }

  /**
   * Keeps the states from {@code horizonMs} on restorable. Blocks. {@code rotation} selects the
   * first shard, so that interrupted passes omit different ones.
   */
  void deleteExpiredObjects(long horizonMs, int rotation) {
    store.claimStore();
    List<BaseId> bases = store.listBases();
    if (bases.stream().allMatch(base -> base.timeMs() > horizonMs)) {
      return;
    }
    store.raiseHorizon(horizonMs);
    RetentionHorizon horizon = new RetentionHorizon(bases, horizonMs);
    store.objects.deleteObjects(
        bases.stream()
            .filter(horizon::isExpired)
            .map(base -> store.getKey(Kind.BASES, base.toPath()))
            .toList());
    List<Runnable> tasks = new ArrayList<>(List.of(() -> deletePages(horizon)));
    List<Integer> shardIds = new ArrayList<>(store.listShardIds());
    Collections.rotate(shardIds, rotation);
    shardIds.forEach(shardId -> tasks.add(() -> deleteShardObjects(shardId, horizon)));
    ConcurrentTasks.runAll(executor, tasks, Runnable::run);
  }

  private void deleteShardObjects(int shardId, RetentionHorizon horizon) {
    ShardHead head = store.findIntactHead(shardId);
    long expiredIndex = head == null ? 0 : horizon.getExpiredIndex(head);
    if (expiredIndex > 0) {
      deleteLog(shardId, expiredIndex);
    }
    if (expiredIndex == Long.MAX_VALUE) {
      store.objects.deleteObjects(List.of(store.getKey(Kind.HEADS, Integer.toString(shardId))));
    }
  }

  /** Includes the pages of abandoned uploads. The listing skips the rest of a retained base. */
  private void deletePages(RetentionHorizon horizon) {
    String prefix = store.getKey(Kind.PAGES, "");
    for (List<String> keys = store.objects.listNextKeys(prefix, ""); !keys.isEmpty(); ) {
      List<String> expiredKeys =
          keys.stream()
              .filter(
                  key -> {
                    BaseId base =
                        BaseId.parsePath(removePageNumber(store.getPath(Kind.PAGES, key)));
                    return base != null && horizon.isExpired(base);
                  })
              .toList();
      store.objects.deleteObjects(expiredKeys);
      String lastKey = keys.get(keys.size() - 1);
      keys =
          store.objects.listNextKeys(
              prefix,
              expiredKeys.contains(lastKey)
                  ? lastKey
                  : Comparators.max(lastKey, removePageNumber(lastKey) + ".~"));
    }
  }

  private static String removePageNumber(String key) {
    return key.replaceFirst("\\.\\d+$", "");
  }

  private void deleteLog(int shardId, long expiredIndex) {
    String prefix = store.getKey(Kind.LOG, shardId + "/");
    for (List<String> keys = store.objects.listNextKeys(prefix, ""); !keys.isEmpty(); ) {
      List<String> expiredKeys =
          keys.stream()
              .filter(
                  key -> {
                    LogObject object = LogObject.parsePath(store.getPath(Kind.LOG, key));
                    return object != null && object.lastIndex() <= expiredIndex;
                  })
              .toList();
      store.objects.deleteObjects(expiredKeys);
      String lastKey = keys.get(keys.size() - 1);
      keys =
          expiredKeys.contains(lastKey) ? store.objects.listNextKeys(prefix, lastKey) : List.of();
    }
  }
}
