package io.epochstream.runtime.netty;

import com.google.common.primitives.Ints;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides a node's limit on open files between its store, its other files and its sockets. See
 * journal/reader-balancing.md.
 */
public record DescriptorBudget(int maxDescriptorCount) {
  public static final DescriptorBudget PROCESS = new DescriptorBudget(readLimit());

  /** Two for each segment of 4 GiB of log, 50 for record segments, and 144 for the JVM. */
  private static final int OTHER_FILE_COUNT = 450;

  private static int readLimit() {
    long limit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : -1;
    return limit <= 0 ? Integer.MAX_VALUE : Ints.saturatedCast(limit);
  }

  /** Returns how many files the store's index may keep open. It reopens others on demand. */
  public int getMaxIndexFileCount() {
    return Ints.constrainToRange(maxDescriptorCount / 80, 256, 1024);
  }

  /** Returns the limit on accepted and outgoing sockets together. */
  public int getMaxSocketCount() {
    int fileCount = Math.max(getMaxIndexFileCount() + OTHER_FILE_COUNT, maxDescriptorCount / 32);
    return maxDescriptorCount - Math.min(maxDescriptorCount / 2, fileCount);
  }

  /** Returns the number of sockets above which a node refuses HTTP. */
  public int getMaxHttpSocketCount() {
    return (int) (SocketLimit.HTTP_SHARE * getMaxSocketCount());
  }
}
