package io.epochstream.replication.load;

import com.google.common.collect.EvictingQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * The share of a sliding window for which the busiest event loop of a node had work. It rises with
 * load, with code that is not compiled yet, and with waiting for a CPU. A second instance measures
 * the whole process. Owned by the shard loop.
 */
public final class LoopUtilization {
  public static final int SAMPLES_PER_WINDOW = 12;

  private record Sample(long timeNanos, long busyNanos) {}

  private record LoopSamples(LongSupplier busyNanos, Queue<Sample> samples) {}

  private final List<LoopSamples> loops = new ArrayList<>();
  private int percent;

  public void addSource(LongSupplier busyNanos) {
    loops.add(new LoopSamples(busyNanos, EvictingQueue.create(SAMPLES_PER_WINDOW)));
  }

  /** {@code nowNanos} must rise from call to call. */
  public void sampleLoops(long nowNanos) {
    percent = 0;
    for (LoopSamples entry : loops) {
      long busyNanos = entry.busyNanos().getAsLong();
      Sample oldest = entry.samples().peek();
      if (oldest != null) {
        long loopPercent = 100 * (busyNanos - oldest.busyNanos()) / (nowNanos - oldest.timeNanos());
        percent = Math.max(percent, (int) Math.min(100, loopPercent));
      }
      entry.samples().add(new Sample(nowNanos, busyNanos));
    }
  }

  public int getPercent() {
    return percent;
  }
}
