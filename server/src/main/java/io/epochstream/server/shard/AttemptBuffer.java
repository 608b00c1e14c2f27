package io.epochstream.server.shard;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.RecordBatch;
import io.epochstream.server.shard.store.BufferedRecords;
import io.epochstream.server.shard.store.RecordRun;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest records of one attempt, in memory. All earlier ones are in the store. The records form
 * a list of immutable runs, followed by an open run that grows in a {@link FragmentTable}.
 */
sealed class AttemptBuffer extends ChainedTable.Entry<ActiveAttempt> permits ActiveAttempt {
  /** A run ends at this size, so that a read of a large attempt gathers only what it needs. */
  private static final int RUN_BYTES = 64 << 10;

  /** The table of the write batch that got the latest fragment, until that batch captures it. */
  private @Nullable FragmentTable fragments;

  private int lastFragment = FragmentTable.NO_FRAGMENT;
  private int openRunBytes;
  private int openRunRecordCount;

  private final List<RecordRun> runs = new ArrayList<>(0);
  private long runBytes;
  private long firstSequence;

  /** The number of leading runs that a write batch has picked up, and their end sequence. */
  private int capturedCount;

  private long capturedEndSequence;

  AttemptBuffer(long attemptNumber, long firstSequence) {
    super(attemptNumber);
    this.firstSequence = firstSequence;
    this.capturedEndSequence = firstSequence;
  }

  long getAttemptNumber() {
    return key;
  }

  /** Returns whether the write batch that owns {@code table} has records of this buffer. */
  boolean hasFragmentsIn(FragmentTable table) {
    return fragments == table;
  }

  boolean hasFragments() {
    return fragments != null;
  }

  /** Adds records by reference. The fragments in any other table must have been captured. */
  void addFragment(FragmentTable table, RecordBatch records) {
    if (fragments != table) {
      checkState(
          fragments == null,
          "attempt %s has uncaptured records of a sealed batch",
          getAttemptNumber());
      fragments = table;
    }
    lastFragment = table.addFragment(records, lastFragment);
    openRunBytes += records.getSizeBytes();
    openRunRecordCount += records.getRecordCount();
    if (openRunBytes >= RUN_BYTES) {
      closeRun();
    }
  }

  /** Adds records after all closed runs. */
  void addRun(RecordRun run) {
    runs.add(run);
    runBytes += run.getSizeBytes();
  }

  int getRunCount() {
    return runs.size();
  }

  long getSizeBytes() {
    return runBytes + openRunBytes;
  }

  boolean hasUncapturedRecords() {
    return openRunRecordCount > 0 || capturedCount < runs.size();
  }

  /** Returns whether the store has, or is about to get, chunks of this attempt. */
  boolean hasChunks() {
    return capturedEndSequence > 0;
  }

  /** Returns whether the buffer holds the whole attempt, and is small enough for a notification. */
  boolean fitsNotification() {
    return firstSequence == 0 && getSizeBytes() <= Subscriptions.MAX_NOTIFICATION_BYTES;
  }

  BufferedRecords copyRecords() {
    closeRun();
    return new BufferedRecords(firstSequence, List.copyOf(runs));
  }

  /** Returns all buffered records in one array. */
  RecordBatch gatherRecords() {
    return RecordBatch.concat(List.copyOf(copyRecords().batches()));
  }

  /** Returns the records that no write batch has picked up yet. */
  BufferedRecords captureRecords() {
    closeRun();
    fragments = null;
    BufferedRecords records =
        new BufferedRecords(
            capturedEndSequence, List.copyOf(runs.subList(capturedCount, runs.size())));
    for (; capturedCount < runs.size(); capturedCount++) {
      capturedEndSequence += runs.get(capturedCount).getRecordCount();
    }
    return records;
  }

  /** Drops all records of a withdrawn attempt, so that no write batch picks them up. */
  void discardRecords() {
    closeRun();
    runs.clear();
    capturedCount = 0;
    runBytes = 0;
  }

  /** Drops the captured records, which must be readable from the store. */
  void releaseCapturedRecords() {
    for (int i = 0; i < capturedCount; i++) {
      runBytes -= runs.get(i).getSizeBytes();
    }
    runs.subList(0, capturedCount).clear();
    capturedCount = 0;
    firstSequence = capturedEndSequence;
  }

  /** Copies the captured records out of their log entries, and returns their size. */
  long retainCapturedRecords() {
    long bytes = 0;
    for (int i = 0; i < capturedCount; i++) {
      runs.set(i, RecordRun.of(runs.get(i).toBatch()));
      bytes += runs.get(i).getSizeBytes();
    }
    return bytes;
  }

  private void closeRun() {
    if (openRunRecordCount > 0) {
      addRun(requireNonNull(fragments).createRun(lastFragment, openRunBytes, openRunRecordCount));
      lastFragment = FragmentTable.NO_FRAGMENT;
      openRunBytes = 0;
      openRunRecordCount = 0;
    }
  }
}
