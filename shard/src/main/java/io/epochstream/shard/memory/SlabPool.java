package io.epochstream.shard.memory;

import java.util.ArrayList;
import java.util.List;

/**
 * Recycles the arrays that hold unwritten records. Those live for seconds, so the collector would
 * otherwise copy every record, often twice. Owned by the shard loop.
 */
public final class SlabPool {
  public static final int SLAB_BYTES = 128 << 10;

  /** Slabs that stay free for this many ticks, several write intervals, go to the collector. */
  private static final int TRIM_INTERVAL_TICKS = 200;

  private final List<byte[]> freeSlabs = new ArrayList<>();
  private int minFreeCount;
  private int tickCount;

  /** Returns an array of {@link #SLAB_BYTES} with arbitrary content. */
  public byte[] acquireSlab() {
    if (freeSlabs.isEmpty()) {
      return new byte[SLAB_BYTES];
    }
    minFreeCount = Math.min(minFreeCount, freeSlabs.size() - 1);
    return freeSlabs.remove(freeSlabs.size() - 1);
  }

  /** No thread may access {@code slab} after this call. */
  public void releaseSlab(byte[] slab) {
    freeSlabs.add(slab);
  }

  public void runTick() {
    if (++tickCount % TRIM_INTERVAL_TICKS == 0) {
      freeSlabs.subList(0, minFreeCount).clear();
      minFreeCount = freeSlabs.size();
    }
  }
}
