package io.epochstream.server.shard;

import static com.google.common.base.Preconditions.checkState;
import static io.epochstream.server.shard.SlabPool.SLAB_BYTES;

import io.epochstream.protocol.RecordBatch;
import io.epochstream.server.shard.store.RecordRun;
import java.util.Arrays;

/**
 * The records that one write batch has staged, in the order of their arrival. A <em>fragment</em>
 * is the range of one append. An attempt lists its fragments in a chain of blocks, each of which
 * starts with a link to the previous fragment. An append thus leaves no object for the collector.
 *
 * <p>Only the shard loop adds fragments. Any thread may gather them while the table is pinned. Its
 * creator holds the first pin.
 */
final class FragmentTable {
  static final int NO_FRAGMENT = -1;

  /** A fragment is one long: its length, then its position. */
  private static final int POSITION_BITS = 36;

  private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;
  private static final int MAX_FRAGMENT_BYTES = (1 << (Long.SIZE - POSITION_BITS)) - 1;
  private static final int BLOCK_SLOTS = 8;
  private static final int PAGE_SLOTS = 2048;

  private final SlabPool pool;
  private final MemoryAccount memory;
  private byte[][] slabs = new byte[4][];
  private int slabCount;
  private long sizeBytes;
  private long[][] pages = new long[4][];
  private int slotCount;
  private int pinCount = 1;

  /** Charges {@code memory} for each added fragment. */
  FragmentTable(SlabPool pool, MemoryAccount memory) {
    this.pool = pool;
    this.memory = memory;
  }

  /** Returns the new fragment, which follows {@code previous} or {@link #NO_FRAGMENT}. */
  int addFragment(RecordBatch records, int previous) {
    int length = records.getSizeBytes();
    checkState(
        length <= MAX_FRAGMENT_BYTES && sizeBytes <= POSITION_MASK,
        "cannot add %s bytes to a write batch of %s bytes",
        length,
        sizeBytes);
    int fragment = previous + 1;
    if (fragment % BLOCK_SLOTS == 0) {
      fragment = allocateBlock() + 1;
      setSlot(fragment - 1, previous);
    }
    setSlot(fragment, ((long) length << POSITION_BITS) | sizeBytes);
    appendBytes(records.getArray(), records.getArrayOffset(), length);
    memory.addBytes(length);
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

  private int allocateBlock() {
    int block = slotCount;
    if (block % PAGE_SLOTS == 0) {
      pages = setElement(pages, block / PAGE_SLOTS, new long[PAGE_SLOTS]);
    }
    slotCount = Math.addExact(block, BLOCK_SLOTS);
    memory.addBytes((long) BLOCK_SLOTS * Long.BYTES);
    return block;
  }

  private void setSlot(int slot, long value) {
    pages[slot / PAGE_SLOTS][slot % PAGE_SLOTS] = value;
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
        long start = getSlot(fragment) & POSITION_MASK;
        int length = getLength(fragment);
        targetEnd -= length;
        copyBytes(start, target, targetEnd, length);
      }
    }

    /** Overlaps the cache misses of the fragments, as {@link CachePrefetcher} does for streams. */
    private void prefetchFragments() {
      int sum = 0;
      for (int fragment = lastFragment; fragment != NO_FRAGMENT; fragment = getPrevious(fragment)) {
        long start = getSlot(fragment) & POSITION_MASK;
        long last = start + getLength(fragment) - 1;
        sum += getByte(start) + getByte((start + last) / 2) + getByte(last);
      }
      checksum = sum;
    }

    private byte getByte(long position) {
      return slabs[(int) (position / SLAB_BYTES)][(int) (position % SLAB_BYTES)];
    }

    private int getLength(int fragment) {
      return (int) (getSlot(fragment) >>> POSITION_BITS);
    }

    private int getPrevious(int fragment) {
      return fragment % BLOCK_SLOTS == 1 ? (int) getSlot(fragment - 1) : fragment - 1;
    }

    private long getSlot(int slot) {
      return pages[slot / PAGE_SLOTS][slot % PAGE_SLOTS];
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
