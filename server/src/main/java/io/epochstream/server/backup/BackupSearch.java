package io.epochstream.server.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.controller.rebuild.BackupSourceFinder;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the sources of a rebuild in the node's own object store. Owned by the shard loop. */
public final class BackupSearch implements BackupSourceFinder {
  /** An older result is from a rebuild that was abandoned. */
  private static final long MAX_RESULT_AGE_NANOS = 10_000_000_000L;

  private final EventLoop loop;
  private final BackupEnvironment environment;
  private final BackupStore store;
  private RangeSet<Long> searchedHashes = TreeRangeSet.create();
  private boolean searching;
  private @Nullable Result result;
  private long finishNanos;

  public BackupSearch(EventLoop loop, BackupEnvironment environment, BackupStore store) {
    this.loop = loop;
    this.environment = environment;
    this.store = store;
  }

  @Override
  public @Nullable Result pollSources(RangeSet<Long> hashes) {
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
      environment.submit(
          () -> listSources(hashes),
          sources -> finishSearch(new Result(sources, null)),
          reason -> finishSearch(new Result(List.of(), reason)));
    }
    return null;
  }

  private void finishSearch(Result finished) {
    searching = false;
    result = finished;
    finishNanos = loop.nanoTime();
  }

  private List<BackupSource> listSources(RangeSet<Long> hashes) {
    store.claimStore();
    BackupCatalog catalog = new BackupCatalog(store, Long.MAX_VALUE);
    List<BackupSource> sources = new ArrayList<>();
    for (Range<Long> range : hashes.asRanges()) {
      for (LogChain chain : catalog.listChains(range.lowerEndpoint(), range.upperEndpoint())) {
        RestorePlanner.checkBase(store, chain.base(), /* readsObjects= */ false);
        sources.add(chain.toSource(requireNonNull(environment.url()), Long.MAX_VALUE));
      }
    }
    return sources;
  }
}
