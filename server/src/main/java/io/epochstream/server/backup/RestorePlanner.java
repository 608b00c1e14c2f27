package io.epochstream.server.backup;

import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.core.tier.ObjectId;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.shard.state.EntryReferences;
import io.epochstream.storage.object.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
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
   * @param warnings for the operator: the ranges whose state is older than requested, and the
   *     record objects that this prefix lacks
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
    List<CompletableFuture<List<String>>> checks =
        chains.stream()
            .map(
                chain ->
                    CompletableFuture.supplyAsync(
                        () -> checkChain(store, chain, readsObjects), executor))
            .toList();
    List<String> recordWarnings =
        checks.stream()
            .flatMap(check -> BackupVerifier.joinRead(check).stream())
            .distinct()
            .toList();
    return new Plan(
        store.getClusterId(),
        chains.stream().map(chain -> chain.toSource(url, untilMs, CommitHistory.EMPTY)).toList(),
        Math.min(untilMs, chains.stream().mapToLong(LogChain::getTimeMs).reduce(0, Math::max)),
        Stream.of(
                catalog.describeStaleChains(chains),
                catalog.describeUnconfirmedChains(chains),
                recordWarnings)
            .flatMap(List::stream)
            .toList());
  }

  /** Returns the warnings about record objects, which are too many to download. */
  private static List<String> checkChain(BackupStore store, LogChain chain, boolean readsObjects) {
    checkBase(store, chain.base(), readsObjects);
    BaseReferences references = store.readManifest(chain.base()).references();
    Set<String> names = new TreeSet<>(references.recordObjects());
    if (readsObjects) {
      checkLog(store, chain).forEach(object -> names.add(RecordObjects.formatName(object)));
    }
    Set<String> missing = store.listMissingRecords(List.copyOf(names));
    if (missing.isEmpty()) {
      return List.of();
    }
    String problem =
        "%d objects with offloaded records are missing, such as %s"
            .formatted(
                missing.size(), store.getKey(BackupStore.Kind.RECORDS, missing.iterator().next()));
    if (!references.previousUrls().isEmpty()) {
      return List.of(problem + "; the nodes will look for them in " + references.previousUrls());
    }
    if (readsObjects) {
      throw new BackupException(problem + ". --no-verify restores all other records");
    }
    return List.of(problem + "; reads of those records will fail");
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

  /** Returns the record objects that the entries after the base name for the first time. */
  private static Set<ObjectId> checkLog(BackupStore store, LogChain chain) {
    Set<ObjectId> recordObjects = new HashSet<>();
    long intactMs = chain.base().timeMs();
    for (LogObject object : chain.objects()) {

      try {
        store.readEntries(object).stream()
            .skip(Math.max(0, chain.base().index() + 1 - object.firstIndex()))
            .forEach(entry -> EntryReferences.collectObjects(entry, recordObjects));
      } catch (BackupException e) {
        throw e.withLastIntactTime(intactMs);
      }
      intactMs = Math.max(intactMs, object.timeMs());
    }
    return recordObjects;
  }
}
