package io.epochstream.server.backup;

import com.google.common.collect.Range;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a <em>base</em>: the rows of one shard after the log entry at {@code index}.
 *
 * <p>Among the bases that contain one hash, the natural order is the order of their states, because
 * a split's child and a rebuilt shard have higher ids than the shard that they continue.
 *
 * @param timeMs a wall clock time at which all its entries had committed
 * @param nonce distinguishes the uploads of one state, whose pages can differ
 */
public record BaseId(int shardId, long index, long startHash, long endHash, long timeMs, long nonce)
    implements Comparable<BaseId> {
  private static final Comparator<BaseId> ORDER =
      Comparator.comparingInt(BaseId::shardId)
          .thenComparingLong(BaseId::index)
          .thenComparingLong(BaseId::timeMs)
          .thenComparingLong(BaseId::nonce);

  /** Returns null unless {@link #toPath} wrote {@code path}. */
  public static @Nullable BaseId parsePath(String path) {
    long[] fields = KeyFields.parseNumbers(path, 6);
    return fields == null || fields[2] >= fields[3]
        ? null
        : new BaseId((int) fields[0], fields[1], fields[2], fields[3], fields[4], fields[5]);
  }

  public String toPath() {
    return shardId + "/" + KeyFields.formatName(index, startHash, endHash, timeMs, nonce);
  }

  Range<Long> getHashRange() {
    return Range.closedOpen(startHash, endHash);
  }

  boolean containsHash(long hash) {
    return startHash <= hash && hash < endHash;
  }

  @Override
  public int compareTo(BaseId other) {
    return ORDER.compare(this, other);
  }
}
