package io.epochstream.storage;

import java.util.List;

/**
 * Visits the chunk rows within some key ranges of a snapshot, in the order in which the store reads
 * them fastest. Every method blocks.
 */
public interface BulkScan {
  /** The key of a row, and the size of its value. */
  record RowSize(byte[] key, int valueBytes) {}

  /** All rows within {@code bounds} that precede the position from which a scan has resumed. */
  record PassedRows(KeyBounds bounds, List<RowSize> rows) {}

  /** Receives what a scan finds. */
  interface Visitor {
    /** For a resumed scan, these calls cover all ranges and precede all rows. */
    void visitPassedRows(PassedRows passed);

    void visitRow(byte[] key, byte[] value);
  }

  /** Returns whether the scan continues from the position that it was opened with. */
  boolean isResumed();

  /**
   * Does a bounded amount of work, and visits about {@code maxBytes} at most. Returns false once
   * the scan is complete.
   *
   * @throws DamagedBlockException only before it has visited anything, so the step can be repeated
   */
  boolean runStep(int maxBytes, Visitor visitor);

  /** Returns the approximate disk usage of the rows that were visited or passed. */
  long getCoveredBytes();

  /**
   * Returns where a scan of a later snapshot of this store can resume, also after a restart, or an
   * empty array. The rows before that position are then among those that this scan has visited or
   * passed.
   */
  byte[] getPosition();
}
