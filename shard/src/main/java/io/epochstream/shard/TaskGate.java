package io.epochstream.shard;

import java.util.ArrayDeque;

/** Runs tasks at once while open. While closed, it queues them in order. */
final class TaskGate {
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean closed;

  void runTask(Runnable task) {
    if (closed || !tasks.isEmpty()) {
      tasks.add(task);
    } else {
      task.run();
    }
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
  }

  /** Runs the queued tasks, until one of them closes the gate again. */
  void open() {
    closed = false;
    while (!closed && !tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  /** Opens the gate and drops the queued tasks. */
  void reset() {
    tasks.clear();
    closed = false;
  }
}
