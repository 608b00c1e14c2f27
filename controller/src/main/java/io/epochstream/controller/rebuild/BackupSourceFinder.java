package io.epochstream.controller.rebuild;

import com.google.common.collect.RangeSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Searches the cluster's own backup for a rebuild. Owned by the shard loop. */
public interface BackupSourceFinder {
  /** For a node without an object store. */
  BackupSourceFinder NONE = hashes -> new Result(List.of(), null);

  /** {@code failure} is null unless the backup could not be read. */
  record Result(List<BackupSource> sources, @Nullable String failure) {}

  /**
   * Starts a search for {@code hashes} unless one runs, and returns null until it has finished. A
   * search can take longer than a round, so a later round gets its result.
   */
  @Nullable Result pollSources(RangeSet<Long> hashes);
}
