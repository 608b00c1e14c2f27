package io.epochstream.storage.segment;

import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps recently read segment files open. A read has exclusive use of its handle, so no handle is
 * closed during a read. Thread-safe.
 */
final class FileHandlePool implements AutoCloseable {
  static final int MAX_IDLE_HANDLES = 32;

  private final Disk disk;

  /** The most recently used handle is first. */
  private final ArrayDeque<Handle> idleHandles = new ArrayDeque<>();

  private boolean closed;

  private record Handle(int segmentId, boolean direct, DiskFile file) {}

  FileHandlePool(Disk disk) {
    this.disk = disk;
  }

  /**
   * Returns the stored bytes of a block, in a {@link ReadBuffer}. A {@code direct} read bypasses
   * the page cache.
   */
  ByteBuffer readBlock(BlockAddress address, boolean direct) {
    Handle handle = pollHandle(address.segmentId(), direct);
    if (handle == null) {
      String name = SegmentFiles.getFileName(address.segmentId());
      handle =
          new Handle(
              address.segmentId(),
              direct,
              direct ? disk.openDirectFile(name) : disk.openFile(name));
    }
    ByteBuffer block = ReadBuffer.acquireStored(address.sizeBytes());
    try {
      handle.file().read(address.offset(), block);
    } catch (RuntimeException e) {
      handle.file().close();
      throw e;
    }
    releaseHandle(handle);
    return block.flip();
  }

  /** Must precede the deletion of a segment, because an open file keeps its disk space. */
  synchronized void closeIdleHandles() {
    trimIdleHandles(0);
  }

  @Override
  public synchronized void close() {
    closed = true;
    closeIdleHandles();
  }

  private synchronized @Nullable Handle pollHandle(int segmentId, boolean direct) {
    for (Iterator<Handle> handles = idleHandles.iterator(); handles.hasNext(); ) {
      Handle handle = handles.next();
      if (handle.segmentId() == segmentId && handle.direct() == direct) {
        handles.remove();
        return handle;
      }
    }
    return null;
  }

  private synchronized void releaseHandle(Handle handle) {
    idleHandles.addFirst(handle);
    trimIdleHandles(closed ? 0 : MAX_IDLE_HANDLES);
  }

  private void trimIdleHandles(int maxCount) {
    while (idleHandles.size() > maxCount) {
      idleHandles.removeLast().file().close();
    }
  }
}
