package io.epochstream.server.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.controller.rebuild.BackupSourceFinder;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.runtime.EventLoop;
import io.epochstream.server.backup.ChainSelector.Selection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sources of a rebuild in the node's object store and its previous prefixes. Owned by the
 * shard loop.
 */
public final class BackupSearch implements BackupSourceFinder {
  /** An older result is from a rebuild that was abandoned. */
  private static final long MAX_RESULT_AGE_NANOS = 10_000_000_000L;

  private final EventLoop loop;
  private final BackupEnvironment environment;
  private final BackupStore store;
  private RangeSet<Long> searchedHashes = TreeRangeSet.create();
  private boolean searching;
  private DamageFilter filter = new DamageFilter();
  private @Nullable Result result;
  private long finishNanos;

  public BackupSearch(EventLoop loop, BackupEnvironment environment, BackupStore store) {
    this.loop = loop;
    this.environment = environment;
    this.store = store;
  }

  @Override
  public @Nullable Result pollSources(RangeSet<Long> hashes, Predicate<BackupSource> isUseful) {
    Result finished = result;
    result = null;
    if (finished != null
        && searchedHashes.equals(hashes)
        && loop.nanoTime() - finishNanos < MAX_RESULT_AGE_NANOS) {
      return finished;
    }
    if (!searching) {
      searching = true;
      searchedHashes = hashes;
      if (loop.nanoTime() - finishNanos >= MAX_RESULT_AGE_NANOS) {
        filter = new DamageFilter();
      }
      DamageFilter usedFilter = filter;
      environment.submit(
          () -> searchBackup(hashes, isUseful, usedFilter),
          this::finishSearch,
          failure ->
              finishSearch(new Result(List.of(), List.of(), String.valueOf(failure.getMessage()))));
    }
    return null;
  }

  private void finishSearch(Result finished) {
    searching = false;
    result = finished;
    finishNanos = loop.nanoTime();
  }

  private Result searchBackup(
      RangeSet<Long> hashes, Predicate<BackupSource> isUseful, DamageFilter filter) {
    store.claimStore();
    try (PreviousStores previous = new PreviousStores(environment.storeOpener())) {
      ChainSelector selector =
          new ChainSelector(
              new BackupCatalog(
                  store,
                  requireNonNull(environment.url()),
                  Long.MAX_VALUE,
                  environment.shardExecutor()));
      selector.addPreviousPrefixes(previous, environment.previousUrls());
      return selectSources(selector, hashes, isUseful, filter);
    }
  }

  private static Result selectSources(
      ChainSelector selector,
      RangeSet<Long> hashes,
      Predicate<BackupSource> isUseful,
      DamageFilter filter) {
    List<BackupSource> sources = new ArrayList<>();
    List<String> notes = new ArrayList<>(selector.describeUnreadablePrefixes());
    for (Range<Long> range : hashes.asRanges()) {
      for (Selection listed :
          selector.listChains(
              range.lowerEndpoint(), range.upperEndpoint(), LogChain.ObjectFilter.ALL)) {
        boolean isRead = isUseful.test(listed.toSource(CommitHistory.EMPTY));
        List<Selection> selections =
            isRead
                ? selector.listChains(listed.chain().startHash(), listed.chain().endHash(), filter)
                : List.of(listed);
        for (Selection selection : selections) {
          BackupCatalog catalog = selection.catalog();
          LogChain chain = selection.chain();
          sources.add(
              selection.toSource(isRead ? chain.readHistory(catalog.store) : CommitHistory.EMPTY));
          if (catalog.endsAtLostObject(chain)) {
            notes.add(
                "the log of shard %d is usable only until %s, because the object with index %d is missing or damaged"
                    .formatted(
                        chain.shardId(),
                        Instant.ofEpochMilli(chain.timeMs()),
                        chain.getLastPosition().index() + 1));
          } else {
            notes.addAll(selector.describeStaleChains(List.of(selection)));
            catalog.describeLostSuccessor(chain).ifPresent(notes::add);
          }
        }
      }
    }
    notes.addAll(filter.problems);
    return new Result(sources, notes, null);
  }

  /** Reads each intact object once for all rounds of a rebuild. One search at a time uses it. */
  private static final class DamageFilter implements LogChain.ObjectFilter {
    private final Set<Record> intactObjects = new HashSet<>();
    private final Set<String> problems = new LinkedHashSet<>();

    @Override
    public boolean isUsable(BackupStore store, BaseId base) {
      return isIntact(base, () -> RestorePlanner.readBase(store, base, /* readsObjects= */ true));
    }

    @Override
    public boolean isUsable(BackupStore store, LogObject object) {
      return isIntact(
          object,
          () -> {
            var unused = store.readEntries(object);
          });
    }

    private boolean isIntact(Record id, Runnable reader) {
      try {
        if (!intactObjects.contains(id)) {
          reader.run();
          intactObjects.add(id);
        }
        return true;
      } catch (BackupException e) {
        problems.add(String.valueOf(e.getMessage()));
        return false;
      }
    }
  }
}
