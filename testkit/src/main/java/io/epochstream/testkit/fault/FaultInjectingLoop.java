package io.epochstream.testkit.fault;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Offsets the wall clock of an event loop. */
record FaultInjectingLoop(EventLoop delegate, Supplier<NodeFaults> faults) implements EventLoop {
  @Override
  public long currentTimeMillis() {
    return delegate.currentTimeMillis() + faults.get().clockOffsetMs();
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(task);
  }

  @Override
  public void executeWithin(long maxDelayNanos, Runnable task) {
    delegate.executeWithin(maxDelayNanos, task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return delegate.schedule(delayNanos, task);
  }

  @Override
  public void setMinPollInterval(long nanos) {
    delegate.setMinPollInterval(nanos);
  }

  @Override
  public long getBusyNanos() {
    return delegate.getBusyNanos();
  }

  @Override
  public long nanoTime() {
    return delegate.nanoTime();
  }

  @Override
  public RandomGenerator getRandom() {
    return delegate.getRandom();
  }
}
