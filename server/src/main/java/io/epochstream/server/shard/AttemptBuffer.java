package io.epochstream.server.shard;

import io.epochstream.protocol.RecordBatch;
import io.epochstream.server.shard.store.BufferedRecords;
import java.util.ArrayList;
import java.util.List;

/** The latest records of one attempt, in memory. All earlier ones are in the store. */
final class AttemptBuffer {
  /** Small batches are merged in groups of this many, so that few objects reach the old heap. */
  private static final int MERGE_BATCH_COUNT = 8;

  private static final int MERGE_MAX_BATCH_BYTES = 1024;

  final long attemptNumber;
  private List<RecordBatch> batches = new ArrayList<>();
  private long firstSequence;
  private long sizeBytes;

  /** The number of leading batches that a write batch has picked up, and their end sequence. */
  private int capturedCount;

  private long capturedEndSequence;

  /** The number of trailing batches that are small, unmerged and not captured. */
  private int mergeableCount;

  AttemptBuffer(long attemptNumber, long firstSequence) {
    this.attemptNumber = attemptNumber;
    this.firstSequence = firstSequence;
    this.capturedEndSequence = firstSequence;
  }

  void addRecords(RecordBatch records) {
    batches.add(records);
    sizeBytes += records.getSizeBytes();
    mergeableCount = records.getSizeBytes() > MERGE_MAX_BATCH_BYTES ? 0 : mergeableCount + 1;
    if (mergeableCount == MERGE_BATCH_COUNT) {
      mergeSmallBatches();
    }
  }

  void mergeSmallBatches() {
    if (mergeableCount > 1) {
      List<RecordBatch> tail = batches.subList(batches.size() - mergeableCount, batches.size());
      RecordBatch merged = RecordBatch.concat(tail);
      tail.clear();
      batches.add(merged);
    }
    mergeableCount = 0;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean hasUncapturedRecords() {
    return capturedCount < batches.size();
  }

  /** Returns whether the store has, or is about to get, chunks of this attempt. */
  boolean hasChunks() {
    return capturedEndSequence > 0;
  }

  /** Returns whether the buffer holds the whole attempt, and is small enough for a notification. */
  boolean fitsNotification() {
    return firstSequence == 0 && sizeBytes <= Subscriptions.MAX_NOTIFICATION_BYTES;
  }

  BufferedRecords copyRecords() {
    return new BufferedRecords(firstSequence, List.copyOf(batches));
  }

  /** Returns the records that no write batch has picked up yet. */
  BufferedRecords captureRecords() {
    BufferedRecords records =
        new BufferedRecords(
            capturedEndSequence, List.copyOf(batches.subList(capturedCount, batches.size())));
    for (RecordBatch batch : records.batches()) {
      capturedEndSequence += batch.getRecordCount();
    }
    capturedCount = batches.size();
    mergeableCount = 0;
    return records;
  }

  /** Drops all records of a withdrawn attempt, so that no write batch picks them up. */
  void discardRecords() {
    batches = new ArrayList<>();
    capturedCount = 0;
    sizeBytes = 0;
  }

  /** Drops the captured records, which must be readable from the store. */
  void releaseCapturedRecords() {
    List<RecordBatch> captured = batches.subList(0, capturedCount);
    for (RecordBatch batch : captured) {
      sizeBytes -= batch.getSizeBytes();
    }
    captured.clear();
    capturedCount = 0;
    firstSequence = capturedEndSequence;
  }
}
