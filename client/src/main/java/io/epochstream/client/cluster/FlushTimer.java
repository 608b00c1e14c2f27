package io.epochstream.client.cluster;

import io.epochstream.protocol.wire.BatchingAdvice;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides when a connection sends its queued messages, from its node's {@link BatchingAdvice}. */
final class FlushTimer {
  /** A connection that has sent nothing for this long sends at once: its advice may be stale. */
  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final EventLoop loop;
  private final Runnable flushTask;
  private long lingerNanos;
  private long frameIntervalNanos;
  private long lastFlushNanos;
  private long queuedBytes;
  private boolean taskQueued;
  private @Nullable Cancellable timer;
  private long deadlineNanos;

  /** Creates a timer whose {@code flushTask} must call {@link #startFlush}. */
  FlushTimer(EventLoop loop, Runnable flushTask) {
    this.loop = loop;
    this.flushTask = flushTask;
    this.lastFlushNanos = loop.nanoTime() - IDLE_NANOS;
  }

  void setAdvice(BatchingAdvice advice) {
    lingerNanos = TimeUnit.MILLISECONDS.toNanos(advice.lingerMs());
    frameIntervalNanos = TimeUnit.MILLISECONDS.toNanos(advice.frameIntervalMs());
  }

  boolean isIdle(long nowNanos) {
    return nowNanos - lastFlushNanos >= IDLE_NANOS;
  }

  /** Schedules the flush of a request that was issued at {@code startNanos}. */
  void addRequest(long startNanos, boolean mayLinger) {
    if (taskQueued) {
      return;
    }
    long sinceFlushNanos = Math.max(0, startNanos - lastFlushNanos);
    long delayNanos =
        mayLinger && !isIdle(startNanos)
            ? Math.max(lingerNanos, frameIntervalNanos - sinceFlushNanos)
            : frameIntervalNanos - sinceFlushNanos;
    if (delayNanos <= 0) {
      scheduleImmediateFlush();
    } else if (timer == null || startNanos + delayNanos - deadlineNanos < 0) {
      cancelTimer();
      deadlineNanos = startNanos + delayNanos;
      timer = loop.schedule(delayNanos, flushTask);
    }
  }

  /** Ends the delay once the queued requests fill a frame. */
  void addQueuedBytes(int byteCount) {
    queuedBytes += byteCount;
    if (queuedBytes >= WireProtocol.TARGET_FRAME_BYTES) {
      scheduleImmediateFlush();
    }
  }

  /** Flushes after the loop's current tasks, whose messages thus share the frame. */
  void scheduleImmediateFlush() {
    if (!taskQueued) {
      taskQueued = true;
      cancelTimer();
      loop.execute(flushTask);
    }
  }

  /** Records that everything queued is being sent, and returns the time. */
  long startFlush() {
    taskQueued = false;
    timer = null;
    queuedBytes = 0;
    lastFlushNanos = loop.nanoTime();
    return lastFlushNanos;
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
