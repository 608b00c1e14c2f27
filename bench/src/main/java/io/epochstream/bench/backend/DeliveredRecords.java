package io.epochstream.bench.backend;

import io.epochstream.protocol.RecordBatch;
import io.epochstream.testkit.history.RecordRanges;

/** Verifies and counts the records of one delivery, without keeping their bytes. */
public final class DeliveredRecords implements RecordBatch.RecordVisitor {
  private final RecordRanges ranges = new RecordRanges();
  private int recordCount;
  private long payloadBytes;

  @Override
  public void visitRecord(byte[] array, int offset, int length) {
    ranges.visitRecord(array, offset, length);
    recordCount++;
    payloadBytes += length;
  }

  public RecordRanges getRanges() {
    return ranges;
  }

  public int getRecordCount() {
    return recordCount;
  }

  public long getPayloadBytes() {
    return payloadBytes;
  }
}
