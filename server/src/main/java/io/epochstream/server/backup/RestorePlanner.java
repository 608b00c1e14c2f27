package io.epochstream.server.backup;

import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.replication.CommitHistory;
import io.epochstream.storage.object.ObjectStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Selects the sources from which a new cluster restores a backup. */
public final class RestorePlanner {
  private RestorePlanner() {}

  /**
   * What a restore will load.
   *
   * @param clusterId that of the cluster which wrote the backup
   * @param timeMs the requested time, or that of the backup's last upload if that is earlier
   * @param warnings for the operator: the ranges whose state is older than requested
   */
  public record Plan(
      String clusterId, List<BackupSource> sources, long timeMs, List<String> warnings) {}

  /**
   * Throws a {@link BackupException} if an object that the restore needs is missing. Blocks.
   *
   * @param url where the nodes find {@code objects}
   * @param untilMs the time of the requested state, or {@link Long#MAX_VALUE} for the latest
   * @param readsObjects whether to download those objects, which also finds damaged ones
   * @param executor checks shards concurrently
   */
  public static Plan planRestore(
      ObjectStore objects, String url, long untilMs, boolean readsObjects, Executor executor) {
    BackupStore store = BackupStore.openExisting(objects);
    BackupCatalog catalog = new BackupCatalog(store, untilMs);
    List<LogChain> chains = catalog.listCompleteChains();
    List<CompletableFuture<Void>> checks =
        chains.stream()
            .map(
                chain ->
                    CompletableFuture.runAsync(
                        () -> checkChain(store, chain, readsObjects), executor))
            .toList();
    checks.forEach(BackupVerifier::joinRead);
    return new Plan(
        store.getClusterId(),
        chains.stream().map(chain -> chain.toSource(url, untilMs, CommitHistory.EMPTY)).toList(),
        Math.min(untilMs, chains.stream().mapToLong(LogChain::getTimeMs).reduce(0, Math::max)),
        Stream.concat(
                catalog.describeStaleChains(chains).stream(),
                catalog.describeUnconfirmedChains(chains).stream())
            .toList());
  }

  private static void checkChain(BackupStore store, LogChain chain, boolean readsObjects) {
    checkBase(store, chain.base(), readsObjects);
    if (readsObjects) {
      checkLog(store, chain);
    }
  }

  private static void checkBase(BackupStore store, BaseId base, boolean readsObjects) {
    try {
      readBase(store, base, readsObjects);
    } catch (BackupException e) {
      throw e.withLastIntactTime(base.timeMs() - 1);
    }
  }

  /**
   * Throws if an object of {@code base} is missing, or if {@code readsObjects} and one is damaged.
   */
  static void readBase(BackupStore store, BaseId base, boolean readsObjects) {
    Set<String> listedKeys = readsObjects ? Set.of() : store.listPageKeys(base.shardId());
    int objectCount = store.readManifest(base).objectCount();
    for (int index = 0; index < objectCount; index++) {
      if (!listedKeys.contains(store.getPagesKey(base, index))) {
        var unused = store.readPages(base, index);
      }
    }
  }

  private static void checkLog(BackupStore store, LogChain chain) {
    long intactMs = chain.base().timeMs();
    for (LogObject object : chain.objects()) {

      try {
        var unused = store.readEntries(object);
      } catch (BackupException e) {
        throw e.withLastIntactTime(intactMs);
      }
      intactMs = Math.max(intactMs, object.timeMs());
    }
  }
}
