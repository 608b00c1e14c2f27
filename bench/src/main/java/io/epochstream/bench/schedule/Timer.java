package io.epochstream.bench.schedule;

/** Runs tasks on a partition's event loop, in the order of their scheduled times. */
@FunctionalInterface
public interface Timer {
  void scheduleAt(long nanos, Runnable task);
}
