package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;

/** Holds records until a workflow task completes. Thread-safe. */
final class RecordBuffer {
  private static final long MAX_BYTES = 64 << 20;

  private final List<byte[]> records = new ArrayList<>();
  private long byteCount;

  /** Defers an overflow to {@link #getRecords}: an exception here would not recur in replay. */
  synchronized void addRecord(byte[] record) {
    byteCount += record.length;
    if (byteCount <= MAX_BYTES) {
      records.add(record);
    }
  }

  synchronized boolean isEmpty() {
    return byteCount == 0;
  }

  synchronized List<byte[]> getRecords() {
    checkState(
        byteCount <= MAX_BYTES,
        "a workflow task or local activity wrote %s bytes; the limit is %s",
        byteCount,
        MAX_BYTES);
    return List.copyOf(records);
  }
}
