package io.epochstream.storage.wal;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Files that wait to become log segments. Overwriting a file changes no file system metadata, which
 * halves the time and the CPU of an fsync. Owned by the loop.
 */
final class SpareFiles {
  /**
   * A faster log gets no filled files: they double its disk traffic, and save little beside blocks
   * that large.
   */
  static final int MAX_FILL_BYTES_PER_SECOND = 48 << 20;

  private static final String SUFFIX = ".spare";
  private static final int FILL_BYTES = 256 << 10;

  private final Disk disk;
  private final BlockingExecutor executor;
  private final ArrayDeque<String> names;
  private boolean creating;

  /** Adopts the spare files on {@code disk}. Blocks. */
  SpareFiles(Disk disk, BlockingExecutor executor) {
    this.disk = disk;
    this.executor = executor;
    names = new ArrayDeque<>(listFileNames(disk));
  }

  static List<String> listFileNames(Disk disk) {
    return disk.listFiles().stream().filter(name -> name.endsWith(SUFFIX)).toList();
  }

  /** Hands over a spare file, or returns null if there is none. */
  @Nullable String pollFileName() {
    return names.poll();
  }

  /** Starts to create a file of about {@code sizeBytes}, unless there is a spare one. */
  void ensureAvailable(long sizeBytes) {
    if (names.isEmpty() && !creating) {
      creating = true;
      executor.submit(
          () -> createFilledFile("empty" + SUFFIX, sizeBytes),
          name -> {
            creating = false;
            names.add(name);
          });
    }
  }

  /**
   * Durably takes {@code segment} out of the log, then runs {@code callback}. Its file is kept if
   * there are fewer than {@code maxCount} spare ones.
   */
  void recycleSegment(Segment segment, int maxCount, Runnable callback) {
    boolean isKept = names.size() < maxCount;
    String spareName = segment.basePosition + SUFFIX;
    executor.submit(
        () -> {
          segment.closeFiles();
          if (isKept) {
            disk.renameFile(segment.getFileName(), spareName);
          } else {
            disk.deleteFile(segment.getFileName());
          }
          disk.syncDirectory();
          return spareName;
        },
        name -> {
          if (isKept && !names.contains(name)) {
            names.add(name);
          }
          callback.run();
        });
  }

  private String createFilledFile(String name, long sizeBytes) {
    byte[] zeros =
        new byte[(int) Disk.alignUp(Math.min(FILL_BYTES, sizeBytes), disk.getBlockBytes())];
    try (DiskFile file = disk.createDirectFile(name)) {
      for (long offset = 0; offset < sizeBytes; offset += zeros.length) {
        file.write(offset, ByteBuffer.wrap(zeros));
      }
      file.sync();
    }
    return name;
  }
}
