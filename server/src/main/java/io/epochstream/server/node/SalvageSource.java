package io.epochstream.server.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochstream.controller.ControllerReplica;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.protocol.StreamHash;
import io.epochstream.shard.store.RecordRows;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.shard.store.StoredStream;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.CorruptionMarker;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.RocksDbStore;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.Table;
import io.epochstream.storage.segment.SegmentRepair;
import io.epochstream.storage.segment.SegmentSettings;
import io.epochstream.storage.segment.SegmentedStore;
import io.epochstream.storage.wal.ScannedLog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One log that a salvage reads, with a repaired copy of the store that was written beside it: the
 * node's current files, or an entry of its {@link Quarantine}. All methods block.
 */
final class SalvageSource implements Closeable {
  final Path directory;
  final Path storeCopyPath;
  final KeyValueStore store;
  final ScannedLog log;
  private final Map<Integer, ShardRow> rows = new TreeMap<>();
  private final List<String> damagedStreams;

  /**
   * Changes nothing in {@code directory}, whose files belong to {@code owner}. The copy of the
   * store has {@code outputStamp}, and is empty if the index is unusable.
   */
  SalvageSource(
      Path directory,
      StorageOwner owner,
      long outputStamp,
      boolean isRelocated,
      Path storeCopyPath,
      Consumer<String> report)
      throws IOException {
    this.directory = directory;
    this.storeCopyPath = storeCopyPath;
    store =
        copyStore(
            directory.resolve(DataDirectory.STORE_NAME),
            storeCopyPath,
            owner,
            outputStamp,
            isRelocated,
            report);
    try {
      ShardRow.readAll(store).forEach(row -> rows.put(row.route().id(), row));
      damagedStreams =
          RecordRows.listLostRows(store).stream()
              .flatMap(key -> StoredStream.findOwnerName(store, key).stream())
              .distinct()
              .toList();
      log = new ScannedLog(new FileDisk(directory), owner);
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  /** Returns the shard rows from before any change to {@link #store}, by shard id. */
  Map<Integer, ShardRow> getRows() {
    return rows;
  }

  /** Returns 0 if the store has no state of {@code groupId}. */
  long getAppliedIndex(int groupId) {
    ShardRow row = rows.get(groupId);
    return groupId == ClusterMap.CONTROLLER_GROUP_ID
        ? ControllerReplica.readAppliedIndex(store)
        : row == null ? 0 : row.appliedIndex();
  }

  /** Returns the streams of {@code groupId} that have lost records. */
  List<String> listDamagedStreams(int groupId) {
    ShardRow row = rows.get(groupId);
    return damagedStreams.stream()
        .filter(name -> row != null && row.route().containsHash(StreamHash.hashName(name)))
        .toList();
  }

  @Override
  public void close() {
    log.close();
    store.close();
  }

  private static KeyValueStore copyStore(
      Path sourcePath,
      Path copyPath,
      StorageOwner owner,
      long outputStamp,
      boolean isRelocated,
      Consumer<String> report)
      throws IOException {
    Disk sourceDisk = new FileDisk(sourcePath);
    Disk copyDisk = new FileDisk(copyPath);
    for (String name : sourceDisk.listFiles()) {
      if (!name.equals(CorruptionMarker.FILE_NAME)) {
        sourceDisk.copyFile(name, copyDisk);
      }
    }
    try {
      return repairStore(copyPath, owner, outputStamp, isRelocated);
    } catch (CorruptStorageException e) {
      report.accept(
          "The store's index is unusable, so only the log is salvaged: " + e.getMessage());
      MoreFiles.deleteRecursively(copyPath, RecursiveDeleteOption.ALLOW_INSECURE);
      return repairStore(copyPath, owner, outputStamp, isRelocated);
    }
  }

  private static KeyValueStore repairStore(
      Path path, StorageOwner owner, long outputStamp, boolean isRelocated) {
    Disk disk = new FileDisk(path);
    KeyValueStore index = RocksDbStore.open(path, RocksDbStore.Settings.DEFAULT);
    try {
      for (Table table : Table.values()) {
        // Reading a row verifies its checksum.
        index.scan(table, new byte[0], new byte[] {(byte) 0xFF}, (key, value) -> true);
      }
      List<byte[]> lostKeys = SegmentRepair.repairSegments(index, disk, owner, isRelocated);
      KeyValueStore store = SegmentedStore.open(index, disk, owner, SegmentSettings.DEFAULT);
      RecordRows.markLostRows(store, lostKeys);
      if (owner.stamp() == outputStamp) {
        return store;
      }
      store.flush();
      store.close();
    } catch (RuntimeException e) {
      index.close();
      throw e;
    }
    // The node was relocated after these files were quarantined. They now have only one stamp.
    return repairStore(
        path, new StorageOwner(outputStamp, owner.stamp()), outputStamp, isRelocated);
  }
}
