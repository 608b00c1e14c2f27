package io.epochstream.bench.reader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstream.bench.schedule.WeightedSampler;
import io.epochstream.testkit.engine.Workflow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;

/** The latest closed streams of one partition, ranked from the newest, while they are retained. */
final class ClosedStreams {
  private static final int MAX_STREAM_COUNT = 1024;

  private final List<Entry> entries = new ArrayList<>();
  private final long maxAgeNanos;
  private final LongSupplier nanoClock;

  private record Entry(Workflow workflow, long closeNanos) {}

  ClosedStreams(long retentionNanos, LongSupplier nanoClock) {
    maxAgeNanos = retentionNanos / 2;
    this.nanoClock = nanoClock;
  }

  void addStream(Workflow workflow) {
    entries.add(0, new Entry(workflow, nanoClock.getAsLong()));
    removeOldStreams();
  }

  StreamPicker createPicker(double zipfExponent) {
    Multiset<Entry> readerCounts = HashMultiset.create();
    double[] weights = new double[MAX_STREAM_COUNT];
    Arrays.setAll(weights, rank -> WeightedSampler.getZipfWeight(rank, zipfExponent));
    return random -> {
      removeOldStreams();
      if (entries.isEmpty()) {
        return null;
      }
      Entry entry =
          zipfExponent == 0
              ? Collections.min(entries, Comparator.comparingInt(readerCounts::count))
              : entries.get(
                  new WeightedSampler(entries.size(), rank -> weights[rank]).drawIndex(random));
      readerCounts.add(entry);
      return new StreamPicker.Choice(entry.workflow(), () -> readerCounts.remove(entry));
    };
  }

  private void removeOldStreams() {
    long minCloseNanos = nanoClock.getAsLong() - maxAgeNanos;
    while (entries.size() > MAX_STREAM_COUNT
        || (!entries.isEmpty() && entries.get(entries.size() - 1).closeNanos() < minCloseNanos)) {
      entries.remove(entries.size() - 1);
    }
  }
}
