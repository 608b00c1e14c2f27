package io.epochstream.testsupport.simulation;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Runs tasks in submission order, after random scheduling delays, while its process runs. */
final class SimulatedThread implements Executor {
  private final SimulatedProcess process;
  private final LongSupplier delayNanos;
  private final boolean blocking;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final Runnable taskRunner = this::runTasks;
  private boolean scheduled;
  private boolean stalled;
  private long wakeUpNanos;
  private long busyNanos;

  /**
   * Creates an idle thread.
   *
   * @param blocking whether each task is disk I/O, which takes its own delay and can stall
   */
  SimulatedThread(SimulatedProcess process, LongSupplier delayNanos, boolean blocking) {
    this.process = process;
    this.delayNanos = delayNanos;
    this.blocking = blocking;
  }

  @Override
  public void execute(Runnable task) {
    if (process.isAlive()) {
      tasks.add(task);
      wakeUp();
    }
  }

  void setStalled(boolean stalled) {
    this.stalled = stalled;
    wakeUp();
  }

  private boolean canRun() {
    return !stalled && process.canRun(blocking);
  }

  void wakeUp() {
    if (!scheduled && !tasks.isEmpty() && canRun()) {
      scheduled = true;
      wakeUpNanos = process.getScheduler().getNowNanos();
      process.getScheduler().schedule(delayNanos.getAsLong(), taskRunner);
    }
  }

  /** Returns the sum of the scheduling delays, which stand for the time that tasks take. */
  long getBusyNanos() {
    return busyNanos;
  }

  private void runTasks() {
    busyNanos += process.getScheduler().getNowNanos() - wakeUpNanos;
    process.getScheduler().setRunningHost(process.getHost());
    try {
      for (int count = blocking ? 1 : tasks.size(); count > 0 && canRun(); count--) {
        tasks.remove().run();
      }
    } catch (ProcessKilledException e) {
      checkState(!process.isAlive(), "a task of a live process threw %s", e);
    } catch (RuntimeException e) {
      throw new IllegalStateException("uncaught exception in " + process.getHost(), e);
    }
    scheduled = false;
    wakeUp();
  }
}
