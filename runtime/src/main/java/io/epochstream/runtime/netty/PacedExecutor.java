package io.epochstream.runtime.netty;

import io.epochstream.runtime.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs tasks on a loop in order, a few between two polls of its sockets. A burst of new connections
 * thus does not delay the established ones. Thread-safe; the caller bounds the number of tasks.
 */
final class PacedExecutor implements Executor {
  static final int TASKS_PER_POLL = 16;

  private final EventLoop loop;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();

  PacedExecutor(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (taskCount.getAndIncrement() == 0) {
      loop.execute(this::scheduleTasks);
    }
  }

  private void scheduleTasks() {
    loop.executeAfterPoll(this::submitTasks);
  }

  private void submitTasks() {
    int count = Math.min(TASKS_PER_POLL, taskCount.get());
    for (int i = 0; i < count; i++) {
      loop.execute(tasks.remove());
    }
    if (taskCount.addAndGet(-count) > 0) {
      scheduleTasks();
    }
  }
}
