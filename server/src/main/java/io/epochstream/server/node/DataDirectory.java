package io.epochstream.server.node;

import static io.epochstream.server.option.OptionPaths.checkExistingDirectory;
import static io.epochstream.server.option.OptionPaths.checkWritableDirectory;

import io.epochstream.replication.group.LogLoss;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.RocksDbStore;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.segment.SegmentSettings;
import io.epochstream.storage.segment.SegmentedStore;
import io.epochstream.storage.wal.CorruptLogException;
import io.epochstream.storage.wal.ScannedLog;
import io.epochstream.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's locked data directory: the identity file and the log, with the store in {@code store/}.
 */
final class DataDirectory implements AutoCloseable {
  static final String STORE_NAME = "store";

  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

  private final Path path;
  private final Disk disk;
  private final DirectoryLock lock;

  DataDirectory(Path path) throws IOException {
    this("--data-dir", path);
  }

  private DataDirectory(String option, Path path) throws IOException {
    checkWritableDirectory(option, path);
    this.path = path;
    FileDisk fileDisk = new FileDisk(path);
    fileDisk.syncParents();
    disk = fileDisk;
    lock = DirectoryLock.acquire(option, path);
    try {
      getQuarantine().completeEntries();
      InterruptedSalvage.completeInstallation(path);
    } catch (IOException e) {
      lock.close();
      throw new UncheckedIOException(
          "cannot complete a quarantine or salvage in " + path + ": " + e, e);
    } catch (RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Errors name {@code option} as the source of {@code path}. */
  static DataDirectory openExisting(String option, Path path) throws IOException {
    checkExistingDirectory(option, path);
    return new DataDirectory(option, path);
  }

  /** Durably moves single files, because {@code store/} may be a mount point or a symbolic link. */
  static void moveLogAndStore(Path source, Path target) throws IOException {
    moveStore(source, target);
    moveLog(source, target);
  }

  /** Like {@link #moveLogAndStore}, for only the store. */
  static void moveStore(Path source, Path target) throws IOException {
    Path sourceStore = source.resolve(STORE_NAME);
    moveFiles(new FileDisk(sourceStore).listFiles(), sourceStore, target.resolve(STORE_NAME));
  }

  /** Like {@link #moveLogAndStore}, for only the log. */
  static void moveLog(Path source, Path target) throws IOException {
    moveFiles(WriteAheadLog.listFileNames(new FileDisk(source)), source, target);
  }

  private static void moveFiles(List<String> names, Path source, Path target) throws IOException {
    Disk targetDisk = new FileDisk(target);
    Disk sourceDisk = new FileDisk(source);
    for (String name : names) {
      try {
        Files.move(source.resolve(name), target.resolve(name), StandardCopyOption.ATOMIC_MOVE);
      } catch (AtomicMoveNotSupportedException e) {
        // The library's own copy to another file system would fail at an unreadable sector.
        sourceDisk.copyFile(name, targetDisk);
        targetDisk.syncDirectory();
        sourceDisk.deleteFile(name);
      }
      try (DiskFile file = targetDisk.openFile(name)) {
        file.sync();
      }
    }
    targetDisk.syncDirectory();
    sourceDisk.syncDirectory();
  }

  NodeIdentity readIdentity() {
    NodeIdentity identity = NodeIdentity.readFrom(disk);
    if (identity == null) {
      throw new IllegalStateException(
          path
              + " has no valid node.json; check the path, or start the node once to restore the file");
    }
    return identity;
  }

  Quarantine getQuarantine() {
    return new Quarantine(path);
  }

  /**
   * Moves the store into quarantine. The log follows unless {@code mayKeepLog} and it is intact. A
   * node that keeps its log has lost no acknowledged write, so it blocks no shard's recovery.
   */
  void quarantineDamage(CorruptStorageException damage, boolean mayKeepLog) {
    boolean keepsLog = mayKeepLog && !(damage instanceof CorruptLogException) && isLogIntact();
    new SpaceReserve(new FileDisk(path.resolve(STORE_NAME))).releaseSpace();
    String reason = String.valueOf(damage.getMessage());
    Path entry;
    try {
      entry =
          keepsLog
              ? getQuarantine().addStoreEntry(reason)
              : getQuarantine().addEntry(Quarantine.Kind.DAMAGED, reason);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot quarantine the files of " + path + ": " + e, e);
    }
    LOG.error(
        "Moved {} to {}, to recover all replicas from peers or by 'epochstream cluster rebuild': {}",
        keepsLog ? "the store" : "the log and the store",
        entry,
        reason);
  }

  private boolean isLogIntact() {
    try (ScannedLog log = new ScannedLog(disk, readIdentity().toStorageOwner())) {
      return !log.getGroupIds().isEmpty() && log.getGapCount() == 0 && !log.hasDamagedHeader();
    } catch (StorageOwner.ForeignStampException e) {
      return false;
    }
  }

  /** Records a possible loss of entries if the files were copied since the last start. Blocks. */
  void recordCopy() {
    LogLoss.Cause cause;
    try {
      cause = CopyDetector.detectCopy(path, disk);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot read " + path.resolve(CopyDetector.FILE_NAME) + ": " + e, e);
    }
    if (cause != LogLoss.Cause.NONE) {
      LOG.info(
          "The files in {} {}, so they count as old until they have recovered",
          path,
          cause == LogLoss.Cause.COPIED ? "are copies" : "come from an earlier release");
      LostLogFile.recordCopy(disk, cause);
    }
    markOriginal();
  }

  /** Makes all earlier backups count as copies. Must not hide an unrecorded copy. Blocks. */
  void markOriginal() {
    try {
      CopyDetector.markOriginal(path);
    } catch (IOException | UncheckedIOException e) {
      // The disk may be full. The previous file then stays valid.
      LOG.warn("Cannot replace {} in {}: {}", CopyDetector.FILE_NAME, path, e.toString());
    }
  }

  Disk getDisk() {
    return disk;
  }

  KeyValueStore openStore(
      StorageOwner owner,
      RocksDbStore.Settings settings,
      SegmentSettings segmentSettings,
      boolean limitsCompactions,
      RuntimeDecorator decorator) {
    Path storePath = path.resolve(STORE_NAME);
    Disk storeDisk = decorator.decorateSegmentDisk(new FileDisk(storePath));
    return SegmentedStore.open(
        RocksDbStore.open(storePath, settings, limitsCompactions ? storeDisk::getFreeBytes : null),
        storeDisk,
        owner,
        segmentSettings);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
