package io.epochstream.client.tail;

import com.google.common.primitives.Longs;

/**
 * Sizes one cursor's reads by the backlog that it has consumed.
 *
 * <p>Each page takes a round trip to a majority, so a long backlog needs large pages. A stalled
 * reader holds one page, so only a reader that has consumed many gets them.
 */
final class PageSizer {
  static final int MIN_PAGE_BYTES = 128 << 10;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int BACKLOG_BYTES_PER_PAGE_BYTE = 32;

  /** The size of the pages that were delivered since the cursor last had nothing to read. */
  private long backlogBytes;

  /** The likely size of the next page, which one record can make larger than was requested. */
  private long expectedBytes;

  long getExpectedBytes() {
    return expectedBytes;
  }

  void onPageReceived(long sizeBytes) {
    expectedBytes = sizeBytes;
  }

  void onOverloaded() {
    expectedBytes = Math.max(expectedBytes, PageScheduler.REFUSED_PAGE_BYTES);
  }

  void onPageDelivered(long sizeBytes) {
    backlogBytes += sizeBytes;
  }

  void onTailReached() {
    backlogBytes = 0;
    expectedBytes = 0;
  }

  int getPageBytes() {
    return (int)
        Longs.constrainToRange(
            Long.highestOneBit(backlogBytes / BACKLOG_BYTES_PER_PAGE_BYTE),
            MIN_PAGE_BYTES,
            MAX_PAGE_BYTES);
  }

  boolean isBacklogShort() {
    return backlogBytes < MAX_PAGE_BYTES;
  }
}
