package io.epochstream.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Disk} in a directory of the local file system. */
public final class FileDisk implements Disk {
  private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);
  private static final int MAX_READ_FAILURES = 2;

  private final Path directory;
  private volatile boolean directIoSupported;

  /** Durably creates {@code directory} and its missing parents. */
  public FileDisk(Path directory) {
    this.directory = directory.toAbsolutePath();
    createDirectories(this.directory);
    long blockBytes =
        callIo("inspect", directory, () -> Files.getFileStore(directory).getBlockSize());
    directIoSupported = DirectIo.BLOCK_BYTES % blockBytes == 0;
  }

  static void createDirectories(Path directory) {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      runIo("create directory", directory, () -> Files.createDirectories(directory));
      forceDirectory(parent);
    }
  }

  /**
   * Makes the directory's own entry and those of its parents durable, which whoever created them
   * may not have done. It skips a parent that this process may not open.
   */
  public void syncParents() {
    runIo(
        "sync the parents of",
        directory,
        () -> {
          Path realDirectory = directory.toRealPath();
          FileStore fileStore = Files.getFileStore(realDirectory);
          for (Path parent = realDirectory.getParent();
              parent != null && Files.getFileStore(parent).equals(fileStore);
              parent = parent.getParent()) {
            if (Files.isReadable(parent)) {
              forceDirectory(parent);
            }
          }
        });
  }

  @Override
  public List<String> listFiles() {
    return callIo(
        "list",
        directory,
        () -> {
          try (Stream<Path> paths = Files.list(directory)) {
            return paths
                .filter(Files::isRegularFile)
                .map(path -> path.getFileName().toString())
                .sorted()
                .toList();
          }
        });
  }

  @Override
  public DiskFile createFile(String name) {
    return openChannel(name, READ, WRITE, CREATE, TRUNCATE_EXISTING);
  }

  @Override
  public DiskFile openFile(String name) {
    return openChannel(name, READ, WRITE);
  }

  @Override
  public DiskFile openDirectFile(String name) {
    Path path = directory.resolve(name);
    if (!directIoSupported) {
      return openFile(name);
    }
    try {
      return new ChannelFile(
          path, FileChannel.open(path, READ, WRITE, ExtendedOpenOption.DIRECT), true);
    } catch (IOException | UnsupportedOperationException e) {
      DiskFile file = openFile(name);
      LOG.info(
          "Using the page cache in {}, because direct I/O failed: {}", directory, e.toString());
      directIoSupported = false;
      return file;
    }
  }

  @Override
  public ByteBuffer allocateWriteBuffer(int sizeBytes) {
    return DirectIo.allocateAligned(sizeBytes);
  }

  @Override
  public int getBlockBytes() {
    return DirectIo.BLOCK_BYTES;
  }

  private DiskFile openChannel(String name, OpenOption... options) {
    Path path = directory.resolve(name);
    return new ChannelFile(
        path, callIo("open", path, () -> FileChannel.open(path, options)), false);
  }

  @Override
  public void renameFile(String sourceName, String targetName) {
    Path source = directory.resolve(sourceName);
    runIo(
        "rename",
        source,
        () -> Files.move(source, directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void deleteFile(String name) {
    Path path = directory.resolve(name);
    runIo("delete", path, () -> Files.delete(path));
  }

  @Override
  public void syncDirectory() {
    forceDirectory(directory);
  }

  private static void forceDirectory(Path directory) {
    runIo(
        "sync",
        directory,
        () -> {
          try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
          }
        });
  }

  @Override
  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  private static <T> T callIo(String verb, Path path, IoSupplier<T> operation) {
    try {
      return operation.get();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot " + verb + " " + path + ": " + e, e);
    }
  }

  private static void runIo(String verb, Path path, IoAction action) {
    callIo(
        verb,
        path,
        () -> {
          action.run();
          return true;
        });
  }

  private interface IoSupplier<T> {
    T get() throws IOException;
  }

  private interface IoAction {
    void run() throws IOException;
  }

  private record ChannelFile(Path path, FileChannel channel, boolean isDirect) implements DiskFile {
    @Override
    public long getSize() {
      return callIo("get the size of", path, channel::size);
    }

    @Override
    public void read(long offset, ByteBuffer target) {
      long bufferOffset = offset - target.position();
      runIo(
          "read",
          path,
          () -> {
            while (target.hasRemaining()) {
              long position = bufferOffset + target.position();
              if (readWithRetry(target, position) < 0) {
                throw new EOFException(
                    "file ends before offset " + (bufferOffset + target.limit()));
              }
            }
          });
    }

    private int readWithRetry(ByteBuffer target, long position) throws ClosedChannelException {
      for (int failureCount = 1; ; failureCount++) {
        try {
          return isDirect
              ? DirectIo.readBytes(channel, target, position)
              : channel.read(target, position);
        } catch (ClosedChannelException e) {
          throw e;
        } catch (IOException e) {
          if (failureCount == MAX_READ_FAILURES) {
            throw new UnreadableFileException(
                "cannot read " + path + " at offset " + position + ": " + e, e);
          }
        }
      }
    }

    @Override
    public void write(long offset, ByteBuffer source) {
      long bufferOffset = offset - source.position();
      runIo(
          "write",
          path,
          () -> {
            while (source.hasRemaining()) {
              long position = bufferOffset + source.position();
              if (isDirect) {
                DirectIo.writeBytes(channel, source, position);
              } else {
                channel.write(source, position);
              }
            }
          });
    }

    @Override
    public void truncate(long size) {
      runIo("truncate", path, () -> channel.truncate(size));
    }

    @Override
    public void sync() {
      runIo("sync", path, () -> channel.force(false));
    }

    @Override
    public void close() {
      runIo("close", path, channel::close);
    }
  }
}
