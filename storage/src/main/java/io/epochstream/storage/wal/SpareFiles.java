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

  /** A filled file only saves time, so it takes at most one part in this many of the free space. */
  private static final int MIN_FREE_SPACE_FACTOR = 16;

  /** With less free space, the store needs the space of a released segment. */
  private static final long MIN_RECYCLING_FREE_BYTES = 512L << 20;

  private static final String SUFFIX = ".spare";
  private static final String EMPTY_FILE_NAME = "empty" + SUFFIX;
  private static final int FILL_BYTES = 256 << 10;

  private final Disk disk;
  private final BlockingExecutor executor;
  private final ArrayDeque<String> names;
  private boolean creating;

  /** The segments before this position are deleted instead of recycled. */
  private long firstRecycledPosition;

  /** Whether a creation was skipped since the latest {@link #pollFileName}. */
  private boolean lacksSpace;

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
    lacksSpace = false;
    return names.poll();
  }

  /**
   * Starts to create a file of about {@code sizeBytes}, unless there is a spare one or too little
   * free space.
   */
  void ensureAvailable(long sizeBytes) {
    if (names.isEmpty() && !creating && !lacksSpace) {
      creating = true;
      executor.submit(
          () -> tryCreateFilledFile(EMPTY_FILE_NAME, sizeBytes),
          created -> {
            creating = false;
            lacksSpace = !created;
            if (created) {
              names.add(EMPTY_FILE_NAME);
            }
          });
    }
  }

  /**
   * Durably takes {@code segment} out of the log, then runs {@code callback}. Its file is kept if
   * there are fewer than {@code maxCount} spare ones, and the disk has space.
   */
  void recycleSegment(Segment segment, int maxCount, Runnable callback) {
    boolean isNeeded = names.size() < maxCount && segment.basePosition >= firstRecycledPosition;
    String spareName = segment.basePosition + SUFFIX;
    executor.submit(
        () -> {
          segment.closeFiles();
          boolean isKept = isNeeded && disk.getFreeBytes() >= MIN_RECYCLING_FREE_BYTES;
          if (isKept) {
            disk.renameFile(segment.getFileName(), spareName);
          } else {
            disk.deleteFile(segment.getFileName());
          }
          disk.syncDirectory();
          return isKept;
        },
        isKept -> {
          if (isKept && segment.basePosition < firstRecycledPosition) {
            deleteFiles(List.of(spareName));
          } else if (isKept && !names.contains(spareName)) {
            names.add(spareName);
          }
          callback.run();
        });
  }

  /** Deletes the files that may have bytes of the log before {@code position}, now and later. */
  void discardFilesBefore(long position) {
    firstRecycledPosition = position;
    List<String> used = names.stream().filter(name -> !name.equals(EMPTY_FILE_NAME)).toList();
    names.removeAll(used);
    deleteFiles(used);
  }

  private void deleteFiles(List<String> fileNames) {
    executor.submit(
        () -> {
          fileNames.forEach(disk::deleteFileIfExists);
          disk.syncDirectory();
          return true;
        },
        unused -> {});
  }

  private boolean tryCreateFilledFile(String name, long sizeBytes) {
    if (disk.getFreeBytes() / MIN_FREE_SPACE_FACTOR < sizeBytes) {
      return false;
    }
    byte[] zeros =
        new byte[(int) Disk.alignUp(Math.min(FILL_BYTES, sizeBytes), disk.getBlockBytes())];
    try (DiskFile file = disk.createDirectFile(name)) {
      for (long offset = 0; offset < sizeBytes; offset += zeros.length) {
        file.write(offset, ByteBuffer.wrap(zeros));
      }
      file.sync();
    }
    return true;
  }
}
