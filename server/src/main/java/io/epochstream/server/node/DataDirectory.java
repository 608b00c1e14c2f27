package io.epochstream.server.node;

import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.RocksDbStore;
import io.epochstream.storage.segment.SegmentSettings;
import io.epochstream.storage.segment.SegmentedStore;
import io.epochstream.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's locked data directory: the identity file and the log, with the store in {@code store/}.
 */
final class DataDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

  private final Path path;
  private final Disk disk;
  private final DirectoryLock lock;

  DataDirectory(Path path) throws IOException {
    this.path = path;
    disk = new FileDisk(path);
    lock = DirectoryLock.acquire(path);
  }

  Disk getDisk() {
    return disk;
  }

  /** Opens the store. A corrupt one is discarded with the log, if peers hold other copies. */
  KeyValueStore openStore(
      RocksDbStore.Settings settings, SegmentSettings segmentSettings, RuntimeDecorator decorator) {
    Path storePath = path.resolve("store");
    Supplier<KeyValueStore> opener =
        () ->
            SegmentedStore.open(
                RocksDbStore.open(storePath, settings),
                decorator.decorateSegmentDisk(new FileDisk(storePath)),
                segmentSettings);
    try {
      return opener.get();
    } catch (CorruptStorageException e) {
      if (ClusterMapFile.readMap(disk).getReplicationFactor() == 1) {
        throw e;
      }
      LOG.error("Discarding all replicas, to recover them from peers: {}", e.getMessage());
      WriteAheadLog.deleteAll(disk);
      RocksDbStore.destroy(storePath);
      return opener.get();
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
