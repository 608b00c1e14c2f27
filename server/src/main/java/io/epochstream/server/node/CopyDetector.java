package io.epochstream.server.node;

import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Arrays;

/**
 * Detects that a data directory's files were copied or extracted since the previous start, and so
 * may be old. One file states its own inode number and modification time, which such a copy
 * changes. A change of owner, a rename and a snapshot of the volume change neither.
 */
final class CopyDetector {
  static final String FILE_NAME = "inode";

  private CopyDetector() {}

  /** Returns false if {@code directory} lacks the file, as it does in releases before 0.3.0. */
  static boolean isCopy(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    return Files.exists(file) && !Arrays.equals(Files.readAllBytes(file), describeFile(file));
  }

  /** Durably replaces the file, so that a restore over {@code directory} must replace it too. */
  static void markOriginal(Path directory) throws IOException {
    FileDisk disk = new FileDisk(directory);
    String temporaryName = FILE_NAME + ".tmp";
    Path temporaryFile = directory.resolve(temporaryName);
    Files.write(temporaryFile, new byte[0]);
    FileTime time = FileTime.from(Instant.now());
    // The file system may round the time, so the description reads it back.
    Files.setLastModifiedTime(temporaryFile, time);
    Files.write(temporaryFile, describeFile(temporaryFile));
    Files.setLastModifiedTime(temporaryFile, time);
    try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
      channel.force(/* metaData= */ true);
    }
    disk.renameFile(temporaryName, FILE_NAME);
    disk.syncDirectory();
  }

  private static byte[] describeFile(Path file) throws IOException {
    Object inode =
        file.getFileSystem().supportedFileAttributeViews().contains("unix")
            ? Files.getAttribute(file, "unix:ino")
            : 0;
    return (inode + " " + Files.getLastModifiedTime(file) + "\n").getBytes(StandardCharsets.UTF_8);
  }
}
