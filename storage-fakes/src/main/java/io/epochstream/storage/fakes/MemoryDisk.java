package io.epochstream.storage.fakes;

import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} on the heap that models power loss, for tests and the simulation. */
public final class MemoryDisk implements Disk {
  public static final long DEFAULT_FREE_BYTES = 1L << 40;

  private final TreeMap<String, MemoryFile> files = new TreeMap<>();

  /** The directory at its last sync and after each later change. A crash selects one of them. */
  private final List<Map<String, MemoryFile>> directoryVersions = new ArrayList<>();

  private long freeBytes = DEFAULT_FREE_BYTES;
  private volatile Runnable syncListener = () -> {};

  public MemoryDisk() {
    recordDirectoryVersion();
  }

  @Override
  public synchronized List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public synchronized DiskFile createFile(String name) {
    MemoryFile file = files.computeIfAbsent(name, unused -> new MemoryFile(this, new byte[0]));
    file.truncate(0);
    recordDirectoryVersion();
    return file;
  }

  @Override
  public synchronized DiskFile openFile(String name) {
    return requireFile(name, files.get(name));
  }

  @Override
  public DiskFile openDirectFile(String name) {
    return openFile(name);
  }

  @Override
  public int getBlockBytes() {
    return MIN_BLOCK_BYTES;
  }

  @Override
  public synchronized void renameFile(String sourceName, String targetName) {
    files.put(targetName, requireFile(sourceName, files.remove(sourceName)));
    recordDirectoryVersion();
  }

  @Override
  public synchronized void deleteFile(String name) {
    requireFile(name, files.remove(name));
    recordDirectoryVersion();
  }

  @Override
  public synchronized void syncDirectory() {
    notifySyncListener();
    markDirectoryDurable();
  }

  /** Makes each read of the byte at {@code offset} fail, or no read if it is negative. */
  public synchronized void setUnreadableOffset(String name, long offset) {
    requireFile(name, files.get(name)).setUnreadableOffset(offset);
  }

  /** Runs {@code listener} before each sync. If it throws, the sync has no effect. */
  public void setSyncListener(Runnable listener) {
    syncListener = listener;
  }

  void notifySyncListener() {
    syncListener.run();
  }

  private void markDirectoryDurable() {
    directoryVersions.clear();
    recordDirectoryVersion();
  }

  @Override
  public synchronized long getFreeBytes() {
    return freeBytes;
  }

  /** Sets the value that {@link #getFreeBytes} reports. Writes are not limited by it. */
  public synchronized void setFreeBytes(long freeBytes) {
    this.freeBytes = freeBytes;
  }

  /**
   * Simulates power loss. A prefix of the unsynced directory changes survives, and each unsynced
   * write is kept, dropped or torn. Files opened earlier no longer affect this disk.
   */
  public synchronized void crash(RandomGenerator random) {
    files.clear();
    directoryVersions
        .get(random.nextInt(directoryVersions.size()))
        .forEach((name, file) -> files.put(name, file.copyAfterCrash(random)));
    markDirectoryDurable();
  }

  /** Returns an independent disk on which the current contents are durable. */
  public synchronized MemoryDisk copy() {
    MemoryDisk copy = new MemoryDisk();
    files.forEach((name, file) -> copy.files.put(name, file.copy(copy)));
    copy.markDirectoryDurable();
    return copy;
  }

  private void recordDirectoryVersion() {
    directoryVersions.add(new TreeMap<>(files));
  }

  private static MemoryFile requireFile(String name, @Nullable MemoryFile file) {
    if (file == null) {
      throw new UncheckedIOException(new NoSuchFileException(name));
    }
    return file;
  }
}
