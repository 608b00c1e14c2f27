package io.epochstream.resolver;

import com.google.common.primitives.Longs;
import io.epochstream.runtime.Cancellable;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts tasks that send requests, at a bounded total rate. Busy queues share that rate by weight,
 * so none starves. The <i>polling</i> queues together also have a rate of their own. All calls are
 * on one event loop.
 */
final class RequestScheduler {
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Leaves some of a client's outcome threads to its writers. */
  private static final int MAX_RUNNING_TASKS = 12;

  private final EventLoop loop;
  private final Executor taskExecutor;
  private final Pacer totalPacer;
  private final Pacer pollingPacer;
  private final LongSupplier requestCounter;
  private final BooleanSupplier stopCondition;
  private final List<TaskQueue> queues = new ArrayList<>();
  private long chargedRequestCount;
  private double virtualTime;
  private int runningTaskCount;
  private @Nullable Cancellable dispatchTimer;
  private long dispatchNanos;

  /** Spaces requests evenly, apart from a short burst after a pause. */
  private final class Pacer {
    private final long intervalNanos;
    private long nextStartNanos = loop.nanoTime();

    Pacer(double requestsPerSecond) {
      intervalNanos = Math.round(TimeUnit.SECONDS.toNanos(1) / requestsPerSecond);
    }

    long getDelayNanos() {
      return Math.max(0, nextStartNanos - loop.nanoTime());
    }

    void chargeRequests(long requestCount) {
      long nowNanos = loop.nanoTime();
      nextStartNanos =
          nowNanos
              + Math.max(nextStartNanos - nowNanos, -MAX_BURST_NANOS)
              + requestCount * intervalNanos;
    }
  }

  /** Runs its tasks in order. */
  final class TaskQueue implements Executor {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final int weight;
    private final boolean polling;

    /** The virtual time at which this queue starts its next task. */
    private double dueTime;

    private Runnable drainListener = () -> {};

    private TaskQueue(int weight, boolean polling) {
      this.weight = weight;
      this.polling = polling;
    }

    private long getDelayNanos() {
      if (polling) {
        return Math.max(totalPacer.getDelayNanos(), pollingPacer.getDelayNanos());
      }
      // A single task goes ahead of the polls, which are delayed in its place.
      long advanceNanos = tasks.size() == 1 ? totalPacer.intervalNanos : 0;
      return Math.max(0, totalPacer.getDelayNanos() - advanceNanos);
    }

    private void chargeRequests(long requestCount) {
      totalPacer.chargeRequests(requestCount);
      if (polling) {
        pollingPacer.chargeRequests(requestCount);
      }
    }

    boolean isEmpty() {
      return tasks.isEmpty();
    }

    int getTaskCount() {
      return tasks.size();
    }

    /** Runs {@code listener} whenever the last queued task has started. */
    void setDrainListener(Runnable listener) {
      drainListener = listener;
    }

    @Override
    public void execute(Runnable task) {
      dueTime = Math.max(dueTime, virtualTime);
      tasks.add(task);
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
      double pollsPerSecond,
      LongSupplier requestCounter,
      BooleanSupplier stopCondition) {
    this.loop = loop;
    this.taskExecutor = taskExecutor;
    totalPacer = new Pacer(requestsPerSecond);
    pollingPacer = new Pacer(pollsPerSecond);
    this.requestCounter = requestCounter;
    this.stopCondition = stopCondition;
    chargedRequestCount = requestCounter.getAsLong();
  }

  /** Returns a new queue. Its user bounds the number of queued tasks. */
  TaskQueue createQueue(int weight, boolean polling) {
    TaskQueue queue = new TaskQueue(weight, polling);
    queues.add(queue);
    return queue;
  }

  private Stream<TaskQueue> streamWaitingQueues() {
    return runningTaskCount < MAX_RUNNING_TASKS && !stopCondition.getAsBoolean()
        ? queues.stream().filter(queue -> !queue.isEmpty())
        : Stream.empty();
  }

  private void scheduleDispatch() {
    streamWaitingQueues()
        .mapToLong(TaskQueue::getDelayNanos)
        .min()
        .ifPresent(this::scheduleDispatchWithin);
  }

  private void scheduleDispatchWithin(long delayNanos) {
    if (dispatchTimer != null) {
      if (dispatchNanos - loop.nanoTime() <= delayNanos) {
        return;
      }
      dispatchTimer.cancel();
    }
    dispatchNanos = loop.nanoTime() + delayNanos;
    dispatchTimer = loop.schedule(delayNanos, this::dispatchTasks);
  }

  private void dispatchTasks() {
    for (TaskQueue next = findDueQueue(); next != null; next = findDueQueue()) {
      startTask(next);
    }
    dispatchTimer = null;
    scheduleDispatch();
  }

  private @Nullable TaskQueue findDueQueue() {
    return streamWaitingQueues()
        .filter(queue -> queue.getDelayNanos() == 0)
        .min(Comparator.comparingDouble(queue -> queue.dueTime))
        .orElse(null);
  }

  private void startTask(TaskQueue next) {
    // A request that no polling queue could have sent does not count toward the weights.
    if (streamWaitingQueues().anyMatch(queue -> queue.polling && queue.getDelayNanos() == 0)) {
      virtualTime = next.dueTime;
      next.dueTime += 1.0 / next.weight;
    }
    runningTaskCount++;
    chargedRequestCount++;
    next.chargeRequests(1);
    var unused =
        CompletableFuture.runAsync(next.tasks.remove(), taskExecutor)
            .whenCompleteAsync((result, error) -> finishTask(next), loop);
    if (next.isEmpty()) {
      next.drainListener.run();
    }
  }

  private void finishTask(TaskQueue queue) {
    runningTaskCount--;
    long requestCount = requestCounter.getAsLong();
    queue.chargeRequests(Math.max(0, requestCount - chargedRequestCount));
    // A task that sent no request leaves no credit.
    chargedRequestCount =
        Longs.constrainToRange(chargedRequestCount, requestCount, requestCount + runningTaskCount);
    scheduleDispatch();
  }
}
