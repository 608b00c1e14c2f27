package io.epochstream.controller.rebuild;

import java.util.List;
import java.util.function.Consumer;

/** Checks the backups from which the cluster was restored. Owned by the shard loop. */
public interface BackupSourceChecker {
  /** For a rebuild that uses no backup. */
  BackupSourceChecker NONE =
      (sources, callback) ->
          callback.accept(new BackupSourceFinder.Result(List.of(), List.of(), null));

  /**
   * Passes those of {@code sources} that another cluster's backup still has to {@code callback}.
   */
  void checkSources(List<BackupSource> sources, Consumer<BackupSourceFinder.Result> callback);
}
