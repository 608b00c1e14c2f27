package io.epochstream.client;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The buffer costs of one attempt's unacknowledged appends, without an object for each. */
final class UnacknowledgedAppends {
  /** The end sequence, then the cost, of each append. */
  private final LongArrayList fields = new LongArrayList();

  private int headIndex;

  void addAppend(long endSequence, int costBytes) {
    fields.add(endSequence);
    fields.add(costBytes);
  }

  /**
   * Removes the appends that end at or before {@code sequence}, and returns their cost in bytes.
   */
  long removeThrough(long sequence) {
    long costBytes = 0;
    while (headIndex < fields.size() && fields.getLong(headIndex) <= sequence) {
      costBytes += fields.getLong(headIndex + 1);
      headIndex += 2;
    }
    if (2 * headIndex >= fields.size()) {
      fields.removeElements(0, headIndex);
      headIndex = 0;
    }
    return costBytes;
  }
}
