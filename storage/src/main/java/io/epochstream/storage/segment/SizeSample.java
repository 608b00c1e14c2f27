package io.epochstream.storage.segment;

import com.google.common.primitives.Ints;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.Mutation;
import it.unimi.dsi.fastutil.HashCommon;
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

  static void addRow(byte[] key, int sizeBytes, List<Mutation> mutations) {
    if (isSampled(key, sizeBytes)) {
      mutations.add(
          IndexSpace.SAMPLES.createPut(
              key, Ints.toByteArray(Math.max(sizeBytes, BYTES_PER_SAMPLE))));
    }
  }

  static void removeRow(byte[] key, int sizeBytes, List<Mutation> mutations) {
    if (isSampled(key, sizeBytes)) {
      mutations.add(IndexSpace.SAMPLES.createDelete(key));
    }
  }

  /** Returns the approximate uncompressed size of the rows in {@code [fromKey, toKey)}. */
  static long estimateBytes(KeyValueReader index, byte[] fromKey, byte[] toKey) {
    LongAdder bytes = new LongAdder();
    IndexSpace.SAMPLES.scan(
        index,
        fromKey,
        toKey,
        (key, value) -> {
          bytes.add(Ints.fromByteArray(value));
          return true;
        });
    return bytes.sum();
  }

  private static boolean isSampled(byte[] key, int sizeBytes) {
    return Math.floorMod(HashCommon.murmurHash3(Arrays.hashCode(key)), BYTES_PER_SAMPLE)
        < sizeBytes;
  }
}
