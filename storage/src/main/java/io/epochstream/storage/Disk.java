package io.epochstream.storage;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One flat directory. Every method blocks, is thread-safe, and reports failures as {@link
 * java.io.UncheckedIOException}.
 *
 * <p>A file's contents are durable after {@link DiskFile#sync}. Its creation, renaming or deletion
 * is durable after {@link #syncDirectory}.
 */
public interface Disk {
  /**
   * Returns a buffer that a direct file writes without a copy. {@code sizeBytes} must be a multiple
   * of {@link #getBlockBytes}.
   */
  default ByteBuffer allocateWriteBuffer(int sizeBytes) {
    return ByteBuffer.allocate(sizeBytes);
  }

  int MIN_BLOCK_BYTES = 32;

  /** Returns the names of the regular files in ascending order. */
  List<String> listFiles();

  /** Creates an empty file. An existing file with that name is truncated. */
  DiskFile createFile(String name);

  DiskFile openFile(String name);

  /**
   * Opens a file whose reads and writes bypass the page cache, where the file system supports that.
   * The offset and length of each write must be multiples of {@link #getBlockBytes}. While the file
   * is being written, it must not be read through {@link #openFile}.
   */
  DiskFile openDirectFile(String name);

  /** Combines {@link #createFile} and {@link #openDirectFile}. */
  default DiskFile createDirectFile(String name) {
    createFile(name).close();
    return openDirectFile(name);
  }

  /** Returns the alignment of direct writes: a power of two, at least {@link #MIN_BLOCK_BYTES}. */
  int getBlockBytes();

  /** Rounds {@code bytes} up to a multiple of {@code blockBytes}, which is a power of two. */
  static long alignUp(long bytes, int blockBytes) {
    return (bytes + blockBytes - 1) & -blockBytes;
  }

  /** Atomically renames a file, replacing any file called {@code targetName}. */
  void renameFile(String sourceName, String targetName);

  void deleteFile(String name);

  /** Durably deletes the file {@code name}, if there is one. */
  default void deleteFileIfExists(String name) {
    if (listFiles().contains(name)) {
      deleteFile(name);
      syncDirectory();
    }
  }

  void syncDirectory();

  long getFreeBytes();

  /**
   * Returns the contents of a small file, or null if it does not exist. Unreadable blocks are
   * zeros, so the caller must validate the contents.
   */
  default byte @Nullable [] readFile(String name) {
    if (!listFiles().contains(name)) {
      return null;
    }
    try (DiskFile file = new ZeroFillingFile(openFile(name))) {
      byte[] contents = new byte[Math.toIntExact(file.getSize())];
      file.read(0, ByteBuffer.wrap(contents));
      return contents;
    }
  }

  /** Durably copies a file's contents to {@code target}, with zeros for its unreadable blocks. */
  default void copyFile(String name, Disk target) {
    ByteBuffer buffer = ByteBuffer.allocate(1 << 20);
    try (DiskFile input = new ZeroFillingFile(openFile(name));
        DiskFile output = target.createFile(name)) {
      long size = input.getSize();
      for (long offset = 0; offset < size; offset += buffer.capacity()) {
        input.read(offset, buffer.clear().limit((int) Math.min(buffer.capacity(), size - offset)));
        output.write(offset, buffer.flip());
      }
      output.sync();
    }
  }

  /**
   * Durably creates or replaces a small file. A crash leaves either the old or the new contents.
   */
  default void replaceFile(String name, byte[] contents) {
    String temporaryName = name + ".tmp";
    try (DiskFile file = createFile(temporaryName)) {
      file.write(0, ByteBuffer.wrap(contents));
      file.sync();
    }
    renameFile(temporaryName, name);
    syncDirectory();
  }
}
