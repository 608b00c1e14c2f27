package io.epochstream.server.salvage;

import io.epochstream.shard.store.RecordRows;
import io.epochstream.storage.Disk;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.Table;
import io.epochstream.storage.segment.SegmentRepair;
import io.epochstream.storage.segment.SegmentSettings;
import io.epochstream.storage.segment.SegmentedStore;
import java.util.List;

/**
 * A node's quarantined files, which are only read, and temporary space for copies. All methods
 * block.
 */
public interface SalvageFiles {
  /** The space that copies leave free, because a full disk would stop the node's own log. */
  long MIN_FREE_BYTES = 256L << 20;

  /** Marks an entry without a log, because that was intact and has stayed in the data directory. */
  String LOG_KEPT_FILE_NAME = "log-kept";

  /**
   * One log in quarantine, with the store that was written beside it.
   *
   * @param replaced whether the salvage of an earlier release has replaced these files
   */
  record Entry(String name, Disk logDisk, StorageOwner owner, boolean replaced) {}

  /** Returns the entries, newest first. */
  List<Entry> listEntries();

  /** Prevents the automatic deletion of the entries, which may hold the only copy of a write. */
  void retainEntries();

  /**
   * Opens a temporary copy of the store of {@code entry}, in which each lost record is marked.
   * Throws {@link CorruptStorageException} if its index is unusable.
   */
  KeyValueStore copyStore(Entry entry, boolean acceptsUnstampedSegments);

  /** Opens an empty temporary store. */
  KeyValueStore createStore();

  /** Creates an empty temporary directory. */
  Disk createDisk();

  /** Closes and deletes all temporary stores and directories. */
  void deleteTemporaryFiles();

  /** Opens the copied {@code index} and segments of a store that may be damaged. */
  static KeyValueStore repairStore(
      KeyValueStore index,
      Disk segments,
      StorageOwner owner,
      SegmentSettings settings,
      SegmentRepair.Acceptance acceptance) {
    for (Table table : Table.values()) {
      // Reading a row verifies its checksum.
      index.scan(table, new byte[0], new byte[] {(byte) 0xFF}, (key, value) -> true);
    }
    List<byte[]> lostKeys = SegmentRepair.repairSegments(index, segments, owner, acceptance);
    KeyValueStore store = SegmentedStore.open(index, segments, owner, settings);
    RecordRows.markLostRows(store, lostKeys);
    return store;
  }
}
