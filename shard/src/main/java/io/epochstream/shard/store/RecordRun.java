package io.epochstream.shard.store;

import io.epochstream.protocol.RecordBatch;
import java.util.List;

/**
 * Consecutive records of one attempt, in the format of {@link PrefixCodec}.
 *
 * @param unpackedBytes the size of the equal {@link RecordBatch}
 */
public record RecordRun(ScatteredBytes bytes, int recordCount, int unpackedBytes) {
  private record ContiguousBytes(byte[] array, int arrayOffset, int sizeBytes)
      implements ScatteredBytes {
    @Override
    public int getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public void copyTo(byte[] target, int targetOffset) {
      System.arraycopy(array, arrayOffset, target, targetOffset, sizeBytes);
    }
  }

  public static RecordRun of(RecordBatch records) {
    return new RecordRun(
        new ContiguousBytes(records.getArray(), records.getArrayOffset(), records.getSizeBytes()),
        records.getRecordCount(),
        records.getSizeBytes());
  }

  /** Returns a view of a range of {@code array}, which must never change. */
  static RecordRun wrap(byte[] array, int arrayOffset, int sizeBytes, int recordCount) {
    return new RecordRun(
        new ContiguousBytes(array, arrayOffset, sizeBytes),
        recordCount,
        PrefixCodec.computeUnpackedBytes(array, arrayOffset, recordCount));
  }

  /** Returns the records of {@code runs}, and allocates at most one array for them. */
  public static RecordBatch gatherRuns(List<RecordRun> runs) {
    int sizeBytes = 0;
    int recordCount = 0;
    for (int i = 0; i < runs.size(); i++) {
      sizeBytes += runs.get(i).unpackedBytes;
      recordCount += runs.get(i).recordCount;
    }
    if (runs.size() == 1
        && runs.get(0).bytes instanceof ContiguousBytes contiguous
        && contiguous.sizeBytes == sizeBytes) {
      return RecordBatch.wrap(contiguous.array, contiguous.arrayOffset, sizeBytes, recordCount);
    }

    byte[] array = new byte[sizeBytes];
    int offset = 0;
    for (int i = 0; i < runs.size(); i++) {
      runs.get(i).unpackTo(array, offset);
      offset += runs.get(i).unpackedBytes;
    }
    return RecordBatch.wrap(array, 0, sizeBytes, recordCount);
  }

  public RecordBatch toBatch() {
    return gatherRuns(List.of(this));
  }

  /** Returns an equal run whose bytes are in one immutable array. */
  public RecordRun toContiguous() {
    if (bytes instanceof ContiguousBytes) {
      return this;
    }
    byte[] array = new byte[getSizeBytes()];
    bytes.copyTo(array, 0);
    return new RecordRun(new ContiguousBytes(array, 0, array.length), recordCount, unpackedBytes);
  }

  public int getSizeBytes() {
    return bytes.getSizeBytes();
  }

  private void unpackTo(byte[] target, int targetOffset) {
    int packedOffset = targetOffset + unpackedBytes - getSizeBytes();
    bytes.copyTo(target, packedOffset);
    if (packedOffset > targetOffset) {
      PrefixCodec.unpackTo(target, packedOffset, recordCount, target, targetOffset);
    }
  }
}
