package io.epochstream.server.node;

import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import io.epochstream.storage.Disk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates huge pages just ahead of a quickly growing ZGC heap, on its own thread. The event loops
 * otherwise take a page fault for each 4 KiB of growth. See journal/heap-size.md.
 *
 * <p>ZGC's heap is a sparse memory file, which it commits from the lowest offset. This class maps
 * the next part of that file read-only, so it cannot change the heap's content. It needs {@code
 * MADV_COLLAPSE} of Linux 6.1, and does nothing if {@code shmem_enabled} is {@code deny}.
 */
final class HeapPrefaulter {
  private static final Logger LOG = LoggerFactory.getLogger(HeapPrefaulter.class);

  /** An idle node's heap is smaller than this. */
  static final long MIN_HEAP_BYTES = 256L << 20;

  private static final long PAGE_BYTES = 2 << 20;

  /** Keeps a loop from waiting for a page that this low-priority thread has locked. */
  private static final long MIN_LOOKAHEAD_BYTES = 16L << 20;

  /** Also the most memory that stays allocated without ever becoming heap. */
  private static final long MAX_LOOKAHEAD_BYTES = 64L << 20;

  private static final long MIN_POLL_MS = 20;
  private static final long MAX_POLL_MS = 320;

  /**
   * What the same growth costs in small pages. A huge page costs four times as much in a VM that
   * returns its free huge pages to the host.
   */
  private static final long MAX_PAGE_CPU_NANOS = 2_000_000;

  /** The growth that is left to small pages after a failed or expensive huge page. */
  private static final long SKIPPED_BYTES = 64L << 20;

  private static final int PROT_NONE = 0;
  private static final int PROT_READ = 1;
  private static final int MAP_SHARED_FIXED = 0x11;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final long MAP_FAILED = -1;
  private static final int MADV_POPULATE_READ = 22;
  private static final int MADV_COLLAPSE = 25;

  private final Libc libc = Native.load(Platform.C_LIBRARY_NAME, Libc.class);
  private final int descriptor;

  /** One aligned page of address space, which this object owns for the life of the process. */
  private final long windowAddress;

  /** ZGC exists only on 64-bit systems, so addresses and sizes are longs. */
  private interface Libc extends Library {
    long mmap(long address, long length, int protection, int flags, int descriptor, long offset);

    int madvise(long address, long length, int advice);
  }

  private HeapPrefaulter(int descriptor) throws IOException {
    this.descriptor = descriptor;
    long address = libc.mmap(0, 2 * PAGE_BYTES, PROT_NONE, MAP_PRIVATE_ANONYMOUS, -1, 0);
    windowAddress = Disk.alignUp(checkMapping(address), (int) PAGE_BYTES);
  }

  /** Starts a daemon thread. It ends at once if the heap is no memory file of Linux. */
  static void start() {
    Thread thread = new Thread(HeapPrefaulter::runThread, "heap-prefault");
    thread.setDaemon(true);
    thread.start();
  }

  private static void runThread() {
    try {
      new HeapPrefaulter(findHeapDescriptor()).followGrowth();
    } catch (IOException | InterruptedException | LinkageError e) {
      LOG.debug("Cannot allocate huge pages for the heap", e);
    }
  }

  private static int findHeapDescriptor() throws IOException {
    try (DirectoryStream<Path> links = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path link : links) {
        // The JVM opens the heap before any descriptor that another thread might close meanwhile.
        if (Files.readSymbolicLink(link).toString().startsWith("/memfd:java_heap ")) {
          return Integer.parseInt(link.getFileName().toString());
        }
      }
    }
    throw new NoSuchFileException("memfd:java_heap");
  }

  private void followGrowth() throws IOException, InterruptedException {
    Runtime runtime = Runtime.getRuntime();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long offset = 0;
    long pollMs = MIN_POLL_MS;
    while (offset < runtime.maxMemory()) {
      long committedBytes = runtime.totalMemory();
      offset =
          Math.max(offset, Disk.alignUp(committedBytes + MIN_LOOKAHEAD_BYTES, (int) PAGE_BYTES));
      if (offset < committedBytes + MAX_LOOKAHEAD_BYTES) {
        long startNanos = threads.getCurrentThreadCpuTime();
        boolean beneficial =
            tryAllocatePage(offset)
                && threads.getCurrentThreadCpuTime() - startNanos < MAX_PAGE_CPU_NANOS;
        offset += beneficial ? PAGE_BYTES : SKIPPED_BYTES;
        pollMs = MIN_POLL_MS;
      } else {
        Thread.sleep(pollMs);
        pollMs = Math.min(MAX_POLL_MS, pollMs + MIN_POLL_MS);
      }
    }
  }

  /** Fails without a free huge page, and beyond the maximum heap size. */
  private boolean tryAllocatePage(long offset) throws IOException {
    checkMapping(
        libc.mmap(windowAddress, PAGE_BYTES, PROT_READ, MAP_SHARED_FIXED, descriptor, offset));
    // The kernel collapses only a range that has at least one page.
    return libc.madvise(windowAddress, 1, MADV_POPULATE_READ) == 0
        && libc.madvise(windowAddress, PAGE_BYTES, MADV_COLLAPSE) == 0;
  }

  private static long checkMapping(long address) throws IOException {
    if (address == MAP_FAILED) {
      throw new IOException("mmap failed with errno " + Native.getLastError());
    }
    return address;
  }
}
