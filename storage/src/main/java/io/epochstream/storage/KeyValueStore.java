package io.epochstream.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sorted, thread-safe map of byte strings, shared by the shards of one node. Every method may
 * block.
 *
 * <p>A write is atomic and immediately visible, but durable only after {@link #flush}. A crash
 * retains a prefix of the writes. Keys are not empty, and compare as unsigned bytes.
 */
public interface KeyValueStore extends KeyValueReader, AutoCloseable {
  void write(List<Mutation> mutations);

  /**
   * Encodes {@code rows} on the calling thread, so that their write only waits for the disk. The
   * result writes them once, atomically with its argument, whose keys must differ from theirs.
   */
  default Consumer<Mutation> prepareWrite(List<Mutation.Put> rows) {
    return last -> write(Stream.concat(rows.stream(), Stream.of(last)).toList());
  }

  /** Makes all earlier writes durable. */
  void flush();

  /** Returns the approximate disk usage of the rows in {@code [fromKey, toKey)}. */
  default long estimateBytes(Table table, byte[] fromKey, byte[] toKey) {
    LongAdder bytes = new LongAdder();
    scan(
        table,
        fromKey,
        toKey,
        (key, value) -> {
          bytes.add(key.length + value.length);
          return true;
        });
    return bytes.sum();
  }

  /**
   * Does a bounded amount of work to free the space of deleted rows. Returns whether more remains.
   */
  default boolean reclaimSpace() {
    return false;
  }

  /**
   * Returns the key in {@code [fromKey, toKey)} that follows {@code skippedCount} others, or null.
   */
  default byte @Nullable [] findKey(Table table, byte[] fromKey, byte[] toKey, int skippedCount) {
    List<byte[]> keys = new ArrayList<>();
    scan(table, fromKey, toKey, (key, value) -> keys.add(key) && keys.size() <= skippedCount);
    return keys.size() > skippedCount ? keys.get(skippedCount) : null;
  }

  /**
   * Makes the damage of chunk rows a {@link DamagedBlockException} instead of the store's
   * corruption. Returns null if the store cannot repair rows.
   */
  default @Nullable Scrubber enableRepair() {
    return null;
  }

  /** Makes {@link #reclaimSpace} remove all bytes of the chunk rows that are deleted so far. */
  default void eraseDeletedRows() {}

  /** Returns whether {@link #eraseDeletedRows} has work left. */
  default boolean isErasing() {
    return false;
  }

  /** Returns the free space of the store's file system, or {@link Long#MAX_VALUE} if unknown. */
  default long getFreeBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns an estimate of the disk space that the next {@link #flush} takes. */
  default long getUnflushedBytes() {
    return 0;
  }

  /** Pins the current contents until the snapshot is closed. */
  Snapshot openSnapshot();

  @Override
  void close();

  /** An immutable view of the store. */
  interface Snapshot extends KeyValueReader, AutoCloseable {
    /**
     * Starts a scan of {@code ranges}, which ascend. It resumes from {@code position} if that is a
     * {@link BulkScan#getPosition} of this store, for the same ranges, and is still valid.
     */
    default BulkScan openBulkScan(List<KeyBounds> ranges, byte[] position) {
      return new KeyOrderScan(this, ranges);
    }

    @Override
    void close();
  }
}
