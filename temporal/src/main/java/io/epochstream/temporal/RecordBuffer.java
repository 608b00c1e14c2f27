package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.SequenceRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Holds records until a workflow task completes. Thread-safe. */
final class RecordBuffer implements ActivityRecords.Sink {
  private static final long MAX_BYTES = 64 << 20;

  /** By sequence. A rollback and a withdrawn record are null. */
  private final List<byte @Nullable []> records = new ArrayList<>();

  private final List<byte[]> withdrawnRecords = new ArrayList<>(0);
  private long byteCount;

  /** Defers an overflow to {@link #getRecords}: an exception here would not recur in replay. */
  @Override
  public synchronized void addRecord(byte[] record) {
    byteCount += record.length;
    if (byteCount <= MAX_BYTES) {
      records.add(record);
    }
  }

  @Override
  public synchronized void rollBack(SequenceRanges sequences) {
    for (var range = sequences.createCursor();
        range.hasRange() && byteCount <= MAX_BYTES;
        range.advance()) {
      for (long sequence = range.getFromSequence(); sequence < range.getToSequence(); sequence++) {
        withdrawnRecords.add(requireNonNull(records.set((int) sequence, null)));
      }
    }
    records.add(null);
  }

  synchronized List<byte[]> getWithdrawnRecords() {
    return List.copyOf(withdrawnRecords);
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
    return records.stream().filter(Objects::nonNull).toList();
  }
}
