package io.epochstream.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.shard.memory.MemoryAccount;
import io.epochstream.storage.FifoByteCache;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The encoded rows of the streams that a {@link StreamCache} evicted most recently. A stream that
 * returns from here needs no read of the store, and does not suspend the applier. A row is removed
 * before its stream can change, so it always equals the stored one. See
 * journal/stream-row-cache.md.
 */
final class StreamRowCache {
  private static final int MAX_SLAB_BYTES = 16 << 10;
  private static final int MIN_SLABS_PER_BUDGET = 128;
  private static final byte[] NO_ROW = {};

  /**
   * By {@link CachedStream#computeKey}: the name's length, the name, and the row if the name has
   * one.
   */
  private final FifoByteCache rows;

  private final MemoryAccount memory;

  StreamRowCache(ShardContext context) {
    long slabBytes = context.settings.memoryBudgetBytes() / MIN_SLABS_PER_BUDGET;
    rows = new FifoByteCache((int) Math.min(MAX_SLAB_BYTES, slabBytes), /* capacityBytes= */ 0);
    memory = new MemoryAccount(context.cacheMemory);
  }

  void setCapacityBytes(long capacityBytes) {
    rows.setCapacityBytes(capacityBytes);
    updateMemory();
  }

  /** The store must have all changes of {@code state}, which must have no undecided attempt. */
  void addStream(long key, StreamState state) {
    byte[] name = state.getName().getBytes(UTF_8);
    byte[] row = requireNonNullElse(RowCodec.encodeStream(state), NO_ROW);
    ByteBuffer value = ByteBuffer.allocate(Integer.BYTES + name.length + row.length);
    rows.putValue(key, value.putInt(name.length).put(name).put(row).flip());
    updateMemory();
  }

  /** Removes and returns the state of {@code name}, or returns null if it is not cached. */
  @Nullable StreamState pollStream(String name, long key) {
    ByteBuffer value = rows.findValue(key);
    if (value == null) {
      return null;
    }
    int nameBytes = value.getInt();
    if (!value.slice(Integer.BYTES, nameBytes).equals(ByteBuffer.wrap(name.getBytes(UTF_8)))) {
      return null;
    }
    byte[] row = new byte[value.remaining() - nameBytes];
    value.get(Integer.BYTES + nameBytes, row);
    rows.removeValue(key);
    return RowCodec.decodeStream(name, row.length == 0 ? null : row);
  }

  private void updateMemory() {
    memory.addBytes(rows.getSizeBytes() - memory.getBytes());
  }
}
