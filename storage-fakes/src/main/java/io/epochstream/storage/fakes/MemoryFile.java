package io.epochstream.storage.fakes;

import io.epochstream.storage.DiskFile;
import io.epochstream.storage.UnreadableFileException;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** A file of a {@link MemoryDisk}: its visible contents, and an undo log since the last sync. */
final class MemoryFile implements DiskFile {
  /** Much smaller than a real sector, so that small writes tear too. */
  private static final int SECTOR_BYTES = 32;

  private final MemoryDisk disk;
  private final List<Change> unsyncedChanges = new ArrayList<>();

  /** All bytes at and above {@code size} are zero. */
  private byte[] contents;

  private int size;
  private long unreadableOffset = -1;

  /** Replaced {@code oldBytes} at {@code offset} with {@code newBytes}, and changed the size. */
  private record Change(int offset, byte[] oldBytes, byte[] newBytes, int oldSize, int newSize) {}

  MemoryFile(MemoryDisk disk, byte[] contents) {
    this.disk = disk;
    this.contents = contents;
    this.size = contents.length;
  }

  @Override
  public synchronized long getSize() {
    return size;
  }

  @Override
  public synchronized void read(long offset, ByteBuffer target) {
    long endOffset = offset + target.remaining();
    if (endOffset > size) {
      throw new UncheckedIOException(new EOFException("file ends before offset " + endOffset));
    }
    if (offset <= unreadableOffset && unreadableOffset < endOffset) {
      throw new UnreadableFileException(
          "cannot read offset " + unreadableOffset, new IOException("Input/output error"));
    }
    target.put(contents, (int) offset, target.remaining());
  }

  @Override
  public synchronized void write(long offset, ByteBuffer source) {
    byte[] bytes = new byte[source.remaining()];
    source.get(bytes);
    applyChange((int) offset, bytes, Math.max(size, Math.toIntExact(offset + bytes.length)));
  }

  @Override
  public synchronized void truncate(long newSize) {
    if (newSize < size) {
      applyChange((int) newSize, new byte[size - (int) newSize], (int) newSize);
    }
  }

  synchronized void setUnreadableOffset(long offset) {
    unreadableOffset = offset;
  }

  private void applyChange(int offset, byte[] bytes, int newSize) {
    if (newSize > contents.length) {
      contents = Arrays.copyOf(contents, Math.max(newSize, 2 * contents.length));
    }
    byte[] oldBytes = Arrays.copyOfRange(contents, offset, offset + bytes.length);
    unsyncedChanges.add(new Change(offset, oldBytes, bytes, size, newSize));
    System.arraycopy(bytes, 0, contents, offset, bytes.length);
    size = newSize;
  }

  @Override
  public synchronized void sync() {
    disk.notifySyncListener();
    unsyncedChanges.clear();
  }

  @Override
  public void close() {}

  synchronized MemoryFile copy(MemoryDisk targetDisk) {
    return new MemoryFile(targetDisk, Arrays.copyOf(contents, size));
  }

  /** Returns the synced contents plus none, all or a random subset of the unsynced sectors. */
  synchronized MemoryFile copyAfterCrash(RandomGenerator random) {
    byte[] result = contents.clone();
    int resultSize = size;
    for (int i = unsyncedChanges.size() - 1; i >= 0; i--) {
      Change change = unsyncedChanges.get(i);
      System.arraycopy(change.oldBytes, 0, result, change.offset, change.oldBytes.length);
      resultSize = change.oldSize;
    }
    double survivalProbability = random.nextInt(3) / 2.0;
    for (Change change : unsyncedChanges) {
      for (int start = 0; start < change.newBytes.length; start += SECTOR_BYTES) {
        if (random.nextDouble() < survivalProbability) {
          int length = Math.min(SECTOR_BYTES, change.newBytes.length - start);
          System.arraycopy(change.newBytes, start, result, change.offset + start, length);
          resultSize =
              Math.min(change.newSize, Math.max(resultSize, change.offset + start + length));
        }
      }
    }
    return new MemoryFile(disk, Arrays.copyOf(result, resultSize));
  }
}
