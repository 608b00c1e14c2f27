package io.epochstream.runtime.netty;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.locks.LockSupport;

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

  private static final long NO_DEADLINE = -1;

  /** The deadline of the first timer before the latest poll, on Netty's clock. */
  private volatile long pollDeadlineNanos = NO_DEADLINE;

  private long minPollIntervalNanos;
  private long lastPollNanos = System.nanoTime();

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

  void setMinPollInterval(long nanos) {
    minPollIntervalNanos = nanos;
  }

  @Override
  protected int runIo() {
    if (minPollIntervalNanos > 0 && !hasTasks() && !hasScheduledTasks()) {
      long waitNanos = lastPollNanos + minPollIntervalNanos - System.nanoTime();
      if (waitNanos >= MIN_WAIT_NANOS) {
        LockSupport.parkNanos(waitNanos);
      }
      lastPollNanos = System.nanoTime();
    }
    pollDeadlineNanos = nextScheduledTaskDeadlineNanos();
    return super.runIo();
  }
}
