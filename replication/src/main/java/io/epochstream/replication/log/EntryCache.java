package io.epochstream.replication.log;

import io.epochstream.storage.wal.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A suffix of one group's log, on the heap. */
public final class EntryCache {
  /** The heap cost of an entry beside its payload. */
  static final int ENTRY_OVERHEAD_BYTES = 64;

  private final TreeMap<Long, LogEntry> entries = new TreeMap<>();
  private long sizeBytes;

  /** The entries after this index await a {@code CommittedLog}'s reader. */
  private long readerIndex = Long.MAX_VALUE;

  public static long sumSizeBytes(List<LogEntry> batch) {
    long totalBytes = 0;
    for (LogEntry entry : batch) {
      totalBytes += getSizeBytes(entry);
    }
    return totalBytes;
  }

  private static long getSizeBytes(LogEntry entry) {
    return (long) entry.payload().length + ENTRY_OVERHEAD_BYTES;
  }

  void add(LogEntry entry) {
    entries.put(entry.index(), entry);
    sizeBytes += getSizeBytes(entry);
  }

  @Nullable LogEntry get(long index) {
    return entries.get(index);
  }

  /** Returns about {@code maxBytes} of entries from {@code fromIndex}, or none on a cache miss. */
  public List<LogEntry> getBatch(long fromIndex, long maxBytes) {
    List<LogEntry> batch = new ArrayList<>();
    long batchBytes = 0;
    for (LogEntry entry = get(fromIndex);
        entry != null && batchBytes < maxBytes;
        entry = get(entry.index() + 1)) {
      batch.add(entry);
      batchBytes += getSizeBytes(entry);
    }
    return batch;
  }

  /** Evicts the oldest entries, up to {@code throughIndex}, while above {@code retainedBytes}. */
  public void evict(long throughIndex, long retainedBytes) {
    while (sizeBytes > retainedBytes && entries.firstKey() <= throughIndex) {
      sizeBytes -= getSizeBytes(entries.pollFirstEntry().getValue());
    }
  }

  public long getReaderIndex() {
    return readerIndex;
  }

  public void setReaderIndex(long index) {
    readerIndex = index;
  }

  void clear() {
    evict(Long.MAX_VALUE, 0);
  }
}
