package io.epochstream.bench.backend.epochstream;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.CoarseTimers;
import io.epochstream.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * An event loop whose short timers are rounded up to shared slots. A real worker has a few timers,
 * but those of a partition's hundreds of workers would make the loop's timer heap deep.
 */
record CoarseTimerLoop(EventLoop delegate, CoarseTimers timers) implements EventLoop {
  private static final long SLOT_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** Shorter delays precede commits, and stay exact. */
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Longer timers are usually cancelled, which does not free their slots. */
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  CoarseTimerLoop(EventLoop delegate) {
    this(delegate, new CoarseTimers(delegate, SLOT_NANOS));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return delayNanos < MIN_DELAY_NANOS || delayNanos > MAX_DELAY_NANOS
        ? delegate.schedule(delayNanos, task)
        : timers.scheduleAt(nanoTime() + delayNanos + SLOT_NANOS, task);
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(task);
  }

  @Override
  public long nanoTime() {
    return delegate.nanoTime();
  }

  @Override
  public long currentTimeMillis() {
    return delegate.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return delegate.getRandom();
  }
}
