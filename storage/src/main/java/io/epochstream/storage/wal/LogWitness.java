package io.epochstream.storage.wal;

import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.StorageOwner;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of a log's durable position outside the log's volume. A volume that returns to a snapshot
 * is consistent in itself, so only such a copy shows that it is old.
 *
 * <p>It is written after the log's fsync, so it is never ahead of an intact log, and before the
 * block is acknowledged. It is never synced, and losing it loses only the detection. A position
 * that equals the log's proves nothing, because the volume may have run on another machine
 * meanwhile.
 */
public final class LogWitness implements AutoCloseable {
  /** Detects nothing. */
  public static final LogWitness NONE = new LogWitness(null, 0, -1);

  private static final Logger LOG = LoggerFactory.getLogger(LogWitness.class);

  private final long stamp;
  private final long earlierPosition;

  /** Null once a write has failed. Owned by the log's write executor. */
  private @Nullable DiskFile file;

  private LogWitness(@Nullable DiskFile file, long stamp, long earlierPosition) {
    this.file = file;
    this.stamp = stamp;
    this.earlierPosition = earlierPosition;
  }

  /** Opens or creates the file {@code name}. The position of another owner is ignored. Blocks. */
  public static LogWitness open(Disk disk, String name, StorageOwner owner) {
    byte[] contents = disk.readFile(name);
    return new LogWitness(
        contents == null ? disk.createFile(name) : disk.openFile(name),
        owner.stamp(),
        LogEndFile.decodePosition(contents, owner));
  }

  /** Returns whether an earlier process had synced more than {@code log}, just opened, has. */
  public boolean isAheadOf(WriteAheadLog log) {
    return earlierPosition > log.getDurablePosition();
  }

  void writePosition(long durablePosition) {
    try {
      if (file != null) {
        file.write(0, LogEndFile.encodeContents(stamp, durablePosition));
      }
    } catch (UncheckedIOException e) {
      LOG.warn("A return to a volume snapshot may go unnoticed: {}", e.toString());
      close();
    }
  }

  /** The log's write executor must have stopped. */
  @Override
  public void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
