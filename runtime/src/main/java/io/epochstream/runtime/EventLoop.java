package io.epochstream.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * One thread of execution with its clocks, timers and random source.
 *
 * <p>Production code reaches time, threads and randomness only through this interface, so that it
 * also runs in a seeded, single-threaded simulation. {@link #execute}, {@link #executeWithin} and
 * the clocks may be called from any thread. All other methods must be called on the loop.
 */
public interface EventLoop extends Executor {
  /** Queues {@code task}. Tasks from one thread run in submission order, and never inline. */
  @Override
  void execute(Runnable task);

  /**
   * Like {@link #execute}, but does not wake a loop that has a timer due within {@code
   * maxDelayNanos}. The task then runs before that timer.
   */
  default void executeWithin(long maxDelayNanos, Runnable task) {
    execute(task);
  }

  /**
   * Runs {@code task} like {@link #execute}, but after at most about a millisecond of other tasks.
   * Short work that passes on results continues this way, so that a request waits for that backlog
   * only once.
   */
  default void executeAheadOfBacklog(Runnable task) {
    execute(task);
  }

  /**
   * Runs {@code task} after the loop has handled the input that is ready, which {@link #execute}
   * does not wait for. Long work continues this way.
   */
  default void executeAfterPoll(Runnable task) {
    schedule(0, task);
  }

  /** Runs {@code task} once, no earlier than {@code delayNanos} from now. */
  Cancellable schedule(long delayNanos, Runnable task);

  /**
   * Allows the loop to delay input and other threads' tasks by up to {@code nanos}, so that they
   * share a wake-up.
   */
  default void setMinPollInterval(long nanos) {}

  /**
   * Returns the total time for which the loop has run work or waited for a CPU to run it, or 0 if
   * it does not measure that. May be called from any thread.
   */
  default long getBusyNanos() {
    return 0;
  }

  /** Returns the monotonic clock. */
  long nanoTime();

  /** Returns the wall clock, which may step in either direction. */
  long currentTimeMillis();

  RandomGenerator getRandom();
}
