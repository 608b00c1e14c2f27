package io.epochstream.gateway.session;

import io.epochstream.shard.CachePrefetcher;
import java.util.List;
import java.util.function.Consumer;

/** Runs batches of tasks on the shard loop, after prefetching the state that they will need. */
final class PrefetchingRunner implements Consumer<List<Runnable>> {
  private final CachePrefetcher prefetcher = new CachePrefetcher();

  @Override
  public void accept(List<Runnable> tasks) {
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
