package io.epochstream.bench.reader;

import io.epochstream.bench.backend.HeldAttempt;
import io.epochstream.protocol.Epoch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The provisional records that one reader holds, so that a resume sends none of them again. */
final class HeldAttempts {
  /** Mutable, because a copy for each event would survive into the old generation. */
  private static final class Entry {
    final String producer;
    final Epoch epoch;
    long recordCount;

    Entry(String producer, Epoch epoch) {
      this.producer = producer;
      this.epoch = epoch;
    }
  }

  private final List<Entry> entries = new ArrayList<>(0);

  void setRecordCount(String producer, Epoch epoch, long recordCount) {
    Entry entry = findEntry(producer, epoch);
    if (entry == null) {
      entry = new Entry(producer, epoch);
      entries.add(entry);
    }
    entry.recordCount = recordCount;
  }

  void removeAttempt(String producer, Epoch epoch) {
    entries.remove(findEntry(producer, epoch));
  }

  void clear() {
    entries.clear();
  }

  List<HeldAttempt> listAttempts() {
    return entries.stream()
        .map(entry -> new HeldAttempt(entry.producer, entry.epoch, entry.recordCount))
        .toList();
  }

  private @Nullable Entry findEntry(String producer, Epoch epoch) {
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      if (entry.epoch.equals(epoch) && entry.producer.equals(producer)) {
        return entry;
      }
    }
    return null;
  }
}
