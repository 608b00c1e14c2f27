package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochstream.server.salvage.SalvageFiles;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.CorruptionMarker;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.IndexRollback;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.RocksDbStore;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.segment.SegmentRepair.Acceptance;
import io.epochstream.storage.segment.SegmentSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link SalvageFiles} of a data directory. Its temporary files are in one subdirectory. */
final class DirectorySalvageFiles implements SalvageFiles {
  private static final Logger LOG = LoggerFactory.getLogger(DirectorySalvageFiles.class);

  /** The directory in an entry with the log that a salvage of release 0.3.0 wrote. */
  static final String OUTPUT_LOG_NAME = "output-log";

  private final Quarantine quarantine;
  private final NodeIdentity identity;
  private final Path temporaryPath;
  private final List<KeyValueStore> openStores = new ArrayList<>();
  private int directoryCount;

  DirectorySalvageFiles(Path dataDirectory, NodeIdentity identity, String temporaryName) {
    this.identity = identity;
    quarantine = new Quarantine(dataDirectory);
    temporaryPath = dataDirectory.resolve(temporaryName);
  }

  @Override
  public List<Entry> listEntries() {
    List<Path> damagedEntries = quarantine.listEntries(Quarantine.Kind.DAMAGED);
    return quarantine.listNewestFirst().stream()
        .flatMap(path -> listLogs(path, !damagedEntries.contains(path)).stream())
        .toList();
  }

  @Override
  public void retainEntries() {
    quarantine.retainEntries();
  }

  @Override
  public KeyValueStore copyStore(Entry entry, boolean acceptsUnstampedSegments) {
    Path sourcePath = quarantine.getPath().resolve(entry.name()).resolve(DataDirectory.STORE_NAME);
    if (!Files.isDirectory(sourcePath)) {
      return createStore();
    }
    Acceptance widest =
        identity.hasRelocatedStamp() ? Acceptance.UNKNOWN_STAMP : Acceptance.NO_STAMP;
    Acceptance acceptance = acceptsUnstampedSegments ? widest : Acceptance.KNOWN_STAMP;
    Path path = copyFiles(sourcePath);
    try {
      return openStore(path, entry.owner(), acceptance);
    } catch (CorruptStorageException e) {
      // The failed open may have rewritten the manifest.
      deleteDirectory(path);
      Path secondPath = copyFiles(sourcePath);
      if (!IndexRollback.dropDamagedFlushes(secondPath)) {
        throw e;
      }
      return openStore(secondPath, entry.owner(), acceptance);
    }
  }

  private Path copyFiles(Path sourcePath) {
    Disk source = new FileDisk(sourcePath);
    Path path = createPath();
    Disk copy = new FileDisk(path);
    long sizeBytes =
        source.listFiles().stream()
            .mapToLong(name -> sourcePath.resolve(name).toFile().length())
            .sum();
    checkState(
        copy.getFreeBytes() > sizeBytes + MIN_FREE_BYTES,
        "the disk has no space for a copy of %s, which takes %s bytes",
        sourcePath,
        sizeBytes);
    source.listFiles().stream()
        .filter(name -> !name.equals(CorruptionMarker.FILE_NAME))
        .forEach(name -> source.copyFile(name, copy));
    return path;
  }

  @Override
  public KeyValueStore createStore() {
    return openStore(createPath(), identity.toStorageOwner(), Acceptance.KNOWN_STAMP);
  }

  @Override
  public Disk createDisk() {
    return new FileDisk(createPath());
  }

  @Override
  public synchronized void deleteTemporaryFiles() {
    openStores.forEach(KeyValueStore::close);
    openStores.clear();
    deleteDirectory(temporaryPath);
  }

  private static void deleteDirectory(Path path) {
    try {
      if (Files.exists(path)) {
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete {}: {}", path, e.toString());
    }
  }

  /** An entry's own identity file has the stamps from when the entry was made. */
  private List<Entry> listLogs(Path path, boolean replaced) {
    Disk disk = new FileDisk(path);
    NodeIdentity owner =
        Quarantine.hasValidIdentity(disk) ? requireNonNull(NodeIdentity.readFrom(disk)) : identity;
    Entry entry = new Entry(path.getFileName().toString(), disk, owner.toStorageOwner(), replaced);
    Path output = path.resolve(OUTPUT_LOG_NAME);
    return Files.isDirectory(output)
        ? List.of(
            new Entry(
                entry.name() + "/" + OUTPUT_LOG_NAME,
                new FileDisk(output),
                entry.owner(),
                /* replaced= */ true),
            entry)
        : List.of(entry);
  }

  private synchronized Path createPath() {
    return temporaryPath.resolve(String.valueOf(++directoryCount));
  }

  private KeyValueStore openStore(Path path, StorageOwner owner, Acceptance acceptance) {
    Disk disk = new FileDisk(path);
    KeyValueStore index = RocksDbStore.open(path, RocksDbStore.Settings.DEFAULT);
    try {
      KeyValueStore store =
          SalvageFiles.repairStore(index, disk, owner, SegmentSettings.DEFAULT, acceptance);
      synchronized (this) {
        openStores.add(store);
      }
      return store;
    } catch (RuntimeException e) {
      index.close();
      throw e;
    }
  }
}
