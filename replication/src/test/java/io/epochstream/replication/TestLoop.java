package io.epochstream.replication;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/** The event loop of one boot of a simulated node. It can be paused and terminated. */
final class TestLoop implements EventLoop {
  long wallClockOffsetMs;
  long busyNanos;
  private final Scheduler scheduler;
  private final ArrayDeque<Runnable> readyTasks = new ArrayDeque<>();
  private long resumeNanos;
  private boolean terminated;

  TestLoop(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void terminate() {
    terminated = true;
  }

  void pause(long durationNanos) {
    resumeNanos = nanoTime() + durationNanos;
    schedule(durationNanos, () -> {});
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    boolean[] cancelled = {false};
    scheduler.scheduleAt(
        nanoTime() + delayNanos,
        () -> {
          readyTasks.add(
              () -> {
                if (!cancelled[0]) {
                  task.run();
                }
              });
          while (!terminated && nanoTime() >= resumeNanos && !readyTasks.isEmpty()) {
            readyTasks.remove().run();
          }
        });
    return () -> cancelled[0] = true;
  }

  @Override
  public long getBusyNanos() {
    return busyNanos;
  }

  @Override
  public long nanoTime() {
    return scheduler.getNowNanos();
  }

  @Override
  public long currentTimeMillis() {
    return nanoTime() / Scheduler.MILLISECOND + wallClockOffsetMs;
  }

  @Override
  public RandomGenerator getRandom() {
    return scheduler.random;
  }
}
