package io.epochstream.shard.store;

import io.epochstream.protocol.RecordBatch;

/** A movable view of records in the format of {@link PrefixCodec}. */
public final class PackedRecords {
  private byte[] array = RecordBatch.EMPTY.getArray();
  private int arrayOffset;
  private int sizeBytes;
  private int recordCount;
  private int unpackedBytes;

  /** Returns a view of {@code records} that omits nothing. */
  public static PackedRecords of(RecordBatch records) {
    PackedRecords view = new PackedRecords();
    view.setRecords(records);
    return view;
  }

  public void setRecords(RecordBatch records) {
    setContent(records.getRecordCount(), records.getSizeBytes());
    setRange(records.getArray(), records.getArrayOffset(), records.getSizeBytes());
  }

  /**
   * {@code unpackedBytes} is the size of the equal {@link RecordBatch}, at most twice the packed
   * size.
   */
  public void setContent(int recordCount, int unpackedBytes) {
    this.recordCount = recordCount;
    this.unpackedBytes = unpackedBytes;
  }

  public void setRange(byte[] array, int arrayOffset, int sizeBytes) {
    this.array = array;
    this.arrayOffset = arrayOffset;
    this.sizeBytes = sizeBytes;
  }

  public byte[] getArray() {
    return array;
  }

  public int getArrayOffset() {
    return arrayOffset;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  public int getRecordCount() {
    return recordCount;
  }

  public int getUnpackedBytes() {
    return unpackedBytes;
  }

  /** Returns a view of the array if no record is packed, and otherwise a copy. */
  public RecordBatch unpack() {
    return sizeBytes == unpackedBytes
        ? RecordBatch.wrap(array, arrayOffset, sizeBytes, recordCount)
        : PrefixCodec.unpackRecords(array, arrayOffset, sizeBytes, recordCount);
  }
}
