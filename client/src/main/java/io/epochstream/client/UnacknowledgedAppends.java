package io.epochstream.client;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The buffer costs of one attempt's unacknowledged appends, without an object for each. */
final class UnacknowledgedAppends {
  /** The end sequence, then the cost, of each append but the last. */
  private final LongArrayList fields = new LongArrayList();

  private int headIndex;

  // Most attempts have one such append at most, and then never touch the list's memory.
  private int appendCount;
  private long lastEndSequence;
  private int lastCostBytes;

  void addAppend(long endSequence, int costBytes) {
    if (appendCount++ > 0) {
      fields.add(lastEndSequence);
      fields.add(lastCostBytes);
    }
    lastEndSequence = endSequence;
    lastCostBytes = costBytes;
  }

  /**
   * Removes the appends that end at or before {@code sequence}, and returns their cost in bytes.
   */
  long removeThrough(long sequence) {
    long costBytes = appendCount > 1 ? removeFromList(sequence) : 0;
    if (appendCount == 1 && lastEndSequence <= sequence) {
      appendCount = 0;
      costBytes += lastCostBytes;
    }
    return costBytes;
  }

  private long removeFromList(long sequence) {
    long costBytes = 0;
    while (headIndex < fields.size() && fields.getLong(headIndex) <= sequence) {
      costBytes += fields.getLong(headIndex + 1);
      headIndex += 2;
      appendCount--;
    }
    if (2 * headIndex >= fields.size()) {
      fields.removeElements(0, headIndex);
      headIndex = 0;
    }
    return costBytes;
  }
}
