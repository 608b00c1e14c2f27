package io.epochstream.bench.reader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstream.bench.schedule.RankedStream;
import io.epochstream.bench.schedule.StreamPool;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Chooses the stream with the fewest readers of one group, hottest first. */
final class FewestReadersPicker implements StreamPicker {
  private final StreamPool pool;
  private final int candidateCount;
  private final Multiset<RankedStream> readerCounts = HashMultiset.create();
  private final TreeSet<RankedStream> candidates =
      new TreeSet<>(
          Comparator.<RankedStream>comparingInt(readerCounts::count)
              .thenComparingInt(RankedStream::getRank));

  FewestReadersPicker(StreamPool pool, int readerCount) {
    this.pool = pool;
    // Among the first readerCount ranks there is always one without a reader.
    candidateCount = Math.min(readerCount, pool.getSize());
    onRanksShuffled();
  }

  @Override
  public Choice pickStream(RandomGenerator random) {
    RankedStream stream = candidates.first();
    addReaders(stream, 1);
    return new Choice(stream.getWorkflow(), () -> addReaders(stream, -1));
  }

  @Override
  public void onRanksShuffled() {
    candidates.clear();
    for (int rank = 0; rank < candidateCount; rank++) {
      candidates.add(pool.getStream(rank));
    }
  }

  private void addReaders(RankedStream stream, int count) {
    boolean candidate = candidates.remove(stream);
    readerCounts.setCount(stream, readerCounts.count(stream) + count);
    if (candidate) {
      candidates.add(stream);
    }
  }
}
