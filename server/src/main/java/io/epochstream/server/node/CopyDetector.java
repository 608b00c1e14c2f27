package io.epochstream.server.node;

import io.epochstream.replication.group.LogLoss;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;

/**
 * Detects that a data directory's files were copied or extracted since the previous start, and so
 * may be old. One file states its own inode number, modification time and birth time, of which a
 * new file changes at least one. A change of owner, a rename and a snapshot of the volume change
 * none.
 */
public final class CopyDetector {
  static final String FILE_NAME = "inode";

  private CopyDetector() {}

  /** Returns whether {@code directory} is a copy on which no node has started. Changes no file. */
  public static boolean isCopy(Path directory) throws IOException {
    return Files.isDirectory(directory)
        && detectCopy(directory, new FileDisk(directory)) == LogLoss.Cause.COPIED;
  }

  /** Returns why the log in {@code directory}, which {@code disk} reads, may be an old copy. */
  static LogLoss.Cause detectCopy(Path directory, Disk disk) throws IOException {
    byte[] contents = disk.readFile(FILE_NAME);
    if (contents == null) {
      // Releases before 0.3.0 do not write the file.
      return WriteAheadLog.listFileNames(disk).isEmpty()
          ? LogLoss.Cause.NONE
          : LogLoss.Cause.UPGRADED;
    }
    Path file = directory.resolve(FILE_NAME);
    String stored = new String(contents, StandardCharsets.UTF_8);
    String description = describeFile(file);
    // Only one of the two JVMs may report birth times.
    boolean isOriginal =
        stored.equals(description) || stored.startsWith(description + describeBirthTime(file));
    return isOriginal ? LogLoss.Cause.NONE : LogLoss.Cause.COPIED;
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
    Files.writeString(
        temporaryFile, describeFile(temporaryFile) + describeBirthTime(temporaryFile));
    Files.setLastModifiedTime(temporaryFile, time);
    try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
      channel.force(/* metaData= */ true);
    }
    disk.renameFile(temporaryName, FILE_NAME);
    disk.syncDirectory();
  }

  private static String describeFile(Path file) throws IOException {
    Object inode =
        file.getFileSystem().supportedFileAttributeViews().contains("unix")
            ? Files.getAttribute(file, "unix:ino")
            : 0;
    return inode + " " + Files.getLastModifiedTime(file) + "\n";
  }

  /** Returns "" if the platform has no birth times, where Java reports the modification time. */
  private static String describeBirthTime(Path file) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    return attributes.creationTime().equals(attributes.lastModifiedTime())
        ? ""
        : attributes.creationTime() + "\n";
  }
}
