package io.epochstream.testkit.fault;

import com.google.common.collect.Iterables;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Delays syncs, and keeps each write in the memory of the process until its file is synced, so that
 * SIGKILL loses it as a power loss would. Reading an unsynced range, truncating and closing write
 * the file back early, as an operating system may. Directory changes take effect at once.
 */
record FaultInjectingDisk(Disk delegate, Supplier<NodeFaults> faults) implements Disk {
  @Override
  public List<String> listFiles() {
    return delegate.listFiles();
  }

  @Override
  public DiskFile createFile(String name) {
    return new WriteBackFile(delegate.createFile(name), faults);
  }

  @Override
  public DiskFile openFile(String name) {
    return new WriteBackFile(delegate.openFile(name), faults);
  }

  @Override
  public DiskFile openDirectFile(String name) {
    return new WriteBackFile(delegate.openDirectFile(name), faults);
  }

  @Override
  public int getBlockBytes() {
    return delegate.getBlockBytes();
  }

  @Override
  public void renameFile(String sourceName, String targetName) {
    delegate.renameFile(sourceName, targetName);
  }

  @Override
  public void deleteFile(String name) {
    delegate.deleteFile(name);
  }

  @Override
  public void syncDirectory() {
    faults.get().sleepForSyncDelay();
    delegate.syncDirectory();
  }

  @Override
  public long getFreeBytes() {
    return delegate.getFreeBytes();
  }

  /** Pooled, because a heap copy would cause collections that a production node does not have. */
  private record UnsyncedWrite(long offset, ByteBuf bytes) {
    long getEndOffset() {
      return offset + bytes.readableBytes();
    }
  }

  private static final class WriteBackFile implements DiskFile {
    private final DiskFile file;
    private final Supplier<NodeFaults> faults;
    private final List<UnsyncedWrite> writes = new ArrayList<>();

    WriteBackFile(DiskFile file, Supplier<NodeFaults> faults) {
      this.file = file;
      this.faults = faults;
    }

    @Override
    public synchronized long getSize() {
      return writes.stream()
          .mapToLong(UnsyncedWrite::getEndOffset)
          .reduce(file.getSize(), Math::max);
    }

    @Override
    public void read(long offset, ByteBuffer target) {
      synchronized (this) {
        if (writes.stream()
            .anyMatch(
                write ->
                    write.offset < offset + target.remaining() && offset < write.getEndOffset())) {
          writeBack();
        }
      }
      file.read(offset, target);
    }

    @Override
    public synchronized void write(long offset, ByteBuffer source) {
      ByteBuf bytes =
          PooledByteBufAllocator.DEFAULT.directBuffer(source.remaining()).writeBytes(source);
      UnsyncedWrite write = new UnsyncedWrite(offset, bytes);
      // A file that is overwritten and never synced would otherwise fill the heap.
      UnsyncedWrite last = Iterables.getLast(writes, null);
      if (last != null && last.offset == offset && last.getEndOffset() == write.getEndOffset()) {
        writes.remove(writes.size() - 1).bytes.release();
      }
      writes.add(write);
    }

    @Override
    public void truncate(long size) {
      writeBack();
      file.truncate(size);
    }

    @Override
    public void sync() {
      faults.get().sleepForSyncDelay();
      writeBack();
      file.sync();
    }

    @Override
    public void close() {
      try (file) {
        writeBack();
      }
    }

    private synchronized void writeBack() {
      for (UnsyncedWrite write : writes) {
        file.write(write.offset, write.bytes.nioBuffer());
      }
      writes.forEach(write -> write.bytes.release());
      writes.clear();
    }
  }
}
