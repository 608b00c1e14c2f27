package io.epochstream.storage;

import java.util.ArrayDeque;
import java.util.List;

/** The {@link BulkScan} of a store whose rows are in key order. It cannot resume. */
final class KeyOrderScan implements BulkScan {
  private final KeyValueReader reader;
  private final ArrayDeque<KeyBounds> remainingRanges;
  private long stepBytes;
  private long coveredBytes;

  KeyOrderScan(KeyValueReader reader, List<KeyBounds> ranges) {
    this.reader = reader;
    remainingRanges = new ArrayDeque<>(ranges);
  }

  @Override
  public boolean isResumed() {
    return false;
  }

  @Override
  public boolean runStep(int maxBytes, Visitor visitor) {
    for (stepBytes = 0; stepBytes < maxBytes && !remainingRanges.isEmpty(); ) {
      KeyBounds range = remainingRanges.remove();
      reader.scan(
          Table.CHUNKS,
          range.fromKey(),
          range.toKey(),
          (key, value) -> {
            visitor.visitRow(key, value);
            stepBytes += key.length + value.length;
            coveredBytes += key.length + value.length;
            if (stepBytes >= maxBytes) {
              remainingRanges.addFirst(new KeyBounds(KeyBounds.getSuccessor(key), range.toKey()));
            }
            return stepBytes < maxBytes;
          });
    }
    return !remainingRanges.isEmpty();
  }

  @Override
  public long getCoveredBytes() {
    return coveredBytes;
  }

  @Override
  public byte[] getPosition() {
    return new byte[0];
  }
}
