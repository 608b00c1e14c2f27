package io.epochstream.server.node;

import static io.epochstream.server.salvage.SalvageFiles.LOG_KEPT_FILE_NAME;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * The subdirectory {@code quarantine/} of a data directory, which keeps damaged logs and stores.
 * Each of its entries holds a store, a file with the reason, and the log unless that was intact.
 * All methods block, and require the data directory's lock.
 */
final class Quarantine {
  private static final String INCOMPLETE_SUFFIX = ".incomplete";

  private static final String RETAINED_FILE_NAME = "retained";

  private final Path dataDirectory;
  private final Path path;

  /** Why an entry exists. Its name is the kind in lower case, a hyphen and a rising number. */
  enum Kind {
    DAMAGED,
    /** A damaged entry that the salvage of an earlier release has read. */
    SALVAGED,
    /** The files that such a salvage has replaced. */
    REPLACED;

    String getPrefix() {
      return Ascii.toLowerCase(name()) + "-";
    }
  }

  Quarantine(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    path = dataDirectory.resolve("quarantine");
  }

  Path getPath() {
    return path;
  }

  List<Path> listEntries() {
    try {
      return Files.isDirectory(path)
          ? ImmutableList.sortedCopyOf(MoreFiles.listFiles(path))
          : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the entries of {@code kind}, oldest first. */
  List<Path> listEntries(Kind kind) {
    return listEntries().stream()
        .filter(entry -> entry.getFileName().toString().startsWith(kind.getPrefix()))
        .toList();
  }

  /** Returns the entries of all kinds, without any other files that an operator has put here. */
  List<Path> listNewestFirst() {
    return Arrays.stream(Kind.values())
        .flatMap(kind -> listEntries(kind).stream())
        .filter(Files::isDirectory)
        .sorted(Comparator.comparingInt(Quarantine::parseNumber).reversed())
        .toList();
  }

  private static int parseNumber(Path entry) {
    String digits = CharMatcher.inRange('0', '9').retainFrom(entry.getFileName().toString());
    return Objects.requireNonNullElse(Ints.tryParse(digits), 0);
  }

  /** Moves the log and the store, which must be closed, to a new entry and returns it. */
  Path addEntry(Kind kind, String reason) throws IOException {
    return completeEntry(createEntry(kind, reason));
  }

  /** Like {@link #addEntry}, for only a damaged store. */
  Path addStoreEntry(String reason) throws IOException {
    Path entry = createEntry(Kind.DAMAGED, reason);
    new FileDisk(entry).replaceFile(LOG_KEPT_FILE_NAME, new byte[0]);
    return completeEntry(entry);
  }

  /** Returns whether an entry may hold the only copy of an acknowledged write. */
  boolean mayHoldLastCopy() {
    return !listEntries().stream().allMatch(Quarantine::isLogKept);
  }

  private static boolean isLogKept(Path entry) {
    return Files.exists(entry.resolve(LOG_KEPT_FILE_NAME));
  }

  private Path createEntry(Kind kind, String reason) {
    int number = 1 + listEntries().stream().mapToInt(Quarantine::parseNumber).max().orElse(0);
    Path entry =
        path.resolve(
            String.format(Locale.ROOT, "%s%04d%s", kind.getPrefix(), number, INCOMPLETE_SUFFIX));
    new FileDisk(entry).replaceFile("reason.txt", (reason + "\n").getBytes(UTF_8));
    return entry;
  }

  /** Finishes an {@link #addEntry} that a crash interrupted, so that no part of a log remains. */
  void completeEntries() throws IOException {
    for (Path entry : listEntries()) {
      if (entry.toString().endsWith(INCOMPLETE_SUFFIX)) {
        completeEntry(entry);
      }
    }
  }

  void markSalvaged(Path entry) throws IOException {
    renameEntry(
        entry,
        entry
            .getFileName()
            .toString()
            .replace(Kind.DAMAGED.getPrefix(), Kind.SALVAGED.getPrefix()));
  }

  /** Leaves the deletion of all entries to an operator, if there are any. */
  void retainEntries() {
    if (!listNewestFirst().isEmpty() && !isRetained()) {
      new FileDisk(path)
          .replaceFile(RETAINED_FILE_NAME, "read by 'cluster rebuild'\n".getBytes(UTF_8));
    }
  }

  boolean isRetained() {
    return Files.exists(path.resolve(RETAINED_FILE_NAME));
  }

  /**
   * Deletes the entries of {@link Kind#DAMAGED}. Only an operator deletes the others, or retained
   * ones.
   */
  void deleteDamagedEntries() {
    if (isRetained()) {
      return;
    }
    try {
      for (Path entry : listEntries(Kind.DAMAGED)) {
        MoreFiles.deleteRecursively(entry, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path completeEntry(Path entry) throws IOException {
    // The identity names the stamps that the files may have, and a later start drops them.
    byte[] identity = new FileDisk(dataDirectory).readFile(NodeIdentity.FILE_NAME);
    var entryDisk = new FileDisk(entry);
    if (identity != null && !hasValidIdentity(entryDisk)) {
      entryDisk.replaceFile(NodeIdentity.FILE_NAME, identity);
    }
    DataDirectory.moveStore(dataDirectory, entry);
    if (!isLogKept(entry)) {
      DataDirectory.moveLog(dataDirectory, entry);
    }
    return renameEntry(entry, MoreFiles.getNameWithoutExtension(entry));
  }

  static boolean hasValidIdentity(Disk entryDisk) {
    try {
      return NodeIdentity.readFrom(entryDisk) != null;
    } catch (IllegalStateException e) {
      // The checksum does not cover formatVersion.
      return false;
    }
  }

  private Path renameEntry(Path entry, String name) throws IOException {
    Path renamed = Files.move(entry, path.resolve(name));
    new FileDisk(path).syncDirectory();
    return renamed;
  }
}
