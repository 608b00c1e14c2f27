package io.epochstream.server.shard.store;

import io.epochstream.protocol.RecordBatch;

/**
 * Consecutive records of one attempt, which need not be contiguous in memory. Immutable, so the
 * thread that needs the bytes gathers them.
 */
public abstract class RecordRun {
  private final int sizeBytes;
  private final int recordCount;

  protected RecordRun(int sizeBytes, int recordCount) {
    this.sizeBytes = sizeBytes;
    this.recordCount = recordCount;
  }

  public static RecordRun of(RecordBatch records) {
    return new RecordRun(records.getSizeBytes(), records.getRecordCount()) {
      @Override
      public void copyTo(byte[] target, int targetOffset) {
        System.arraycopy(
            records.getArray(), records.getArrayOffset(), target, targetOffset, getSizeBytes());
      }

      @Override
      public RecordBatch toBatch() {
        return records;
      }
    };
  }

  /** Copies the records, in the encoding of a {@link RecordBatch}, into {@code target}. */
  public abstract void copyTo(byte[] target, int targetOffset);

  public RecordBatch toBatch() {
    byte[] array = new byte[sizeBytes];
    copyTo(array, 0);
    return RecordBatch.wrap(array, 0, sizeBytes, recordCount);
  }

  public final int getSizeBytes() {
    return sizeBytes;
  }

  public final int getRecordCount() {
    return recordCount;
  }
}
