package io.epochstream.shard.store;

import io.epochstream.protocol.Fields;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.BulkScan;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Table;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads all rows of a shard from a pinned view of the store, as pages: first the records, in the
 * order of a {@link BulkScan}, and then the other rows. Every method blocks.
 */
public final class SnapshotPageReader implements AutoCloseable {
  private static final int PAGE_BYTES = 1 << 20;

  private final KeyValueStore.Snapshot snapshot;
  private final BulkScan records;
  private final ArrayDeque<KeyRange> remainingStateRanges = new ArrayDeque<>();
  private final List<BulkScan.PassedRows> passedRows = new ArrayList<>();
  private final boolean isCopy;
  private final long appliedIndex;
  private final long endHash;

  /** The disk usage of all records, and of the other rows that are unread. */
  private long estimatedDiskBytes;

  private boolean hasRecords;
  private int pageCapacity = 4096;

  /** Reads plain pages, which have only rows. */
  public SnapshotPageReader(KeyValueStore store, ShardRoute route) {
    this(store, route, null);
  }

  /** Unless {@code copyPosition} is null, the pages are {@link CopyPage}s that resume from it. */
  public SnapshotPageReader(KeyValueStore store, ShardRoute route, byte @Nullable [] copyPosition) {
    isCopy = copyPosition != null;
    snapshot = store.openSnapshot();
    ShardRow row = ShardRow.read(snapshot, route);
    appliedIndex = row == null ? 0 : row.appliedIndex();
    estimatedDiskBytes = row == null ? 0 : row.estimateShardBytes(store);
    ShardRoute storedRoute = row == null ? route : row.route();
    endHash = storedRoute.endHash();
    // At index 0, any rows belong to an unfinished installation.
    hasRecords = appliedIndex > 0;
    if (hasRecords) {
      remainingStateRanges.addAll(RowKind.listShardRanges(Table.STATE, storedRoute));
    }
    records =
        snapshot.openBulkScan(
            RowKind.listShardRanges(Table.CHUNKS, storedRoute).stream()
                .map(KeyRange::toBounds)
                .toList(),
            copyPosition == null || !hasRecords
                ? new byte[0]
                : CopyPage.decodeScanPosition(copyPosition, endHash));
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns whether the pages omit the records before the position that the reader was given. */
  public boolean isResumed() {
    return records.isResumed();
  }

  /** Returns the approximate disk usage of the unread pages. */
  public long getEstimatedDiskBytes() {
    return isComplete() ? 0 : Math.max(0, estimatedDiskBytes - records.getCoveredBytes());
  }

  private boolean isComplete() {
    return !hasRecords && remainingStateRanges.isEmpty();
  }

  /** Returns the next page, or an empty array after the last. */
  public byte[] readPage() {
    if (isComplete()) {
      return new byte[0];
    }
    ByteBuf page = ValueFormat.startValue(Unpooled.buffer(pageCapacity));
    passedRows.clear();
    if (hasRecords) {
      hasRecords = records.runStep(PAGE_BYTES, createVisitor(page));
    }
    while (!hasRecords && !remainingStateRanges.isEmpty() && page.readableBytes() < PAGE_BYTES) {
      addStateRows(remainingStateRanges.remove(), page);
    }
    pageCapacity = page.capacity();
    if (!isCopy) {
      return ByteBufUtil.getBytes(page);
    }
    byte[] position = CopyPage.encodePosition(records.getPosition(), endHash);
    return new CopyPage(passedRows, position, page).encode();
  }

  private BulkScan.Visitor createVisitor(ByteBuf page) {
    return new BulkScan.Visitor() {
      @Override
      public void visitPassedRows(BulkScan.PassedRows passed) {
        passedRows.add(passed);
      }

      @Override
      public void visitRow(byte[] key, byte[] value) {
        Fields.writeBytes(page, key);
        Fields.writeBytes(page, value);
      }
    };
  }

  private void addStateRows(KeyRange range, ByteBuf page) {
    range.scan(
        snapshot,
        (key, value) -> {
          Fields.writeBytes(page, key);
          Fields.writeBytes(page, value);
          estimatedDiskBytes -= key.length + value.length;
          if (page.readableBytes() >= PAGE_BYTES) {
            remainingStateRanges.addFirst(range.startAfter(key));
          }
          return page.readableBytes() < PAGE_BYTES;
        });
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
