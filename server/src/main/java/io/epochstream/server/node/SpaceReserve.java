package io.epochstream.server.node;

import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that holds back space on a disk that is filling, for the restart after a failed write.
 * Every method blocks.
 */
final class SpaceReserve {
  static final String FILE_NAME = "reserve";

  /** Two log segments and the memtables. */
  static final long SIZE_BYTES = 256L << 20;

  /** With less free space, the file would make the node count as full. */
  private static final long MIN_FREE_BYTES = (1L << 30) + SIZE_BYTES;

  private static final long MAX_FREE_BYTES = 4L << 30;
  private static final int WRITE_BYTES = 1 << 20;
  private static final Logger LOG = LoggerFactory.getLogger(SpaceReserve.class);

  private final Disk disk;
  private boolean mayExist = true;

  SpaceReserve(Disk disk) {
    this.disk = disk;
  }

  /** Creates the file once the free space is low, and deletes it once that is ample. */
  void updateFile() {
    long freeBytes = disk.getFreeBytes();
    try {
      if (freeBytes > 2 * MAX_FREE_BYTES && mayExist) {
        releaseSpace();
      } else if (freeBytes >= MIN_FREE_BYTES
          && freeBytes < MAX_FREE_BYTES
          && !disk.listFiles().contains(FILE_NAME)) {
        createFile();
      }
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot write the file {}: {}", FILE_NAME, e.getMessage());
    }
  }

  void releaseSpace() {
    disk.deleteFileIfExists(FILE_NAME);
    mayExist = false;
  }

  long getFreeBytes() {
    return disk.getFreeBytes();
  }

  private void createFile() {
    mayExist = true;
    byte[] contents = new byte[WRITE_BYTES];
    try (DiskFile file = disk.createDirectFile(FILE_NAME)) {
      for (long offset = 0; offset < SIZE_BYTES; offset += WRITE_BYTES) {
        // A file system may compress or deduplicate other contents.
        ThreadLocalRandom.current().nextBytes(contents);
        file.write(offset, ByteBuffer.wrap(contents));
      }
      file.sync();
    }
  }
}
