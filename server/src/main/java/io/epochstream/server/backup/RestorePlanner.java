package io.epochstream.server.backup;

import com.google.common.primitives.Longs;
import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.core.tier.ObjectId;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.server.backup.ChainSelector.Selection;
import io.epochstream.shard.state.EntryReferences;
import io.epochstream.storage.object.ObjectStore;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Selects the sources from which a new cluster restores a backup. */
public final class RestorePlanner {
  /** An idle shard uploads once a minute, so an older chain lacks uploads. */
  private static final long MAX_IDLE_GAP_MS = 80_000;

  private RestorePlanner() {}

  /**
   * What a restore will load.
   *
   * @param clusterId that of the cluster which wrote the backup
   * @param timeMs the time before which every range has all its commits
   * @param latestTimeMs the same for the range with the latest state
   * @param highestNameLimit bounds the stored names; 0 if the limit was never lowered
   * @param warnings for the operator: the ranges whose state is older than requested, and the
   *     record objects that no prefix has
   */
  public record Plan(
      String clusterId,
      List<BackupSource> sources,
      long timeMs,
      long latestTimeMs,
      int highestNameLimit,
      List<String> warnings) {}

  /**
   * Throws a {@link BackupException} if an object that the restore needs is missing. Blocks.
   *
   * @param url where the nodes find {@code objects}
   * @param storeOpener returns a client for a previous prefix that the backup names
   * @param untilMs the time of the requested state, or {@link Long#MAX_VALUE} for the latest
   * @param readsObjects whether to download those objects, which also finds damaged ones
   * @param executor checks shards concurrently
   */
  public static Plan planRestore(
      ObjectStore objects,
      String url,
      Function<String, ObjectStore> storeOpener,
      long untilMs,
      boolean readsObjects,
      Executor executor) {
    BackupStore store = BackupStore.openExisting(objects);
    try (PreviousStores previous = new PreviousStores(storeOpener)) {
      ChainSelector selector = new ChainSelector(new BackupCatalog(store, url, untilMs, executor));
      selector.addPreviousPrefixes(previous, PreviousStores.readPredecessorUrls(store));
      List<Selection> selections = selector.listCompleteChains();
      Set<String> warnings = new LinkedHashSet<>(selector.describeUnreadablePrefixes());
      warnings.addAll(selector.describeStaleChains(selections));
      ConcurrentTasks.runInOrder(
          executor,
          selections,
          selection -> checkChain(selection, previous, readsObjects),
          warnings::addAll);
      long[] timesMs =
          selections.stream()
              .mapToLong(selection -> Math.min(untilMs, selection.chain().timeMs()))
              .toArray();
      long latestTimeMs = Longs.max(timesMs);
      long laggingCount =
          Arrays.stream(timesMs).filter(timeMs -> latestTimeMs - timeMs > MAX_IDLE_GAP_MS).count();
      if (laggingCount > 0) {
        warnings.add(
            "%d of %d shards stopped uploading before the others. If the nodes had begun to use another --object-store, restore that one"
                .formatted(laggingCount, timesMs.length));
      }
      return new Plan(
          store.getClusterId(),
          selections.stream().map(selection -> selection.toSource(CommitHistory.EMPTY)).toList(),
          Longs.min(timesMs),
          latestTimeMs,
          store.readHighestNameLimit(),
          List.copyOf(warnings));
    }
  }

  /**
   * Returns the warnings about the chain's end, and about record objects, which are too many to
   * download.
   */
  private static List<String> checkChain(
      Selection selection, PreviousStores previous, boolean readsObjects) {
    BackupStore store = selection.catalog().store;
    LogChain chain = selection.chain();
    checkBase(store, chain.base(), readsObjects);
    BaseReferences references = store.readManifest(chain.base()).references();
    Set<String> names = new TreeSet<>(references.recordObjects());
    if (readsObjects) {
      checkLog(store, chain).forEach(object -> names.add(RecordObjects.formatName(object)));
    }
    List<String> warnings = new ArrayList<>();
    selection.catalog().describeUnconfirmedChain(chain).ifPresent(warnings::add);
    Set<String> missing = store.listMissingRecords(List.copyOf(names));
    String failure = removeStoredNames(missing, previous, references.previousUrls());
    if (!missing.isEmpty()) {
      String problem =
          "%d objects with offloaded records are missing, such as %s%s"
              .formatted(
                  missing.size(),
                  store.getKey(BackupStore.Kind.RECORDS, missing.iterator().next()),
                  failure);
      if (readsObjects) {
        throw new BackupException(problem + ". --no-verify restores all other records");
      }
      warnings.add(problem + "; reads of those records will fail");
    }
    return warnings;
  }

  /**
   * Removes from {@code names} the record objects that the prefixes {@code urls} have. Returns a
   * clause about an unreadable prefix, or "".
   */
  private static String removeStoredNames(
      Set<String> names, PreviousStores previous, List<String> urls) {
    try {
      if (!names.isEmpty()) {
        var unused =
            previous.findFirst(
                urls,
                store -> {
                  names.retainAll(store.listMissingRecords(List.copyOf(names)));
                  return names.isEmpty() ? store : null;
                });
      }
      return "";
    } catch (UncheckedIOException e) {
      return ", and a previous prefix is unreadable: " + e.getMessage();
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

  /** Returns the record objects that the entries after the base name for the first time. */
  private static Set<ObjectId> checkLog(BackupStore store, LogChain chain) {
    Set<ObjectId> recordObjects = new HashSet<>();
    long intactMs = chain.base().timeMs();
    for (LogObject object :
        LogChain.listObjects(
            store, chain.base(), chain.startHash(), chain.getLastPosition().index())) {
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
