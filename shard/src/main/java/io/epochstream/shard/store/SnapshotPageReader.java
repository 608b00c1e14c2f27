package io.epochstream.shard.store;

import io.epochstream.protocol.Fields;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.KeyValueStore;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;

/** Reads all rows of a shard from a pinned view of the store, as pages. Every method blocks. */
public final class SnapshotPageReader implements AutoCloseable {
  private static final int PAGE_BYTES = 1 << 20;

  private final KeyValueStore store;
  private final KeyValueStore.Snapshot snapshot;
  private final ArrayDeque<KeyRange> remainingRanges = new ArrayDeque<>();
  private final long appliedIndex;
  private long estimatedDiskBytes;

  public SnapshotPageReader(KeyValueStore store, ShardRoute route) {
    this.store = store;
    snapshot = store.openSnapshot();
    ShardRow row = ShardRow.read(snapshot, route);
    appliedIndex = row == null ? 0 : row.appliedIndex();
    estimatedDiskBytes = row == null ? 0 : row.estimateShardBytes(store);
    // At index 0, any rows belong to an unfinished installation.
    if (row != null && appliedIndex > 0) {
      for (RowKind kind : RowKind.values()) {
        remainingRanges.add(kind.getShardRange(row.route()));
      }
    }
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the approximate disk usage of the unread pages. */
  public long getEstimatedDiskBytes() {
    return estimatedDiskBytes;
  }

  /** Returns the next page, or an empty array after the last. */
  public byte[] readPage() {
    return remainingRanges.isEmpty() ? new byte[0] : ValueFormat.encodeValue(4096, this::fillPage);
  }

  private void fillPage(ByteBuf page) {
    while (!remainingRanges.isEmpty() && page.readableBytes() < PAGE_BYTES) {
      KeyRange range = remainingRanges.remove();
      int rangeCount = remainingRanges.size();
      range.scan(
          snapshot,
          (key, value) -> {
            Fields.writeBytes(page, key);
            Fields.writeBytes(page, value);
            if (page.readableBytes() < PAGE_BYTES) {
              return true;
            }
            remainingRanges.addFirst(range.startAfter(key));
            return false;
          });
      byte[] endKey =
          remainingRanges.size() > rangeCount ? remainingRanges.element().fromKey() : range.toKey();
      long readBytes = store.estimateBytes(range.table(), range.fromKey(), endKey);
      estimatedDiskBytes =
          remainingRanges.isEmpty() ? 0 : Math.max(0, estimatedDiskBytes - readBytes);
    }
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
