package io.epochstream.shard.store;

import io.epochstream.protocol.RecordBatch;

/** Consecutive records of one attempt, in the format of {@link PrefixCodec}. */
public record RecordRun(ScatteredBytes bytes, int recordCount) {
  private record ContiguousBytes(RecordBatch records) implements ScatteredBytes {
    @Override
    public int getSizeBytes() {
      return records.getSizeBytes();
    }

    @Override
    public void copyTo(byte[] target, int targetOffset) {
      System.arraycopy(
          records.getArray(), records.getArrayOffset(), target, targetOffset, getSizeBytes());
    }
  }

  public static RecordRun of(RecordBatch records) {
    return new RecordRun(new ContiguousBytes(records), records.getRecordCount());
  }

  public RecordBatch toBatch() {
    if (bytes instanceof ContiguousBytes contiguous) {
      return contiguous.records();
    }
    byte[] array = new byte[getSizeBytes()];
    bytes.copyTo(array, 0);
    return PrefixCodec.unpackRecords(array, 0, array.length, recordCount);
  }

  public int getSizeBytes() {
    return bytes.getSizeBytes();
  }
}
