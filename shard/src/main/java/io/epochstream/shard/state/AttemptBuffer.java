package io.epochstream.shard.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.SequenceRanges;
import io.epochstream.shard.memory.ChainedTable;
import io.epochstream.shard.store.BufferedRecords;
import io.epochstream.shard.store.PackedRecords;
import io.epochstream.shard.store.RecordRun;
import io.epochstream.shard.store.RollbackFilter;
import org.jspecify.annotations.Nullable;

/**
 * The latest records of one attempt, in memory. All earlier ones are in the store. The records form
 * a list of immutable runs, followed by an open run that grows in a {@link FragmentTable}.
 */
public sealed class AttemptBuffer extends ChainedTable.Entry<ActiveAttempt> permits ActiveAttempt {
  /** A run ends at this size, so that a read of a large attempt gathers only what it needs. */
  static final int RUN_BYTES = 64 << 10;

  /** The table of the write batch that will capture this buffer, or null. */
  private @Nullable FragmentTable fragments;

  private int lastFragment = FragmentTable.NO_FRAGMENT;

  /**
   * The ranges that follow {@link #lastFragment}. They enter the table a block at a time, because
   * the attempt's last block is on a memory page that an append would not otherwise touch.
   */
  private final long[] pendingSlots = new long[FragmentTable.BLOCK_FRAGMENTS];

  private int pendingSlotCount;
  private int openRunBytes;
  private int openRunUnpackedBytes;
  private int openRunRecordCount;

  /** Replaced on each change. Most attempts never have more than one run. */
  private ImmutableList<RecordRun> runs = ImmutableList.of();

  private long runBytes;
  private long firstSequence;

  /** The size of all records that were ever added, as a reader gets them. */
  private long unpackedBytes;

  /** The number of leading runs that a write batch has captured, and their end sequence. */
  private int capturedCount;

  private long capturedEndSequence;

  record OpenRun(int lastFragment, int sizeBytes, int recordCount) {}

  AttemptBuffer(long attemptNumber, long firstSequence) {
    super(attemptNumber);
    this.firstSequence = firstSequence;
    this.capturedEndSequence = firstSequence;
  }

  long getAttemptNumber() {
    return key;
  }

  /** Returns whether the write batch that owns {@code table} will capture this buffer. */
  boolean isAttachedTo(FragmentTable table) {
    return fragments == table;
  }

  boolean isAttached() {
    return fragments != null;
  }

  /**
   * Makes {@code table} hold the next records. Any earlier write batch must have captured its own.
   */
  void attachTo(FragmentTable table) {
    checkState(
        fragments == null, "a sealed batch has yet to capture attempt %s", getAttemptNumber());
    fragments = table;
  }

  /**
   * Records that fill most of a large log entry stay there, because a copy would delay the loop.
   */
  void addRecords(PackedRecords records) {
    unpackedBytes += records.getUnpackedBytes();
    if (records.getSizeBytes() >= Math.max(RUN_BYTES, records.getArray().length / 4 * 3)) {
      closeRun();
      addRun(RecordRun.of(records.unpack()));
      requireNonNull(fragments).addExternalBytes(records.getArray().length);
      return;
    }
    pendingSlots[pendingSlotCount] =
        requireNonNull(fragments).storeRecords(records, /* isFirstSlot= */ pendingSlotCount == 0);
    if (++pendingSlotCount == pendingSlots.length) {
      flushPendingSlots();
    }
    openRunBytes += records.getSizeBytes();
    openRunUnpackedBytes += records.getUnpackedBytes();
    openRunRecordCount += records.getRecordCount();
    if (openRunBytes >= RUN_BYTES) {
      closeRun();
    }
  }

  private void flushPendingSlots() {
    if (pendingSlotCount > 0) {
      lastFragment =
          requireNonNull(fragments).linkSlots(pendingSlots, pendingSlotCount, lastFragment);
      pendingSlotCount = 0;
    }
  }

  private void addRun(RecordRun run) {
    runs = appendRun(runs, run);
    runBytes += run.getSizeBytes();
  }

