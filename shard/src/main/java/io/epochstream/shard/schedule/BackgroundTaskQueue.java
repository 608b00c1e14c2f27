package io.epochstream.shard.schedule;

import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * Runs the background tasks of all shards in short turns that take about a quarter of the shard
 * loop. The shards tend to write their batches at the same moment, and would otherwise fill the
 * loop.
 */
public final class BackgroundTaskQueue implements Executor {
  private static final int PAUSE_PER_TURN_RATIO = 3;

  private static final long MAX_PAUSE_NANOS = 1_500_000;

  /**
   * A turn also ends after this many tasks, plus one for each {@link #MIN_TASK_NANOS} of its
   * length.
   */
  private static final int BASE_TASKS_PER_TURN = 32;

  private static final long MIN_TASK_NANOS = 50_000;

  /** Bounds the turn that follows a pause of the whole process. */
  private static final long MAX_TURN_NANOS = 25_000_000;

  private final EventLoop loop;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean turnPending;
  private long pauseStartNanos;

  public BackgroundTaskQueue(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!turnPending) {
      scheduleTurn(0);
    }
  }

  private void scheduleTurn(long pauseNanos) {
    turnPending = true;
    pauseStartNanos = loop.nanoTime();
    loop.schedule(pauseNanos, this::runTurn);
  }

  private void runTurn() {
    long startNanos = loop.nanoTime();
    // A busy loop pauses for longer than it was asked to, and the turn grows with that.
    long turnNanos =
        Math.min(MAX_TURN_NANOS, (startNanos - pauseStartNanos) / PAUSE_PER_TURN_RATIO);
    long maxTaskCount = BASE_TASKS_PER_TURN + turnNanos / MIN_TASK_NANOS;
    int taskCount = 0;
    do {
      tasks.remove().run();
    } while (!tasks.isEmpty()
        && ++taskCount < maxTaskCount
        && loop.nanoTime() - startNanos < turnNanos);
    turnPending = false;
    if (!tasks.isEmpty()) {
      scheduleTurn(
          Math.min(MAX_PAUSE_NANOS, PAUSE_PER_TURN_RATIO * (loop.nanoTime() - startNanos)));
    }
  }
}
