package io.epochstream.runtime.netty;

import io.netty.channel.IoHandlerContext;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A Netty loop that can keep a minimum interval between its polls, as interrupt moderation does on
 * a network card. It waits outside the poll, so neither a packet nor another thread pays to wake
 * it.
 */
final class PacedIoEventLoop extends SingleThreadIoEventLoop {
  /** How long tasks may run before sockets and timers are polled. Netty's default is one second. */
  private static final long TASK_QUANTUM_MS = 2;

  /** A shorter wait costs more than the wake-ups that it saves. */
  private static final long MIN_WAIT_NANOS = 100_000;

  /** A poll that returns more than this after its deadline has waited for a CPU. */
  private static final long WAKE_UP_ALLOWANCE_NANOS = 1_000_000;

  /** How long an urgent task waits for other tasks, whose results it can then pass on together. */
  private static final long MAX_URGENT_WAIT_NANOS = 1_000_000;

  private static final long NO_DEADLINE = -1;

  private final PollContext pollContext = new PollContext();
  private final AtomicLong busyNanos = new AtomicLong();

  /** The deadline of the first timer before the latest poll, on Netty's clock. */
  private volatile long pollDeadlineNanos = NO_DEADLINE;

  private final ArrayDeque<Runnable> urgentTasks = new ArrayDeque<>();
  private long urgentDeadlineNanos;
  private long minPollIntervalNanos;
  private boolean timersWaitForPoll;
  private long lastPollNanos = System.nanoTime();
  private long pollEndNanos = lastPollNanos;

  PacedIoEventLoop(String threadName) {
    super(
        /* parent= */ null,
        new DefaultThreadFactory(threadName, true),
        executor ->
            new DirectReadHandler(NettyTransport.createIoHandlerFactory().newHandler(executor)),
        /* maxPendingTasks= */ Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MS);
  }

  DirectReadHandler getDirectReadHandler() {
    return (DirectReadHandler) ioHandler();
  }

  void executeWithin(long maxDelayNanos, Runnable task) {
    if (maxDelayNanos == 0) {
      execute(task);
      return;
    }
    lazyExecute(task);
    // If this deadline is outdated, the loop has yet to check for tasks before it blocks.
    long deadlineNanos = pollDeadlineNanos;
    if (deadlineNanos == NO_DEADLINE || deadlineNanos - ticker().nanoTime() > maxDelayNanos) {
      wakeup(inEventLoop());
    }
  }

  /** Must be called on the loop. */
  void addUrgentTask(Runnable task) {
    if (urgentTasks.isEmpty()) {
      urgentDeadlineNanos = System.nanoTime() + MAX_URGENT_WAIT_NANOS;
    }
    urgentTasks.add(task);
  }

  @Override
  protected @Nullable Runnable pollTask() {
    if (!urgentTasks.isEmpty() && System.nanoTime() - urgentDeadlineNanos >= 0) {
      return urgentTasks.remove();
    }
    Runnable task = super.pollTask();
    return task != null ? task : urgentTasks.poll();
  }

  void setMinPollInterval(long nanos) {
    minPollIntervalNanos = nanos;
  }

  void delayTimersUntilPoll() {
    timersWaitForPoll = true;
  }

  /** Returns the busy time up to the end of the latest poll, plus that of the send thread. */
  long getBusyNanos() {
    return busyNanos.get() + getDirectReadHandler().getSendThreadBusyNanos();
  }

  @Override
  protected int runIo() {
    runUrgentTasks();
    long startNanos = System.nanoTime();
    long maxIdleNanos =
        minPollIntervalNanos + delayNanos(ticker().nanoTime()) + WAKE_UP_ALLOWANCE_NANOS;
    awaitPollInterval();
    pollDeadlineNanos = nextScheduledTaskDeadlineNanos();
    pollContext.inputNanos = 0;
    int eventCount = ioHandler().run(pollContext);

    long endNanos = System.nanoTime();
    long idleNanos = endNanos - startNanos - pollContext.inputNanos;
    if (pollDeadlineNanos != NO_DEADLINE) {
      idleNanos = Math.min(idleNanos, maxIdleNanos);
    }
    busyNanos.lazySet(busyNanos.get() + endNanos - pollEndNanos - idleNanos);
    pollEndNanos = endNanos;
    runUrgentTasks();
    return eventCount;
  }

  private void runUrgentTasks() {
    while (!urgentTasks.isEmpty()) {
      urgentTasks.remove().run();
    }
  }

  private void awaitPollInterval() {
    if (minPollIntervalNanos > 0 && pollContext.canBlock()) {
      long waitNanos =
          Math.min(
              lastPollNanos + minPollIntervalNanos - System.nanoTime(),
              timersWaitForPoll ? Long.MAX_VALUE : delayNanos(ticker().nanoTime()));
      if (waitNanos >= MIN_WAIT_NANOS) {
        LockSupport.parkNanos(waitNanos);
      }
      lastPollNanos = System.nanoTime();
    }
  }

  /** Answers like Netty's own context, which is private and does not expose the input's time. */
  private final class PollContext implements IoHandlerContext {
    long inputNanos;

    @Override
    public boolean canBlock() {
      return !hasTasks() && !hasScheduledTasks();
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return PacedIoEventLoop.this.delayNanos(currentTimeNanos);
    }

    @Override
    public long deadlineNanos() {
      return PacedIoEventLoop.this.deadlineNanos();
    }

    @Override
    public boolean shouldReportActiveIoTime() {
      return true;
    }

    @Override
    public void reportActiveIoTime(long activeNanos) {
      inputNanos += activeNanos;
    }
  }
}
