package io.epochstream.storage;

import java.util.Arrays;

/** The keys in {@code [fromKey, toKey)}. */
public record KeyBounds(byte[] fromKey, byte[] toKey) {
  public boolean containsKey(byte[] key) {
    return Arrays.compareUnsigned(fromKey, key) <= 0 && Arrays.compareUnsigned(key, toKey) < 0;
  }

  public boolean encloses(KeyBounds other) {
    return Arrays.compareUnsigned(fromKey, other.fromKey) <= 0
        && Arrays.compareUnsigned(other.toKey, toKey) <= 0;
  }

  /** Returns the lowest key after {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}
