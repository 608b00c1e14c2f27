package io.epochstream.storage.wal;

import io.epochstream.storage.Disk;
import io.epochstream.storage.StorageOwner;
import java.io.Closeable;
import java.util.concurrent.ThreadLocalRandom;

/** Writes a new log of one segment, without an event loop. All methods block. */
public final class OfflineLogWriter implements Closeable {
  private static final int BLOCK_BYTES = 4 << 20;

  private final Disk disk;
  private final Segment segment;
  private final BlockWriter writer;
  private Block block;

  /** {@code disk} must hold no log. */
  public OfflineLogWriter(Disk disk, StorageOwner owner) {
    this.disk = disk;
    segment = new Segment(0, ThreadLocalRandom.current().nextLong(), owner.stamp(), null);
    writer = new BlockWriter(disk, BLOCK_BYTES, () -> {});
    block = new Block(segment, Segment.HEADER_BYTES, disk.getBlockBytes());
  }

  /** Must precede the group's entries, which continue after {@code marker}. */
  public void startGroup(int groupId, SnapshotMarker marker) {
    addRecord(LogRecord.ofMarker(LogRecord.Type.RESET, groupId, marker));
  }

  public void appendEntry(int groupId, LogEntry entry) {
    addRecord(LogRecord.ofEntry(groupId, entry));
  }

  public void saveHardState(int groupId, HardState state) {
    addRecord(LogRecord.ofHardState(groupId, state));
  }

  /** Makes all records durable, and records their end in the {@link LogEndFile}. */
  @Override
  public void close() {
    long endPosition = writer.writeBlock(block);
    segment.closeFiles();
    new LogEndFile(disk, segment.getOwnerStamp(), endPosition).close();
  }

  private void addRecord(LogRecord record) {
    if (block.getEndPosition() - block.startPosition > BLOCK_BYTES) {
      block = new Block(segment, writer.writeBlock(block), disk.getBlockBytes());
    }
    block.addRecord(record);
  }
}
