package io.epochstream.shard.store;

import io.epochstream.protocol.RecordBatch;

/**
 * Records in the format of {@link PrefixCodec}, in a range of an array that must never change.
 *
 * @param unpackedBytes the size of the equal {@link RecordBatch}, at most twice {@code sizeBytes}
 */
public record PackedRecords(
    byte[] array, int arrayOffset, int sizeBytes, int recordCount, int unpackedBytes) {
  public static final PackedRecords EMPTY = of(RecordBatch.EMPTY);

  /** Returns a view of {@code records} that omits nothing. */
  public static PackedRecords of(RecordBatch records) {
    return new PackedRecords(
        records.getArray(),
        records.getArrayOffset(),
        records.getSizeBytes(),
        records.getRecordCount(),
        records.getSizeBytes());
  }

  /** Returns a view of the array if no record is packed, and otherwise a copy. */
  public RecordBatch unpack() {
    return sizeBytes == unpackedBytes
        ? RecordBatch.wrap(array, arrayOffset, sizeBytes, recordCount)
        : PrefixCodec.unpackRecords(array, arrayOffset, sizeBytes, recordCount);
  }
}