  /** For a {@link CachePrefetcher}: reads the slot that the next append writes. */
  long readNextSlot() {
    return pendingSlots[pendingSlotCount];
  }

  /** For a {@link CachePrefetcher}: reads the part of the table that a commit copies. */
  int readLastFragment() {
    return fragments == null || lastFragment == FragmentTable.NO_FRAGMENT
        ? 0
        : fragments.getLength(lastFragment);
  }

  boolean hasClosedRuns() {
    return runBytes > 0;
  }

  /** Leaves only the closed runs in this buffer. */
  OpenRun removeOpenRun() {
    flushPendingSlots();
    OpenRun run = new OpenRun(lastFragment, openRunBytes, openRunRecordCount);
    lastFragment = FragmentTable.NO_FRAGMENT;
    openRunBytes = 0;
    openRunUnpackedBytes = 0;
    openRunRecordCount = 0;
    return run;
  }

  long getSizeBytes() {
    return runBytes + openRunBytes;
  }

  /** Returns whether the store has, or is about to get, chunks of this attempt. */
  boolean hasChunks() {
    return capturedEndSequence > 0;
  }

  /** Returns whether the buffer holds the whole attempt, and is small enough for a notification. */
  boolean fitsNotification() {
    return firstSequence == 0 && unpackedBytes <= Subscriptions.MAX_NOTIFICATION_BYTES;
  }

  public BufferedRecords copyRecords() {
    return new BufferedRecords(
        firstSequence, openRunRecordCount == 0 ? runs : appendRun(runs, createOpenRun()));
  }

  /** Returns the buffered records that are not {@code withdrawn}, in one array. */
  RecordBatch gatherRecords(SequenceRanges withdrawn) {
    RecordBatch records = RecordRun.gatherRuns(copyRecords().runs());
    return withdrawn.isEmpty()
        ? records
        : new RollbackFilter(withdrawn).filterRecords(firstSequence, records);
  }

  /** Returns the records that no write batch has captured yet. */
  BufferedRecords captureRecords() {
    closeRun();
    fragments = null;
    BufferedRecords records =
        new BufferedRecords(capturedEndSequence, runs.subList(capturedCount, runs.size()));
    for (; capturedCount < runs.size(); capturedCount++) {
      capturedEndSequence += runs.get(capturedCount).recordCount();
    }
    return records;
  }

  /** Drops the captured records, which must be readable from the store. */
  void releaseCapturedRecords() {
    runBytes -= sumCapturedBytes();
    runs = ImmutableList.copyOf(runs.subList(capturedCount, runs.size()));
    capturedCount = 0;
    firstSequence = capturedEndSequence;
  }

  /** Copies the captured records out of their table, and returns their size. */
  long retainCapturedRecords() {
    ImmutableList.Builder<RecordRun> retained = ImmutableList.builderWithExpectedSize(runs.size());
    for (int i = 0; i < runs.size(); i++) {
      retained.add(i < capturedCount ? runs.get(i).toContiguous() : runs.get(i));
    }
    runs = retained.build();
    return sumCapturedBytes();
  }

  private long sumCapturedBytes() {
    long bytes = 0;
    for (int i = 0; i < capturedCount; i++) {
      bytes += runs.get(i).getSizeBytes();
    }
    return bytes;
  }

  private void closeRun() {
    if (openRunRecordCount > 0) {
      addRun(createOpenRun());
      removeOpenRun();
    }
  }

  private RecordRun createOpenRun() {
    flushPendingSlots();
    return new RecordRun(
        requireNonNull(fragments).createChain(lastFragment, openRunBytes),
        openRunRecordCount,
        openRunUnpackedBytes);
  }

  private static ImmutableList<RecordRun> appendRun(ImmutableList<RecordRun> list, RecordRun run) {
    return list.isEmpty()
        ? ImmutableList.of(run)
        : ImmutableList.<RecordRun>builderWithExpectedSize(list.size() + 1)
            .addAll(list)
            .add(run)
            .build();
  }
}
