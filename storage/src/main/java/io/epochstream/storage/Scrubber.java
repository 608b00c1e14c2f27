package io.epochstream.storage;

import java.util.List;

/**
 * Finds the damaged chunk rows of a store, and replaces them. {@link KeyValueStore#reclaimSpace}
 * moves the intact rows out of a damaged file. Thread-safe.
 */
public interface Scrubber {
  /**
   * A row whose value is unreadable.
   *
   * @param blocksCopy whether a {@link BulkScan} has met it
   */
  record DamagedRow(byte[] key, boolean blocksCopy, DamagedBlockException cause) {}

  /**
   * Checks about 1 MiB, and returns that size, or 0 once a pass over the store has ended. Blocks.
   */
  long verifyNextBlocks();

  /** Returns the size of a pass. */
  long getStoredBytes();

  /** Returns the number of damaged rows that are known, including any that were just deleted. */
  int getDamagedRowCount();

  /** Returns them in key order. Blocks. */
  List<DamagedRow> listDamagedRows();

  /**
   * Makes reads of the damaged row {@code key} fail with a {@link DamagedBlockException#isLost()
   * lost} block, until its repair or a restart. It changes no file.
   */
  void markRowLost(byte[] key);

  /** Returns false, and stores nothing, unless {@code key} is still damaged. Blocks. */
  boolean replaceRow(byte[] key, byte[] value);
}
