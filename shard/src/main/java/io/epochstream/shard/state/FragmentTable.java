package io.epochstream.shard.state;

import static com.google.common.base.Preconditions.checkState;
import static io.epochstream.shard.memory.SlabPool.SLAB_BYTES;

import io.epochstream.shard.memory.MemoryAccount;
import io.epochstream.shard.memory.SlabPool;
import io.epochstream.shard.store.PackedRecords;
import io.epochstream.shard.store.ScatteredBytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The records that one write batch has staged, in the order of their arrival. A <em>fragment</em>
 * is the range of one append or commit header. An attempt or a commit row lists its fragments in a
 * chain of blocks, each of which starts with a link to the previous fragment. Blocks and fragments
 * share recycled slabs, so an append allocates nothing.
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

  /** The first slot of a block is its link. */
  static final int BLOCK_FRAGMENTS = BLOCK_SLOTS - 1;

  private static final int BLOCK_BYTES = BLOCK_SLOTS * Long.BYTES;
  private static final int SLAB_SLOTS = SLAB_BYTES / Long.BYTES;

  /** Blocks are reserved in pages, so that their alignment wastes little space. */
  private static final int PAGE_SLOTS = 512;

  private static final VarHandle SLOT_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final SlabPool pool;
  private final MemoryAccount memory;
  private byte[][] slabs = new byte[4][];
  private int slabCount;
  private long sizeBytes;
  private int nextBlockSlot;
  private int pageEndSlot;
  private int pinCount = 1;
  private byte @Nullable [] storedEntry;
  private long storedEntryPosition;
  private final ByteBuf encoding = Unpooled.buffer(0);
  private final LongArrayList reversedSlots = new LongArrayList(0);

  /** Charges {@code memory} for each added fragment. */
  FragmentTable(SlabPool pool, MemoryAccount memory) {
    this.pool = pool;
    this.memory = memory;
  }

  /**
   * Copies {@code records}, and returns their slot for {@link #linkSlots}. The first slot of each
   * such call is charged for a block, because the call may follow the sealing of the write batch.
   */
  long storeRecords(PackedRecords records, boolean isFirstSlot) {
    memory.addBytes(isFirstSlot ? BLOCK_BYTES : 0);
    if (records.getArray() == storedEntry) {
      return ((long) records.getSizeBytes() << POSITION_BITS)
          | (storedEntryPosition + records.getArrayOffset());
    }
    return storeBytes(records.getArray(), records.getArrayOffset(), records.getSizeBytes());
  }

  /**
   * Copies a whole log entry, so that {@link #storeRecords} need not copy its records. A slab is
   * rarely in the CPU's cache, and only one long copy overlaps the misses.
   */
  void storeEntry(byte[] entry) {
    storedEntryPosition = storeBytes(entry, 0, entry.length) & POSITION_MASK;
    storedEntry = entry;
  }

  /**
   * Adds up to {@link #BLOCK_FRAGMENTS} fragments after {@code previous} or {@link #NO_FRAGMENT},
   * and returns the last one.
   */
  int linkSlots(long[] slots, int slotCount, int previous) {
    int end = previous;
    for (int i = 0; i < slotCount; i++) {
      end = linkSlot(slots[i], end);
    }
    return end;
  }

  /** Returns a new fragment after {@code previous}, with the bytes that {@code encoder} writes. */
  int addEncoding(Consumer<ByteBuf> encoder, int previous) {
    encoder.accept(encoding.clear());
    return addSlot(storeBytes(encoding.array(), 0, encoding.writerIndex()), previous);
  }

  /**
   * Repeats the chain that ends with {@code lastFragment} after {@code previous}, and returns the
   * new end. Both share their bytes.
   */
  int appendChain(int lastFragment, int previous) {
    for (int fragment = lastFragment;
        fragment != NO_FRAGMENT;
        fragment = getPrevious(slabs, fragment)) {
      reversedSlots.push(getSlot(slabs, fragment));
    }
    int end = previous;
    while (!reversedSlots.isEmpty()) {
      end = addSlot(reversedSlots.popLong(), end);
    }
    return end;
  }

  int getLength(int fragment) {
    return decodeLength(getSlot(slabs, fragment));
  }

  private long storeBytes(byte[] source, int sourceOffset, int length) {
    checkState(
        length <= MAX_FRAGMENT_BYTES && sizeBytes <= POSITION_MASK,
        "cannot add %s bytes to a write batch of %s bytes",
        length,
        sizeBytes);
    long slot = ((long) length << POSITION_BITS) | sizeBytes;
    appendBytes(source, sourceOffset, length);
    memory.addBytes(length);
    return slot;
  }

  private int addSlot(long slot, int previous) {
    memory.addBytes((previous + 1) % BLOCK_SLOTS == 0 ? BLOCK_BYTES : 0);
    return linkSlot(slot, previous);
  }

  private int linkSlot(long slot, int previous) {
    int fragment = previous + 1;
    if (fragment % BLOCK_SLOTS == 0) {
      fragment = allocateBlock() + 1;
      setSlot(fragment - 1, previous);
    }
    setSlot(fragment, slot);
    return fragment;
  }

  /** Returns the bytes of the chain that ends with {@code lastFragment}. */
  ScatteredBytes createChain(int lastFragment, int chainBytes) {
    checkState(pinCount > 0, "the table's slabs are recycled");
    return new Chain(this, lastFragment, chainBytes);
  }

  /** Accounts for an array that the write batch keeps in memory instead of copying it here. */
  void addExternalBytes(int length) {
    memory.addBytes(length);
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
    if (nextBlockSlot == pageEndSlot) {
      reserveBytes(Math.floorMod(-sizeBytes, BLOCK_BYTES));
      nextBlockSlot = Math.toIntExact(reserveBytes(PAGE_SLOTS * Long.BYTES) / Long.BYTES);
      pageEndSlot = Math.addExact(nextBlockSlot, PAGE_SLOTS);
    }
    int block = nextBlockSlot;
    nextBlockSlot += BLOCK_SLOTS;
    return block;
  }

  /** Returns the position of {@code length} new bytes, which may span slabs. */
  private long reserveBytes(int length) {
    long position = sizeBytes;
    sizeBytes += length;
    while ((long) slabCount * SLAB_BYTES < sizeBytes) {
      if (slabCount == slabs.length) {
        slabs = Arrays.copyOf(slabs, 2 * slabCount);
      }
      slabs[slabCount++] = pool.acquireSlab();
    }
    return position;
  }

  private void setSlot(int slot, long value) {
    SLOT_VIEW.set(slabs[slot / SLAB_SLOTS], slot % SLAB_SLOTS * Long.BYTES, value);
  }

  private void appendBytes(byte[] source, int sourceOffset, int length) {
    long start = reserveBytes(length);
    for (int copiedBytes = 0; copiedBytes < length; ) {
      long position = start + copiedBytes;
      int slabOffset = (int) (position % SLAB_BYTES);
      int partBytes = Math.min(length - copiedBytes, SLAB_BYTES - slabOffset);
      System.arraycopy(
          source,
          sourceOffset + copiedBytes,
          slabs[(int) (position / SLAB_BYTES)],
          slabOffset,
          partBytes);
      copiedBytes += partBytes;
    }
  }

  private static int decodeLength(long slot) {
    return (int) (slot >>> POSITION_BITS);
  }

  private static int getPrevious(byte[][] slabs, int fragment) {
    return fragment % BLOCK_SLOTS == 1 ? (int) getSlot(slabs, fragment - 1) : fragment - 1;
  }

  private static long getSlot(byte[][] slabs, int slot) {
    return (long) SLOT_VIEW.get(slabs[slot / SLAB_SLOTS], slot % SLAB_SLOTS * Long.BYTES);
  }

  /**
   * Holds the table's slab array as of its creation, because the shard loop replaces it to grow.
   */
  private static final class Chain implements ScatteredBytes {
    private final byte[][] slabs;
    private final int lastFragment;
    private final int sizeBytes;

    Chain(FragmentTable table, int lastFragment, int sizeBytes) {
      this.sizeBytes = sizeBytes;
      slabs = table.slabs;
      this.lastFragment = lastFragment;
    }

    @Override
    public int getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public void copyTo(byte[] target, int targetOffset) {
      int targetEnd = targetOffset + getSizeBytes();
      for (int fragment = lastFragment;
          fragment != NO_FRAGMENT;
          fragment = getPrevious(slabs, fragment)) {
        long start = getSlot(slabs, fragment) & POSITION_MASK;
        int length = decodeLength(getSlot(slabs, fragment));
        targetEnd -= length;
        copyBytes(start, target, targetEnd, length);
      }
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
