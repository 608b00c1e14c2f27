package io.epochstream.gateway.session;

import io.epochstream.shard.CachePrefetcher;
import java.util.List;

/**
 * Runs batches of tasks, after loading the state that they will need with overlapping cache misses.
 */
final class PrefetchingRunner {
  private final CachePrefetcher prefetcher = new CachePrefetcher();

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the reads.
  private long checksum;

  void runOnIoLoop(List<Runnable> tasks) {
    long sum = 0;
    for (int i = 0; i < tasks.size(); i++) {
      Runnable task = tasks.get(i);
      if (task instanceof SessionCall call) {
        sum += call.loadState();
      } else if (task instanceof ReplicaSubscription.Delivery delivery) {
        sum += delivery.loadState();
      }
    }
    checksum = sum;
    tasks.forEach(Runnable::run);
  }

  void runOnShardLoop(List<Runnable> tasks) {
    for (int start = 0; start < tasks.size(); start += CachePrefetcher.BATCH_SIZE) {
      int end = Math.min(tasks.size(), start + CachePrefetcher.BATCH_SIZE);
      for (int i = start; i < end; i++) {
        if (tasks.get(i) instanceof SessionCall call) {
          call.addToPrefetcher(prefetcher);
        }
      }
      prefetcher.loadRequestState();
      for (int i = start; i < end; i++) {
        tasks.get(i).run();
      }
    }
  }
}
