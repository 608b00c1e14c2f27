package io.epochstream.storage.object;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One file per object, in a directory that several processes or machines may share. */
public final class FileObjectStore implements ObjectStore {
  private static final String TEMPORARY_DIRECTORY = ".tmp";

  /** The JDK keeps a native buffer of the largest transfer for each thread. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private static final int MIN_PAGE_KEYS = 10_000;

  private final Path root;
  private volatile boolean hasSeenContents;

  /** The first write creates {@code root}, unless {@code isUsed} says that it has had contents. */
  public FileObjectStore(Path root, boolean isUsed) {
    hasSeenContents = isUsed;
    this.root = root.toAbsolutePath();
  }

  @Override
  public void putObject(String key, byte[] contents) {
    writeObject(key, contents, /* replaces= */ true);
  }

  @Override
  public void putObjectIfAbsent(String key, byte[] contents) {
    writeObject(key, contents, /* replaces= */ false);
  }

  private void writeObject(String key, byte[] contents, boolean replaces) {
    Path target = root.resolve(key);
    Path directory = requireNonNull(target.getParent());
    Path temporaryDirectory = root.resolve(TEMPORARY_DIRECTORY);
    Path temporaryFile = temporaryDirectory.resolve(UUID.randomUUID().toString());
    try {
      checkRoot();
      createDirectory(temporaryDirectory);
      hasSeenContents = true;
      createDirectory(directory);
      try {
        writeFile(temporaryFile, contents);
        if (replaces) {
          Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
        } else {
          linkIfAbsent(target, temporaryFile);
        }
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
      syncDirectory(directory);
    } catch (IOException e) {
      throw createFailure("write", key, e);
    }
  }

  private static void writeFile(Path file, byte[] contents) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
      for (int offset = 0; offset < contents.length; ) {
        int length = Math.min(MAX_TRANSFER_BYTES, contents.length - offset);
        offset += channel.write(ByteBuffer.wrap(contents, offset, length));
      }
      channel.force(true);
    }
  }

  private static void linkIfAbsent(Path target, Path source) throws IOException {
    try {
      Files.createLink(target, source);
    } catch (FileAlreadyExistsException e) {
      // The existing object stays.
    }
  }

  private static void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      createDirectory(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  @Override
  public void deleteAbandonedWrites(Duration maxAge) {
    long limitMs = System.currentTimeMillis() - maxAge.toMillis();
    try (Stream<Path> files = Files.list(root.resolve(TEMPORARY_DIRECTORY))) {
      for (Path file : files.toList()) {
        if (file.toFile().lastModified() < limitMs) {
          Files.deleteIfExists(file);
        }
      }
    } catch (NoSuchFileException e) {
      // Nothing was written yet.
    } catch (IOException e) {
      throw createFailure("clean", TEMPORARY_DIRECTORY, e);
    }
  }

  /**
   * A root that disappears or becomes empty, as if its volume is unmounted, is an outage and not an
   * empty store.
   */
  private void checkRoot() throws IOException {
    boolean mustExist = hasSeenContents;
    if (Files.isDirectory(root.resolve(TEMPORARY_DIRECTORY)) || hasEntries(root)) {
      hasSeenContents = true;
    } else if (mustExist) {
      throw new NoSuchFileException(
          root.toString(),
          null,
          "the directory is absent or empty; mount its volume, or create its subdirectory .tmp to start a new backup there");
    }
  }

  private static boolean hasEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.findAny().isPresent();
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  @Override
  public byte @Nullable [] getObject(String key) {
    return getObjectRange(key, 0, Integer.MAX_VALUE);
  }

  @Override
  public byte @Nullable [] getObjectRange(String key, int position, int length) {
    try {
      checkRoot();
      try (SeekableByteChannel file = Files.newByteChannel(root.resolve(key))) {
        return Channels.newInputStream(file.position(position)).readNBytes(length);
      } catch (NoSuchFileException e) {
        checkRoot();
        return null;
      }
    } catch (IOException e) {
      throw createFailure("read", key, e);
    }
  }

  /** A directory has no order, so a result has all keys of the directories that it reaches. */
  @Override
  public List<String> listNextKeys(String prefix, String startAfter) {
    List<String> keys = new ArrayList<>();
    try {
      addKeys(prefix, startAfter, keys);
      checkRoot();
    } catch (IOException e) {
      throw createFailure("list", prefix, e);
    }
    return keys;
  }

  /** Returns false if it has omitted a subdirectory, because {@code keys} is long enough. */
  private boolean addKeys(String prefix, String startAfter, List<String> keys) throws IOException {
    List<String> entries = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(root.resolve(prefix))) {
      for (Path file : files) {
        String key = prefix + file.getFileName();
        boolean mayFollow = startAfter.startsWith(key) || key.compareTo(startAfter) > 0;
        // NFS renames an open file to ".nfsN" instead of deleting it.
        if (mayFollow && !key.contains("/.")) {
          entries.add(isDirectory(file) ? key + "/" : key);
        }
      }
    } catch (NoSuchFileException e) {
      return true;
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
    entries.sort(null);
    for (String entry : entries) {
      if (!entry.endsWith("/")) {
        if (entry.compareTo(startAfter) > 0) {
          keys.add(entry);
        }
      } else if (keys.size() >= MIN_PAGE_KEYS || !addKeys(entry, startAfter, keys)) {
        return false;
      }
    }
    return true;
  }

  /** Unlike {@link Files#isDirectory}, it reports a failure. */
  private static boolean isDirectory(Path file) throws IOException {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class).isDirectory();
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  @Override
  public void deleteObjects(List<String> keys) {
    for (String key : keys) {
      try {
        checkRoot();
        Files.deleteIfExists(root.resolve(key));
      } catch (IOException e) {
        throw createFailure("delete", key, e);
      }
    }
  }

  private UncheckedIOException createFailure(String action, String key, IOException cause) {
    return new UncheckedIOException(
        "cannot %s %s: %s".formatted(action, root.resolve(key), cause), cause);
  }
}
