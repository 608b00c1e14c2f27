package io.epochstream.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** A {@link Disk} in a directory of the local file system. */
public final class FileDisk implements Disk {
  private final Path directory;

  /** Durably creates {@code directory} and its missing parents. */
  public FileDisk(Path directory) {
    this.directory = directory.toAbsolutePath();
    createDirectories(this.directory);
  }

  static void createDirectories(Path directory) {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      runIo("create directory", directory, () -> Files.createDirectories(directory));
      forceDirectory(parent);
    }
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

  private DiskFile openChannel(String name, OpenOption... options) {
    Path path = directory.resolve(name);
    return new ChannelFile(path, callIo("open", path, () -> FileChannel.open(path, options)));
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

  private record ChannelFile(Path path, FileChannel channel) implements DiskFile {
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
              if (channel.read(target, bufferOffset + target.position()) < 0) {
                throw new EOFException(
                    "file ends before offset " + (bufferOffset + target.limit()));
              }
            }
          });
    }

    @Override
    public void write(long offset, ByteBuffer source) {
      long bufferOffset = offset - source.position();
      runIo(
          "write",
          path,
          () -> {
            while (source.hasRemaining()) {
              channel.write(source, bufferOffset + source.position());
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
