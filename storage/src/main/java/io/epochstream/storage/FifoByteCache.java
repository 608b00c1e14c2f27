package io.epochstream.storage;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cache of byte strings that has no object per entry, and allocates nothing once it is full.
 * Values are appended to slabs, and the oldest slab is evicted as a whole. Not thread-safe.
 */
public final class FifoByteCache {
  /** An entry starts with its key and the length of its value. */
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private static final int INDEX_BYTES_PER_ENTRY = 32;
  private static final long NO_POSITION = -1;

  private final int slabBytes;

  /** Oldest first. The position of each buffer is the end of its entries. */
  private final List<ByteBuffer> slabs = new ArrayList<>();

  /** A position counts the bytes of all earlier slabs, including the evicted ones. */
  private final Long2LongMap positions = new Long2LongOpenHashMap();

  private long firstSlabPosition;
  private long capacityBytes;

  public FifoByteCache(int slabBytes, long capacityBytes) {
    this.slabBytes = slabBytes;
    this.capacityBytes = capacityBytes;
    positions.defaultReturnValue(NO_POSITION);
  }

  /** Returns the estimated heap usage. The index of the newest slab may exceed the capacity. */
  public long getSizeBytes() {
    return (long) slabs.size() * slabBytes + (long) positions.size() * INDEX_BYTES_PER_ENTRY;
  }

  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    while (getSizeBytes() > capacityBytes) {
      evictOldestSlab();
    }
  }

  /** Returns a view of the value that is valid until the next {@link #putValue}, or null. */
  public @Nullable ByteBuffer findValue(long key) {
    long position = positions.get(key);
    if (position == NO_POSITION) {
      return null;
    }
    ByteBuffer slab = slabs.get((int) ((position - firstSlabPosition) / slabBytes));
    int offset = (int) (position % slabBytes);
    return slab.slice(offset + HEADER_BYTES, slab.getInt(offset + Long.BYTES));
  }

  /** Copies the remaining bytes of {@code value}. If they fit no slab, only removes {@code key}. */
  public void putValue(long key, ByteBuffer value) {
    if (!reserveBytes(HEADER_BYTES + value.remaining())) {
      removeValue(key);
      return;
    }
    int slabIndex = slabs.size() - 1;
    ByteBuffer slab = slabs.get(slabIndex);
    positions.put(key, firstSlabPosition + (long) slabIndex * slabBytes + slab.position());
    slab.putLong(key).putInt(value.remaining()).put(value.duplicate());
  }

  public void removeValue(long key) {
    positions.remove(key);
  }

  /** Returns whether the newest slab now has room for {@code entryBytes}. */
  private boolean reserveBytes(int entryBytes) {
    if (!slabs.isEmpty() && slabs.get(slabs.size() - 1).remaining() >= entryBytes) {
      return true;
    }
    if (entryBytes > slabBytes || slabBytes > capacityBytes) {
      return false;
    }
    ByteBuffer evictedSlab = null;
    while (getSizeBytes() + slabBytes > capacityBytes) {
      evictedSlab = evictOldestSlab();
    }
    slabs.add(evictedSlab == null ? ByteBuffer.allocate(slabBytes) : evictedSlab.clear());
    return true;
  }

  private ByteBuffer evictOldestSlab() {
    ByteBuffer slab = slabs.remove(0);
    for (int offset = 0;
        offset < slab.position();
        offset += HEADER_BYTES + slab.getInt(offset + Long.BYTES)) {
      positions.remove(slab.getLong(offset), firstSlabPosition + offset);
    }
    firstSlabPosition += slabBytes;
    return slab;
  }
}
