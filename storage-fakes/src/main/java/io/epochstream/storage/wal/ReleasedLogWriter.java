package io.epochstream.storage.wal;

import io.epochstream.storage.Disk;
import io.epochstream.storage.StorageOwner;

/**
 * Writes a log as release 0.3.0 did, whose entries do not name their previous terms. It checks no
 * index, so that a test can leave gaps. Each {@link #endBlock} makes the earlier records durable.
 */
public final class ReleasedLogWriter {
  private final Disk disk;
  private final Segment segment;
  private final BlockWriter writer;
  private Block block;

  /** {@code disk} must hold no log. */
  public ReleasedLogWriter(Disk disk, StorageOwner owner) {
    this.disk = disk;
    segment = new Segment(0, /* salt= */ 1, owner.stamp(), null);
    writer = new BlockWriter(disk, 1 << 20, () -> {});
    block = new Block(segment, Segment.HEADER_BYTES, disk.getBlockBytes());
  }

  public void appendEntry(int groupId, LogEntry entry) {
    block.addRecord(LogRecord.ofEntry(groupId, entry, LogRecord.UNKNOWN_TERM));
  }

  public void truncateSuffix(int groupId, long fromIndex) {
    block.addRecord(LogRecord.ofIndex(LogRecord.Type.TRUNCATE_SUFFIX, groupId, fromIndex));
  }

  public void saveSnapshotMarker(int groupId, SnapshotMarker marker) {
    block.addRecord(LogRecord.ofMarker(LogRecord.Type.SNAPSHOT_MARKER, groupId, marker));
  }

  public void saveHardState(int groupId, HardState state) {
    block.addRecord(LogRecord.ofHardState(groupId, state));
  }

  public void endBlock() {
    long endPosition = writer.writeBlock(block);
    block = new Block(segment, endPosition, disk.getBlockBytes());
    new LogEndFile(disk, segment.getOwnerStamp(), endPosition).close();
  }
}
