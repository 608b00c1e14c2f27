package io.epochstream.server.shard;

import static com.google.common.base.Preconditions.checkState;
import static io.epochstream.server.shard.SlabPool.SLAB_BYTES;

import io.epochstream.protocol.RecordBatch;
import io.epochstream.server.shard.store.RecordRun;
import java.util.Arrays;

/**
 * The records that one write batch has staged, in the order of their arrival. A <em>fragment</em>
 * is the range of one append, and links to the previous fragment of its attempt. An append thus
 * writes only to consecutive addresses, and leaves no object for the collector.
 *
 * <p>Only the shard loop adds fragments. Any thread may gather them while the table is pinned. Its
 * creator holds the first pin.
 */
final class FragmentTable {
  static final int NO_FRAGMENT = -1;

  /** A fragment is one long: the distance to its predecessor, then its end position. */
  private static final int POSITION_BITS = 36;

  private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;
  private static final int MAX_FRAGMENTS = 1 << (Long.SIZE - POSITION_BITS);
  private static final int PAGE_FRAGMENTS = 512;

  private final SlabPool pool;
  private final MemoryAccount memory;
  private byte[][] slabs = new byte[4][];
  private int slabCount;
  private long sizeBytes;
  private long[][] pages = new long[4][];
  private int fragmentCount;
  private int pinCount = 1;

  /** Charges {@code memory} for each added fragment. */
  FragmentTable(SlabPool pool, MemoryAccount memory) {
    this.pool = pool;
    this.memory = memory;
  }

  /** Returns the new fragment, which follows {@code previous} or {@link #NO_FRAGMENT}. */
  int addFragment(RecordBatch records, int previous) {
    appendBytes(records.getArray(), records.getArrayOffset(), records.getSizeBytes());
    int fragment = fragmentCount++;
    checkState(
        fragmentCount < MAX_FRAGMENTS && sizeBytes <= POSITION_MASK,
        "a write batch has %s appends of %s bytes",
        fragmentCount,
        sizeBytes);
    if (fragment % PAGE_FRAGMENTS == 0) {
      pages = setElement(pages, fragment / PAGE_FRAGMENTS, new long[PAGE_FRAGMENTS]);
    }
    long distance = (long) fragment - previous;
    pages[fragment / PAGE_FRAGMENTS][fragment % PAGE_FRAGMENTS] =
        (distance << POSITION_BITS) | sizeBytes;
    memory.addBytes((long) Long.BYTES + records.getSizeBytes());
    return fragment;
  }

  /** Returns the records of the chain that ends with {@code lastFragment}. */
  RecordRun createRun(int lastFragment, int runBytes, int recordCount) {
    checkState(pinCount > 0, "the table's slabs are recycled");
    return new Chain(this, lastFragment, runBytes, recordCount);
  }

  void addPin() {
    pinCount++;
  }

  /** Removing the last pin recycles the slabs, which invalidates all runs. */
  void removePin() {
    if (--pinCount == 0) {
      for (int i = 0; i < slabCount; i++) {
        pool.releaseSlab(slabs[i]);
      }
    }
  }

  private void appendBytes(byte[] source, int sourceOffset, int length) {
    for (int copiedBytes = 0; copiedBytes < length; ) {
      int slabOffset = (int) (sizeBytes % SLAB_BYTES);
      if (slabOffset == 0) {
        slabs = setElement(slabs, slabCount++, pool.acquireSlab());
      }
      int partBytes = Math.min(length - copiedBytes, SLAB_BYTES - slabOffset);
      System.arraycopy(
          source, sourceOffset + copiedBytes, slabs[slabCount - 1], slabOffset, partBytes);
      copiedBytes += partBytes;
      sizeBytes += partBytes;
    }
  }

  /** Returns {@code array}, or a larger copy if {@code index} is its length. */
  private static <T> T[] setElement(T[] array, int index, T element) {
    T[] result = index < array.length ? array : Arrays.copyOf(array, 2 * index);
    result[index] = element;
    return result;
  }

  /** Holds the table's arrays as of its creation, because the shard loop replaces them to grow. */
  private static final class Chain extends RecordRun {
    private final byte[][] slabs;
    private final long[][] pages;
    private final int lastFragment;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetch.
    private int checksum;

    Chain(FragmentTable table, int lastFragment, int sizeBytes, int recordCount) {
      super(sizeBytes, recordCount);
      slabs = table.slabs;
      pages = table.pages;
      this.lastFragment = lastFragment;
    }

    @Override
    public void copyTo(byte[] target, int targetOffset) {
      prefetchFragments();
      int targetEnd = targetOffset + getSizeBytes();
      for (int fragment = lastFragment; fragment != NO_FRAGMENT; fragment = getPrevious(fragment)) {
        long start = getEndPosition(fragment - 1);
        int length = (int) (getEndPosition(fragment) - start);
        targetEnd -= length;
        copyBytes(start, target, targetEnd, length);
      }
    }

    /** Overlaps the cache misses of the fragments, as {@link CachePrefetcher} does for streams. */
    private void prefetchFragments() {
      int sum = 0;
      for (int fragment = lastFragment; fragment != NO_FRAGMENT; fragment = getPrevious(fragment)) {
        long start = getEndPosition(fragment - 1);
        long last = getEndPosition(fragment) - 1;
        sum += getByte(start) + getByte((start + last) / 2) + getByte(last);
      }
      checksum = sum;
    }

    private byte getByte(long position) {
      return slabs[(int) (position / SLAB_BYTES)][(int) (position % SLAB_BYTES)];
    }

    private long getEndPosition(int fragment) {
      return fragment == NO_FRAGMENT ? 0 : getFragment(fragment) & POSITION_MASK;
    }

    private int getPrevious(int fragment) {
      return fragment - (int) (getFragment(fragment) >>> POSITION_BITS);
    }

    private long getFragment(int fragment) {
      return pages[fragment / PAGE_FRAGMENTS][fragment % PAGE_FRAGMENTS];
    }

    private void copyBytes(long start, byte[] target, int targetOffset, int length) {
      for (int copiedBytes = 0; copiedBytes < length; ) {
        long position = start + copiedBytes;
        int slabOffset = (int) (position % SLAB_BYTES);
        int partBytes = Math.min(length - copiedBytes, SLAB_BYTES - slabOffset);
        System.arraycopy(
            slabs[(int) (position / SLAB_BYTES)],
            slabOffset,
            target,
            targetOffset + copiedBytes,
            partBytes);
        copiedBytes += partBytes;
      }
    }
  }
}
