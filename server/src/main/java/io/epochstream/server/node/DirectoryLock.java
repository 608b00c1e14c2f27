package io.epochstream.server.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Excludes other nodes from a directory, in this process and in others.
 *
 * <p>A process loses its POSIX lock when it closes <em>any</em> descriptor of the file. So a second
 * node in this process must be refused before it opens the file.
 */
final class DirectoryLock implements Closeable {
  /** By real path. Guarded by the class. */
  private static final Map<Path, DirectoryLock> HELD_LOCKS = new HashMap<>();

  private final Path realPath;
  private final FileChannel file;

  private DirectoryLock(Path realPath) {
    this.realPath = realPath;
    Path path = realPath.resolve("lock");
    try {
      file = FileChannel.open(path, CREATE, WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open " + path + ": " + e, e);
    }
  }

  static synchronized DirectoryLock acquire(String option, Path directory) throws IOException {
    Path realPath = directory.toRealPath();
    if (HELD_LOCKS.containsKey(realPath)) {
      throw new IOException(
          "%s %s is in use by this process; specify another directory"
              .formatted(option, directory));
    }
    DirectoryLock lock = new DirectoryLock(realPath);
    boolean isAcquired;
    try {
      isAcquired = lock.file.tryLock() != null;
    } catch (IOException e) {
      lock.close();
      throw new UncheckedIOException("cannot lock " + directory + ": " + e, e);
    }
    if (!isAcquired) {
      lock.close();
      throw new IOException(
          "%s %s is in use by another process; stop that node, or specify another directory"
              .formatted(option, directory));
    }
    HELD_LOCKS.put(realPath, lock);
    return lock;
  }

  @Override
  public void close() throws IOException {
    synchronized (DirectoryLock.class) {
      HELD_LOCKS.remove(realPath, this);
      file.close();
    }
  }
}
