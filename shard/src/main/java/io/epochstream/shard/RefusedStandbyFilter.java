package io.epochstream.shard;

import com.google.common.hash.Hashing;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * A Bloom filter of the fingerprints of recently refused standbys. It has at most two generations
 * of 1 MiB each, and 3% false positives at one million fingerprints per generation.
 */
final class RefusedStandbyFilter {
  /** A generation accepts fingerprints for this long, and is retained for twice as long. */
  private static final long GENERATION_NANOS = TimeUnit.MINUTES.toNanos(3);

  private static final int BIT_COUNT = 1 << 23;
  private static final int HASH_COUNT = 3;

  private final ArrayDeque<Generation> generations = new ArrayDeque<>(2);

  private record Generation(long startNanos, BitSet bits) {
    /** {@code startNanos} salts the hash, so that a false positive ends with its generation. */
    IntStream computeBitIndexes(long fingerprint) {
      long hash = Hashing.murmur3_128().hashLong(fingerprint ^ startNanos).asLong();
      return IntStream.range(0, HASH_COUNT)
          .map(index -> (int) (hash + index * (hash >>> 32)) & (BIT_COUNT - 1));
    }
  }

  void addFingerprint(long fingerprint, long nowNanos) {
    removeExpiredGenerations(nowNanos);
    if (generations.isEmpty()
        || nowNanos - generations.getLast().startNanos() >= GENERATION_NANOS) {
      generations.add(new Generation(nowNanos, new BitSet(BIT_COUNT)));
    }
    Generation generation = generations.getLast();
    generation.computeBitIndexes(fingerprint).forEach(generation.bits()::set);
  }

  boolean mayContainFingerprint(long fingerprint, long nowNanos) {
    removeExpiredGenerations(nowNanos);
    return generations.stream()
        .anyMatch(
            generation ->
                generation.computeBitIndexes(fingerprint).allMatch(generation.bits()::get));
  }

  private void removeExpiredGenerations(long nowNanos) {
    generations.removeIf(generation -> nowNanos - generation.startNanos() >= 2 * GENERATION_NANOS);
  }
}
