package io.epochstream.server.backup;

import static java.util.Objects.requireNonNull;

import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.controller.rebuild.BackupSourceChecker;
import io.epochstream.controller.rebuild.BackupSourceFinder.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lists the objects of the sources. It omits the cluster's own, which {@link BackupSearch} reads.
 */
public record RestoredBackupChecker(BackupEnvironment environment, String clusterId)
    implements BackupSourceChecker {
  @Override
  public void checkSources(List<BackupSource> sources, Consumer<Result> callback) {
    environment.submit(
        () -> selectExistingSources(sources),
        callback,
        failure ->
            callback.accept(
                new Result(List.of(), List.of(), String.valueOf(failure.getMessage()))));
  }

  private Result selectExistingSources(List<BackupSource> sources) {
    List<BackupSource> existing = new ArrayList<>();
    List<String> notes = new ArrayList<>();
    try (PreviousStores stores = new PreviousStores(environment.storeOpener())) {
      for (BackupSource source : sources) {
        Rebuild.BackupLocation location = source.location();
        try {
          BackupStore store = stores.openStore(location.url());
          if (!store.getClusterId().equals(clusterId)) {
            BaseId base = requireNonNull(BaseId.parsePath(location.basePath()));
            RestorePlanner.readBase(store, base, /* readsObjects= */ false);
            var unused =
                LogChain.listObjects(store, base, source.startHash(), source.last().index());
            existing.add(source);
          }
        } catch (BackupException e) {
          notes.add(
              "%s, from which a failed shard was restored, is unusable: %s"
                  .formatted(location.url(), e.getMessage()));
        }
      }
    }
    return new Result(existing, notes, null);
  }
}
