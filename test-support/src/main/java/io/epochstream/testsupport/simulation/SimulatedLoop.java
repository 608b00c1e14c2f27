package io.epochstream.testsupport.simulation;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** An event loop of a {@link SimulatedProcess}. A test may override what the loop reports. */
public class SimulatedLoop implements EventLoop {
  private final SimulatedProcess process;
  private final SimulatedThread thread;
  private final RandomGenerator random;

  /** Creates a loop that waits for {@code wakeUpDelayNanos} before each batch of tasks. */
  protected SimulatedLoop(SimulatedProcess process, LongSupplier wakeUpDelayNanos) {
    this.process = process;
    this.thread = process.addThread(wakeUpDelayNanos, /* blocking= */ false);
    this.random = process.getScheduler().getRandom().split();
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Suspends or resumes only this loop, as one long task would. */
  public void setStalled(boolean stalled) {
    thread.setStalled(stalled);
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Timer timer = new Timer(task);
    process
        .getScheduler()
        .schedule(
            delayNanos,
            () -> {
              if (!timer.cancelled) {
                thread.execute(timer);
              }
            });
    return timer;
  }

  @Override
  public long getBusyNanos() {
    return thread.getBusyNanos();
  }

  @Override
  public long nanoTime() {
    return process.getMonotonicNanos();
  }

  @Override
  public long currentTimeMillis() {
    return process.getWallClockMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  private static final class Timer implements Runnable, Cancellable {
    private final Runnable task;
    private boolean cancelled;

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (!cancelled) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
    }
  }
}
