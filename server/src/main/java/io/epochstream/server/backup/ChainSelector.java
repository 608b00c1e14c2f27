package io.epochstream.server.backup;

import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.CommitHistory;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Selects the latest chain of each hash among the prefixes that one cluster has written. While the
 * prefix changes, each leader uploads to that of its own node. Every method blocks.
 */
final class ChainSelector {
  /** Orders the chains of one hash, as {@link BaseId} orders its bases. */
  private static final Comparator<LogChain> STATE_ORDER =
      Comparator.comparingInt(LogChain::shardId)
          .thenComparingLong(chain -> chain.getLastPosition().index());

  private final long untilMs;

  /** The first one is that of the current prefix. */
  private final List<BackupCatalog> catalogs = new ArrayList<>();

  private final List<String> unreadablePrefixes = new ArrayList<>();

  /** A chain, and the prefix that has its objects. */
  record Selection(BackupCatalog catalog, LogChain chain) {
    BackupSource toSource(CommitHistory history) {
      return chain.toSource(catalog.url, catalog.untilMs, history);
    }
  }

  ChainSelector(BackupCatalog current) {
    untilMs = current.untilMs;
    catalogs.add(current);
  }

  /** Adds those of {@code urls} that have the same cluster's backup, and retain the time. */
  void addPreviousPrefixes(PreviousStores stores, List<String> urls) {
    for (String url : urls) {
      try {
        BackupStore store = stores.openStore(url);
        if (store.getClusterId().equals(catalogs.get(0).store.getClusterId())
            && store.readHorizonMs() <= untilMs) {
          catalogs.add(new BackupCatalog(store, url, untilMs, catalogs.get(0).executor));
        }
      } catch (BackupException e) {
        // The prefix is deleted.
      } catch (UncheckedIOException e) {
        unreadablePrefixes.add(
            "the previous prefix %s is ignored: %s".formatted(url, e.getMessage()));
      }
    }
  }

  List<String> describeUnreadablePrefixes() {
    return unreadablePrefixes;
  }

  /** Returns the chains within {@code [startHash, endHash)} in hash order. They may omit hashes. */
  List<Selection> listChains(long startHash, long endHash, LogChain.ObjectFilter filter) {
    List<Selection> selections = new ArrayList<>();
    // Other filters download the objects, and are not thread-safe.
    Map<Long, Selection> prefetched =
        filter.equals(LogChain.ObjectFilter.ALL) ? prefetchChains(startHash, endHash) : Map.of();
    for (long hash = startHash; hash < endHash; ) {
      Selection selection =
          prefetched.containsKey(hash) ? prefetched.get(hash) : selectChain(hash, filter);
      if (selection == null) {
        hash = findNextBaseHash(catalogs, hash, 0, endHash);
      } else {
        selections.add(selection);
        hash = selection.chain.endHash();
      }
    }
    return selections;
  }

  /** Lists logs concurrently, because almost every chain starts at a boundary of some base. */
  private Map<Long, Selection> prefetchChains(long startHash, long endHash) {
    Map<Long, Selection> selections = new HashMap<>();
    ConcurrentTasks.runInOrder(
        catalogs.get(0).executor,
        catalogs.stream()
            .flatMap(catalog -> catalog.bases.listBoundaries(startHash, endHash).stream())
            .distinct()
            .toList(),
        hash -> Optional.ofNullable(selectChain(hash, LogChain.ObjectFilter.ALL)),
        found ->
            found.ifPresent(selection -> selections.put(selection.chain.startHash(), selection)));
    return selections;
  }

  private @Nullable Selection selectChain(long hash, LogChain.ObjectFilter filter) {
    Selection latest = null;
    for (BackupCatalog catalog : catalogs) {
      if (latest == null || latest.chain.timeMs() < untilMs) {
        LogChain chain = catalog.findChain(hash, filter);
        if (chain != null && (latest == null || STATE_ORDER.compare(chain, latest.chain) > 0)) {
          latest = new Selection(catalog, chain);
        }
      }
    }
    if (latest == null) {
      return null;
    }
    // Another prefix can have a shard that was split off after the chain's end.
    List<BackupCatalog> others = new ArrayList<>(catalogs);
    others.remove(latest.catalog);
    long endHash = findNextBaseHash(others, hash, latest.chain.shardId(), latest.chain.endHash());
    return new Selection(latest.catalog, latest.chain.withEndHash(endHash));
  }

  /**
   * Returns the first start in {@code (hash, endHash]} of a base of a shard above {@code shardId}.
   */
  private static long findNextBaseHash(
      List<BackupCatalog> searched, long hash, int shardId, long endHash) {
    return searched.stream()
        .mapToLong(
            catalog ->
                catalog.bases.findNextStartHash(hash, endHash, base -> base.shardId() > shardId))
        .reduce(endHash, Math::min);
  }

  /**
   * Returns the chains of all hashes, or throws a {@link BackupException} if objects are missing.
   */
  List<Selection> listCompleteChains() {
    long horizonMs = catalogs.get(0).store.readHorizonMs();
    if (untilMs < horizonMs) {
      throw new BackupException(
          "the backup retains only the states since " + Instant.ofEpochMilli(horizonMs));
    }
    List<Selection> selections = listChains(0, StreamHash.END, LogChain.ObjectFilter.ALL);
    long nextHash = 0;
    for (Selection selection : selections) {
      if (selection.chain.startHash() == nextHash) {
        nextHash = selection.chain.endHash();
        selection.catalog.checkComplete(selection.chain);
      }
    }
    if (nextHash < StreamHash.END) {
      throw new BackupException(
          "the backup has no base for the hashes from %d on%s"
              .formatted(
                  nextHash,
                  untilMs == Long.MAX_VALUE
                      ? ""
                      : " from before " + Instant.ofEpochMilli(untilMs)));
    }
    return selections;
  }

  /** Describes those of {@code selections} whose hashes have later commits, which await a base. */
  List<String> describeStaleChains(List<Selection> selections) {
    return selections.stream()
        .map(Selection::chain)
        .filter(chain -> catalogs.stream().anyMatch(catalog -> catalog.isStale(chain)))
        .map(
            chain ->
                "the hashes %d to %d are restorable only until %s, because their later log has no base"
                    .formatted(
                        chain.startHash(),
                        chain.endHash() - 1,
                        Instant.ofEpochMilli(chain.timeMs())))
        .toList();
  }
}
