package io.epochstream.gateway.session;

import io.epochstream.runtime.WorkingSet;
import io.epochstream.shard.state.CachePrefetcher;
import java.util.List;

/**
 * Runs batches of tasks, after loading the state that they will need with overlapping cache misses.
 */
final class PrefetchingRunner {
  private final CachePrefetcher prefetcher = new CachePrefetcher();
  private final WorkingSet.Loader loader = new WorkingSet.Loader();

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
    for (int start = 0; start < tasks.size(); start += WorkingSet.Loader.MAX_SET_COUNT) {
      int end = Math.min(tasks.size(), start + WorkingSet.Loader.MAX_SET_COUNT);
      for (int i = start; i < end; i++) {
        Runnable task = tasks.get(i);
        if (task instanceof SessionCall call) {
          loader.addSet(call.getResponseWorkingSet());
        } else if (task instanceof ReplicaSubscription.Delivery delivery) {
          loader.addSet(delivery.getWorkingSet());
        }
      }
      loader.loadObjects();
      for (int i = start; i < end; i++) {
        tasks.get(i).run();
      }
    }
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
