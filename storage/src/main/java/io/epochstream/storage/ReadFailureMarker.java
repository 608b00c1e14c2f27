package io.epochstream.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A file that makes the next start read the part of a store in which an I/O error occurred. The
 * error counts as corruption only if it occurs again, since it may have been transient.
 */
public final class ReadFailureMarker {
  /** Stands for all of RocksDB's files, because its errors have no field for a file name. */
  static final String INDEX_FILES = "index";

  private static final String FILE_NAME = "UNREADABLE";
  private static final Pattern INDEX_FILE_NAME =
      Pattern.compile("CURRENT|IDENTITY|(MANIFEST|OPTIONS)-[0-9]+|[0-9]+\\.(sst|log)");
  private static final int READ_BYTES = 1 << 20;

  private ReadFailureMarker() {}

  /** Writes the marker if the disk allows it, and returns {@code exception}. */
  public static UncheckedIOException recordFailure(
      Disk disk, String fileName, UncheckedIOException exception) {
    try {
      disk.replaceFile(FILE_NAME, fileName.getBytes(UTF_8));
    } catch (UncheckedIOException e) {
      exception.addSuppressed(e);
    }
    return exception;
  }

  /** Throws {@link CorruptStorageException} if a marked file is still unreadable. */
  public static void checkMarkedFiles(Disk disk) {
    byte[] marker = disk.readFile(FILE_NAME);
    if (marker == null) {
      return;
    }
    String markedName = new String(marker, UTF_8);
    List<String> names =
        disk.listFiles().stream()
            .filter(
                markedName.equals(INDEX_FILES)
                    ? INDEX_FILE_NAME.asMatchPredicate()
                    : markedName::equals)
            .toList();
    names.forEach(name -> checkReadable(disk, name));
    disk.deleteFile(FILE_NAME);
  }

  private static void checkReadable(Disk disk, String name) {
    ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
    try (DiskFile file = disk.openFile(name)) {
      long size = file.getSize();
      for (long offset = 0; offset < size; offset += READ_BYTES) {
        file.read(offset, buffer.clear().limit((int) Math.min(READ_BYTES, size - offset)));
      }
    } catch (UnreadableFileException e) {
      throw new CorruptStorageException(
          "store file " + name + " is unreadable: " + e.getMessage(), e);
    }
  }
}
