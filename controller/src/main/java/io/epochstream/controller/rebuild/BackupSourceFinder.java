package io.epochstream.controller.rebuild;

import com.google.common.collect.RangeSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Searches the cluster's own backup for a rebuild. Owned by the shard loop. */
public interface BackupSourceFinder {
  /** For a node without an object store. */
  BackupSourceFinder NONE = (hashes, isUseful) -> new Result(List.of(), List.of(), null);

  /**
   * The result of a search.
   *
   * @param notes for the operator: the damage that was found
   * @param failure null unless the backup could not be read
   */
  record Result(List<BackupSource> sources, List<String> notes, @Nullable String failure) {}

  /**
   * Starts a search for {@code hashes} unless one runs, and returns null until it has finished. A
   * search can take longer than a round, so a later round gets its result.
   *
   * @param isUseful thread-safe; selects the sources whose objects are read, and which end before
   *     any damage
   */
  @Nullable Result pollSources(RangeSet<Long> hashes, Predicate<BackupSource> isUseful);
}
