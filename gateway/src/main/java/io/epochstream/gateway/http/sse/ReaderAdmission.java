package io.epochstream.gateway.http.sse;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * Starts one class of a loop's readers in arrival order, at a rate that falls to a guaranteed
 * minimum as the CPU pressure rises. See journal/reader-balancing.md. Owned by the loop.
 */
public final class ReaderAdmission {
  /**
   * Starts a survivor's 2,500 readers of a failed machine by the end of their timeouts, of which
   * four fifths expire within 1.5 s.
   */
  static final int MIN_RESUMES_PER_SECOND = 1400;

  static final int MIN_NEW_READERS_PER_SECOND = 200;

  /** The starts of one tick share their tasks, frames and read index. */
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A late tick makes up for this much time, so that a busy loop keeps the guaranteed rate. */
  private static final long MAX_CREDIT_NANOS = 5 * TICK_NANOS;

  /** The backlog of an episode starts at a bounded rate, so that it does not cause the next one. */
  private static final double MIN_BACKLOG_SHARE = 0.2;

  private final EventLoop loop;
  private final DoubleSupplier deferralShare;
  private final long maxIntervalNanos;
  private final Set<Runnable> queuedStarts = new LinkedHashSet<>();
  private long nextStartNanos;
  private boolean tickScheduled;

  /** {@code deferralShare} is 0 without CPU pressure, and 1 at its maximum. */
  ReaderAdmission(EventLoop loop, DoubleSupplier deferralShare, int minStartsPerSecond) {
    this.loop = loop;
    this.deferralShare = deferralShare;
    maxIntervalNanos = TimeUnit.SECONDS.toNanos(1) / minStartsPerSecond;
    nextStartNanos = loop.nanoTime();
  }

  /** Returns whether a reader may start now. Otherwise the caller uses {@link #queueStart}. */
  public boolean tryAdmitReader() {
    return queuedStarts.isEmpty() && tryAcquirePermit(deferralShare.getAsDouble());
  }

  /** Runs {@code start} in a later task, unless it is cancelled. */
  public Cancellable queueStart(Runnable start) {
    queuedStarts.add(start);
    scheduleTick();
    return () -> queuedStarts.remove(start);
  }

  private boolean tryAcquirePermit(double share) {
    long nowNanos = loop.nanoTime();
    long creditNanos = Math.min(nowNanos - nextStartNanos, MAX_CREDIT_NANOS);
    if (creditNanos < 0 && share > 0) {
      return false;
    }
    nextStartNanos = nowNanos - creditNanos + (long) (share * maxIntervalNanos);
    return true;
  }

  private void scheduleTick() {
    if (!tickScheduled && !queuedStarts.isEmpty()) {
      tickScheduled = true;
      loop.schedule(TICK_NANOS, this::runTick);
    }
  }

  private void runTick() {
    tickScheduled = false;
    double share = Math.max(MIN_BACKLOG_SHARE, deferralShare.getAsDouble());
    while (!queuedStarts.isEmpty() && tryAcquirePermit(share)) {
      Runnable start = queuedStarts.iterator().next();
      queuedStarts.remove(start);
      start.run();
    }
    scheduleTick();
  }
}
