package io.epochstream.gateway.http.connection;

import io.epochstream.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Detects pauses of the whole process, such as SIGSTOP, by the gaps between the timers of a mostly
 * idle loop. Thread-safe.
 */
public final class PauseDetector {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The time that the I/O loops get to read the requests that arrived during a pause. */
  private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private volatile long lastTickNanos;
  private volatile long backlogEndNanos;

  public PauseDetector(EventLoop loop) {
    this.loop = loop;
    lastTickNanos = loop.nanoTime();
    backlogEndNanos = lastTickNanos;
    loop.execute(this::onTick);
  }

  /** Returns whether a request that was read at {@code receivedNanos} may predate a pause's end. */
  public boolean mayPredatePause(long receivedNanos) {
    // The caller may resume before this loop does. onTick writes the fields in the opposite order.
    return isTickOverdue() || receivedNanos - backlogEndNanos < 0;
  }

  private boolean isTickOverdue() {
    return loop.nanoTime() - lastTickNanos > MIN_PAUSE_NANOS;
  }

  private void onTick() {
    long nowNanos = loop.nanoTime();
    if (isTickOverdue()) {
      backlogEndNanos = nowNanos + BACKLOG_NANOS;
    }
    lastTickNanos = nowNanos;
    loop.schedule(TICK_NANOS, this::onTick);
  }
}
