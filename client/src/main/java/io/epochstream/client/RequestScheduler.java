package io.epochstream.client;

import com.google.common.primitives.Longs;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Starts tasks that send requests, at a bounded total rate. Busy queues share that rate by weight,
 * so none starves. All calls are on one event loop.
 */
final class RequestScheduler {
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Leaves some of a client's outcome threads to its writers. */
  private static final int MAX_RUNNING_TASKS = 12;

  private final EventLoop loop;
  private final Executor taskExecutor;
  private final long intervalNanos;
  private final LongSupplier requestCounter;
  private final BooleanSupplier stopCondition;
  private final List<TaskQueue> queues = new ArrayList<>();
  private long nextStartNanos;
  private long chargedRequestCount;
  private double virtualTime;
  private int queuedTaskCount;
  private int runningTaskCount;
  private boolean dispatchScheduled;

  /** Runs its tasks in order. */
  final class TaskQueue implements Executor {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final int weight;

    /** The virtual time at which this queue starts its next task. */
    private double dueTime;

    private Runnable drainListener = () -> {};

    private TaskQueue(int weight) {
      this.weight = weight;
    }

    boolean isEmpty() {
      return tasks.isEmpty();
    }

    /** Runs {@code listener} whenever the last queued task has started. */
    void setDrainListener(Runnable listener) {
      drainListener = listener;
    }

    @Override
    public void execute(Runnable task) {
      dueTime = Math.max(dueTime, virtualTime);
      tasks.add(task);
      queuedTaskCount++;
      scheduleDispatch();
    }
  }

  /**
   * Each task is charged one request when it starts. If {@code requestCounter} later shows that the
   * tasks sent more, the following tasks are delayed by the difference.
   */
  RequestScheduler(
      EventLoop loop,
      Executor taskExecutor,
      double requestsPerSecond,
      LongSupplier requestCounter,
      BooleanSupplier stopCondition) {
    this.loop = loop;
    this.taskExecutor = taskExecutor;
    this.intervalNanos = Math.round(TimeUnit.SECONDS.toNanos(1) / requestsPerSecond);
    this.requestCounter = requestCounter;
    this.stopCondition = stopCondition;
    nextStartNanos = loop.nanoTime();
    chargedRequestCount = requestCounter.getAsLong();
  }

  /** Returns a new queue. Its user bounds the number of queued tasks. */
  TaskQueue createQueue(int weight) {
    TaskQueue queue = new TaskQueue(weight);
    queues.add(queue);
    return queue;
  }

  private boolean hasStartableTask() {
    return queuedTaskCount > 0
        && runningTaskCount < MAX_RUNNING_TASKS
        && !stopCondition.getAsBoolean();
  }

  private void scheduleDispatch() {
    if (!dispatchScheduled && hasStartableTask()) {
      dispatchScheduled = true;
      loop.schedule(Math.max(0, nextStartNanos - loop.nanoTime()), this::dispatchTasks);
    }
  }

  private void dispatchTasks() {
    while (hasStartableTask() && loop.nanoTime() - nextStartNanos >= 0) {
      startNextTask();
    }
    dispatchScheduled = false;
    scheduleDispatch();
  }

  private void startNextTask() {
    TaskQueue next =
        queues.stream()
            .filter(queue -> !queue.isEmpty())
            .min(Comparator.comparingDouble(queue -> queue.dueTime))
            .orElseThrow();
    virtualTime = next.dueTime;
    next.dueTime += 1.0 / next.weight;
    queuedTaskCount--;
    runningTaskCount++;
    chargedRequestCount++;
    delayNextStart(1);
    var unused =
        CompletableFuture.runAsync(next.tasks.remove(), taskExecutor)
            .whenCompleteAsync((result, error) -> finishTask(), loop);
    if (next.isEmpty()) {
      next.drainListener.run();
    }
  }

  private void finishTask() {
    runningTaskCount--;
    long requestCount = requestCounter.getAsLong();
    delayNextStart(Math.max(0, requestCount - chargedRequestCount));
    // A task that sent no request leaves no credit.
    chargedRequestCount =
        Longs.constrainToRange(chargedRequestCount, requestCount, requestCount + runningTaskCount);
    scheduleDispatch();
  }

  private void delayNextStart(long requestCount) {
    long nowNanos = loop.nanoTime();
    nextStartNanos =
        nowNanos
            + Math.max(nextStartNanos - nowNanos, -MAX_BURST_NANOS)
            + requestCount * intervalNanos;
  }
}
