package io.epochstream.shard.schedule;

import java.util.ArrayDeque;

/** Runs tasks at once while open. While closed, it queues them in order. */
public final class TaskGate {
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean closed;

  public void runTask(Runnable task) {
    if (closed || !tasks.isEmpty()) {
      tasks.add(task);
    } else {
      task.run();
    }
  }

  public boolean isClosed() {
    return closed;
  }

  public void close() {
    closed = true;
  }

  /** Runs the queued tasks, until one of them closes the gate again. */
  public void open() {
    closed = false;
    while (!closed && !tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  /** Opens the gate and drops the queued tasks. */
  public void reset() {
    tasks.clear();
    closed = false;
  }
}
