package io.epochstream.server.node;

import io.epochstream.controller.rebuild.BackupSourceChecker;
import io.epochstream.controller.rebuild.BackupSourceFinder;
import io.epochstream.server.backup.BackupEnvironment;
import io.epochstream.server.backup.BackupSearch;
import io.epochstream.server.backup.BackupStore;
import io.epochstream.server.backup.BackupUploader;
import io.epochstream.server.backup.NodeTier;
import io.epochstream.server.backup.RestoredBackupChecker;
import io.epochstream.server.salvage.BackupRestorer;
import io.epochstream.server.salvage.SalvageEnvironment;
import io.epochstream.server.salvage.SalvageFiles;
import io.epochstream.shard.state.ShardCounters;
import io.epochstream.storage.Disk;
import io.epochstream.storage.object.ObjectStore;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A node's uploads, and its access to backups for a rebuild or a repair. Owned by the shard loop.
 */
final class NodeBackup {
  final BackupRestorer restorer;
  final BackupSourceFinder sourceFinder;
  final BackupSourceChecker sourceChecker;

  /** A search keeps the result for one caller, so repairs have their own. */
  final BackupSourceFinder repairSourceFinder;

  final NodeTier tier;
  private final @Nullable BackupUploader uploader;
  private final @Nullable ObjectStore objects;

  /** {@code restoreFiles} provides the temporary stores of restores. */
  NodeBackup(
      SalvageEnvironment salvage,
      BackupEnvironment environment,
      SalvageFiles restoreFiles,
      String clusterId,
      Disk disk,
      LocalReplicas replicas,
      ShardCounters counters) {
    restorer = new BackupRestorer(salvage, environment, restoreFiles);
    sourceChecker = new RestoredBackupChecker(environment, clusterId);
    String url = environment.url();
    objects = url == null ? null : environment.storeOpener().apply(url);
    BackupStore store = objects == null ? null : new BackupStore(objects, clusterId);
    tier = new NodeTier(salvage.context(), environment, store, counters);
    if (store == null) {
      sourceFinder = BackupSourceFinder.NONE;
      repairSourceFinder = BackupSourceFinder.NONE;
      uploader = null;
      return;
    }
    sourceFinder = new BackupSearch(salvage.context().loop(), environment, store);
    repairSourceFinder = new BackupSearch(salvage.context().loop(), environment, store);
    uploader =
        new BackupUploader(
            salvage.context(),
            environment,
            store,
            disk,
            salvage.replicaSettings().shardSettings().limits().maxNameBytes(),
            counters,
            tier,
            replicas::findShard);
  }

  /** Returns {@link BackupUploader#getLag}, or null without an object store. */
  @Nullable Duration findLag() {
    return uploader == null ? null : uploader.getLag();
  }

  /** See {@link BackupUploader#needsLog}. */
  boolean needsLog(int shardId) {
    return uploader != null && uploader.needsLog(shardId);
  }

  /** Uploads the last commits if the store answers in time, stops, and runs {@code callback}. */
  void shutDown(Runnable callback) {
    BackupUploader running = uploader;
    if (running == null) {
      callback.run();
    } else {
      running.flushLogs(
          () -> {
            running.close();
            callback.run();
          });
    }
  }

  /** May be called on any thread, after the loop has stopped. */
  void closeStore() {
    tier.closeStores();
    if (objects != null) {
      objects.close();
    }
  }
}
