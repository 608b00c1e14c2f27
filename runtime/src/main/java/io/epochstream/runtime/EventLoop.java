package io.epochstream.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * One thread of execution with its clocks, timers and random source.
 *
 * <p>Production code reaches time, threads and randomness only through this interface, so that it
 * also runs in a seeded, single-threaded simulation. {@link #execute} and the clocks may be called
 * from any thread. All other methods must be called on the loop.
 */
public interface EventLoop extends Executor {
  /** Queues {@code task}. Tasks from one thread run in submission order, and never inline. */
  @Override
  void execute(Runnable task);

  /** Runs {@code task} once, no earlier than {@code delayNanos} from now. */
  Cancellable schedule(long delayNanos, Runnable task);

  /**
   * Allows the loop to delay input, timers and other threads' tasks by up to {@code nanos}, so that
   * they share a wake-up.
   */
  default void setMinPollInterval(long nanos) {}

  /** Returns the monotonic clock. */
  long nanoTime();

  /** Returns the wall clock, which may step in either direction. */
  long currentTimeMillis();

  RandomGenerator getRandom();
}
