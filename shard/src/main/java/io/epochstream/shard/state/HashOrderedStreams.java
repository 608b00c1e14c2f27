package io.epochstream.shard.state;

import io.epochstream.protocol.ShardRoute;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Collects streams, and lists them roughly by hash without reading them again. A write batch then
 * allocates its rows almost in key order, and the write thread reads memory almost sequentially.
 */
public final class HashOrderedStreams {
  private static final int BUCKET_COUNT = 1024;

  private final ShardRoute route;
  private final List<CachedStream> streams = new ArrayList<>();
  private final IntArrayList hashes = new IntArrayList();

  public interface Snapshot {
    /** Returns a new, mutable list. Reads no stream whose hash {@code hashFilter} rejects. */
    List<CachedStream> selectStreams(LongPredicate hashFilter);
  }

  HashOrderedStreams(ShardRoute route) {
    this.route = route;
  }

  void addStream(CachedStream stream) {
    streams.add(stream);
    hashes.add((int) stream.getHash());
  }

  private int getBucket(int index) {
    return (int)
        ((getHash(index) - route.startHash())
            * BUCKET_COUNT
            / (route.endHash() - route.startHash()));
  }

  private long getHash(int index) {
    return Integer.toUnsignedLong(hashes.getInt(index));
  }

  /** Returns a view of the streams added so far, which takes constant time to create. */
  Snapshot createSnapshot() {
    int streamCount = streams.size();
    return hashFilter -> {
      List<CachedStream> selected = new ArrayList<>();
      for (int i = 0; i < streamCount; i++) {
        if (hashFilter.test(getHash(i))) {
          selected.add(streams.get(i));
        }
      }
      return selected;
    };
  }

  boolean isEmpty() {
    return streams.isEmpty();
  }

  /** Returns a new list, by a counting sort. */
  List<CachedStream> listStreams() {
    int[] starts = new int[BUCKET_COUNT + 1];
    for (int i = 0; i < hashes.size(); i++) {
      starts[getBucket(i) + 1]++;
    }
    for (int bucket = 1; bucket < BUCKET_COUNT; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    List<CachedStream> sorted = new ArrayList<>(streams);
    for (int i = 0; i < hashes.size(); i++) {
      sorted.set(starts[getBucket(i)]++, streams.get(i));
    }
    return sorted;
  }
}
