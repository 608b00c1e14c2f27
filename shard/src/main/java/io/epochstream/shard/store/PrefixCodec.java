package io.epochstream.shard.store;

import io.epochstream.protocol.Fields;
import io.epochstream.protocol.RecordBatch;
import java.util.Arrays;

/**
 * The format of records in the log and the store. A record may omit the prefix that it shares with
 * the previous record of its append. Only the leader packs, once, and only reads unpack. See
 * journal/prefix-packing.md.
 *
 * <pre>
 * plain record:  length:varint bytes
 * packed record: (0x80 | prefixBytes):1 0x00 remainingLength:varint remainingBytes
 * </pre>
 *
 * <p>A packed record starts with an overlong varint, which no {@link RecordBatch} contains. The
 * bytes of a batch are therefore valid packed records, and so is any concatenation of appends.
 */
public final class PrefixCodec {
  private static final int MARKER_BYTES = 2;
  private static final int MIN_PREFIX_BYTES = 8;
  private static final int MAX_PREFIX_BYTES = 0x7F;

  private PrefixCodec() {}

  /**
   * Writes {@code records} to {@code target}, and returns the packed size. It is between half of
   * the batch's size and all of it, so a limit on packed bytes also bounds the size of a read.
   */
  public static int packRecords(RecordBatch records, byte[] target, int targetOffset) {
    byte[] source = records.getArray();
    int sourceIndex = records.getArrayOffset();
    int targetIndex = targetOffset;
    int previousLength = 0;
    for (int i = 0; i < records.getRecordCount(); i++) {
      int length = readLength(source, sourceIndex);
      int start = sourceIndex + Fields.getVarLongSize(length);
      int maxPrefixBytes = Math.min(MAX_PREFIX_BYTES, Math.min(previousLength, length / 2));
      int prefixBytes =
          countEqualBytes(source, sourceIndex - previousLength, start, maxPrefixBytes);
      if (prefixBytes >= MIN_PREFIX_BYTES) {
        target[targetIndex++] = (byte) (0x80 | prefixBytes);
        target[targetIndex++] = 0;
      } else {
        prefixBytes = 0;
      }
      targetIndex = writeLength(target, targetIndex, length - prefixBytes);
      System.arraycopy(source, start + prefixBytes, target, targetIndex, length - prefixBytes);
      targetIndex += length - prefixBytes;
      sourceIndex = start + length;
      previousLength = length;
    }
    return targetIndex - targetOffset;
  }

  /** Returns a view of {@code source} if no record is packed, and otherwise a copy. */
  static RecordBatch unpackRecords(
      byte[] source, int sourceOffset, int sizeBytes, int recordCount) {
    int unpackedBytes = computeUnpackedBytes(source, sourceOffset, recordCount);
    if (unpackedBytes == sizeBytes) {
      return RecordBatch.wrap(source, sourceOffset, sizeBytes, recordCount);
    }
    byte[] target = new byte[unpackedBytes];
    unpackTo(source, sourceOffset, recordCount, target, 0);
    return RecordBatch.wrap(target, 0, unpackedBytes, recordCount);
  }

  /** The packed records may occupy the end of the range of {@code target} that they unpack to. */
  static void unpackTo(
      byte[] source, int sourceOffset, int recordCount, byte[] target, int targetOffset) {
    int sourceIndex = sourceOffset;
    int targetIndex = targetOffset;
    int previousStart = 0;
    for (int i = 0; i < recordCount; i++) {
      int prefixBytes = readPrefixBytes(source, sourceIndex);
      sourceIndex += prefixBytes == 0 ? 0 : MARKER_BYTES;
      int remainingBytes = readLength(source, sourceIndex);
      sourceIndex += Fields.getVarLongSize(remainingBytes);
      int start = writeLength(target, targetIndex, prefixBytes + remainingBytes);
      System.arraycopy(target, previousStart, target, start, prefixBytes);
      System.arraycopy(source, sourceIndex, target, start + prefixBytes, remainingBytes);
      sourceIndex += remainingBytes;
      targetIndex = start + prefixBytes + remainingBytes;
      previousStart = start;
    }
  }

  static int computeUnpackedBytes(byte[] source, int sourceOffset, int recordCount) {
    int index = sourceOffset;
    int unpackedBytes = 0;
    for (int i = 0; i < recordCount; i++) {
      int prefixBytes = readPrefixBytes(source, index);
      index += prefixBytes == 0 ? 0 : MARKER_BYTES;
      int remainingBytes = readLength(source, index);
      index += Fields.getVarLongSize(remainingBytes) + remainingBytes;
      int length = prefixBytes + remainingBytes;
      unpackedBytes += Fields.getVarLongSize(length) + length;
    }
    return unpackedBytes;
  }

  private static int countEqualBytes(byte[] array, int first, int second, int maxBytes) {
    int index = Arrays.mismatch(array, first, first + maxBytes, array, second, second + maxBytes);
    return index < 0 ? maxBytes : index;
  }

  /** Returns 0 for a plain record. */
  private static int readPrefixBytes(byte[] array, int index) {
    return array[index] < 0 && array[index + 1] == 0 ? array[index] & MAX_PREFIX_BYTES : 0;
  }

  private static int readLength(byte[] array, int index) {
    return array[index] >= 0
        ? array[index]
        : (array[index] & 0x7F) | (readLength(array, index + 1) << 7);
  }

  /** Returns the index after the length. */
  private static int writeLength(byte[] array, int index, int length) {
    int nextIndex = index;
    int remaining = length;
    for (; remaining > 0x7F; remaining >>>= 7) {
      array[nextIndex++] = (byte) (remaining | 0x80);
    }
    array[nextIndex] = (byte) remaining;
    return nextIndex + 1;
  }
}
