package io.epochstream.storage.segment;

import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.Mutation;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Estimates the size of a key range without visiting its rows. The hash of a row's key puts it in
 * the sample with a probability proportional to its size. The error is about 3% for 1 GiB.
 */
final class SizeSample {
  private static final int BYTES_PER_SAMPLE = 1 << 20;

  private SizeSample() {}

  /** {@code storedShare} is the size of the row's block divided by the size of its rows. */
  static void addRow(byte[] key, int sizeBytes, double storedShare, List<Mutation> mutations) {
    if (isSampled(key, sizeBytes)) {
      int weightBytes = Math.max(sizeBytes, BYTES_PER_SAMPLE);
      ByteBuffer value = ByteBuffer.allocate(2 * Integer.BYTES);
      value.putInt(weightBytes).putInt((int) (weightBytes * storedShare));
      mutations.add(IndexSpace.SAMPLES.createPut(key, value.array()));
    }
  }

  static void removeRow(byte[] key, int sizeBytes, List<Mutation> mutations) {
    if (isSampled(key, sizeBytes)) {
      mutations.add(IndexSpace.SAMPLES.createDelete(key));
    }
  }

  /**
   * Returns the approximate stored size of the rows in {@code [fromKey, toKey)}.
   *
   * @param defaultStoredShare applies to the samples that have only an uncompressed weight
   */
  static long estimateBytes(
      KeyValueReader index, byte[] fromKey, byte[] toKey, double defaultStoredShare) {
    LongAdder bytes = new LongAdder();
    IndexSpace.SAMPLES.scan(
        index,
        fromKey,
        toKey,
        (key, value) -> {
          ByteBuffer input = ByteBuffer.wrap(value);
          int weightBytes = input.getInt();
          bytes.add(
              input.hasRemaining() ? input.getInt() : (long) (weightBytes * defaultStoredShare));
          return true;
        });
    return bytes.sum();
  }

  private static boolean isSampled(byte[] key, int sizeBytes) {
    return Math.floorMod(HashCommon.murmurHash3(Arrays.hashCode(key)), BYTES_PER_SAMPLE)
        < sizeBytes;
  }
}
