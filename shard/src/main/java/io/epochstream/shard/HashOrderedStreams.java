package io.epochstream.shard;

import io.epochstream.protocol.ShardRoute;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects streams, and lists them roughly by hash without reading them again. A write batch then
 * allocates its rows almost in key order, and the write thread reads memory almost sequentially.
 */
final class HashOrderedStreams {
  private static final int BUCKET_COUNT = 1024;

  private final ShardRoute route;
  private final List<CachedStream> streams = new ArrayList<>();
  private final IntArrayList buckets = new IntArrayList();

  HashOrderedStreams(ShardRoute route) {
    this.route = route;
  }

  void addStream(CachedStream stream) {
    streams.add(stream);
    buckets.add(
        (int)
            ((stream.getHash() - route.startHash())
                * BUCKET_COUNT
                / (route.endHash() - route.startHash())));
  }

  boolean isEmpty() {
    return streams.isEmpty();
  }

  /** Returns a new list, by a counting sort. */
  List<CachedStream> listStreams() {
    int[] starts = new int[BUCKET_COUNT + 1];
    for (int i = 0; i < buckets.size(); i++) {
      starts[buckets.getInt(i) + 1]++;
    }
    for (int bucket = 1; bucket < BUCKET_COUNT; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    List<CachedStream> sorted = new ArrayList<>(streams);
    for (int i = 0; i < buckets.size(); i++) {
      sorted.set(starts[buckets.getInt(i)]++, streams.get(i));
    }
    return sorted;
  }
}
