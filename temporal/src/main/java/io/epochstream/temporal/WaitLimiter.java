package io.epochstream.temporal;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Bounds the workflow task slots that wait for an unavailable cluster or shard, so that a worker
 * still runs its other workflows. Thread-safe.
 *
 * <p>Temporal retries a workflow task without a limit. An activity must not use this class, because
 * each refusal would consume one of its attempts.
 *
 * <p>An outage starts when a request has been pending for longer than a failover takes. A request
 * that is answered within {@link #CHECK_INTERVAL} is never affected.
 */
final class WaitLimiter {
  private static final int MAX_OUTAGE_WAITS = 16;
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration OUTAGE_THRESHOLD = Duration.ofSeconds(5);

  private final Semaphore permits = new Semaphore(MAX_OUTAGE_WAITS);
  private volatile long outageEndNanos = System.nanoTime();

  /**
   * Returns the result of {@code request}, which is canceled if this method throws.
   *
   * @throws IllegalStateException if {@link #MAX_OUTAGE_WAITS} other threads wait during an outage
   */
  <T> T awaitResult(Future<T> request) {
    long startNanos = System.nanoTime();
    boolean hasPermit = false;
    try {
      while (true) {
        try {
          return request.get(CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
          // The checks below decide whether to keep waiting.
        }
        long nowNanos = System.nanoTime();
        if (nowNanos - startNanos > OUTAGE_THRESHOLD.toNanos()) {
          // Lasts until the successors of timed-out requests have reached the threshold.
          outageEndNanos = nowNanos + 2 * OUTAGE_THRESHOLD.toNanos();
        }
        if (!hasPermit && nowNanos - outageEndNanos < 0) {
          hasPermit = permits.tryAcquire();
          if (!hasPermit) {
            throw new IllegalStateException(
                "the epochstream cluster has not answered, and %d other workflow tasks wait for it"
                    .formatted(MAX_OUTAGE_WAITS));
          }
        }
      }
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while waiting for the cluster");
    } finally {
      request.cancel(/* mayInterruptIfRunning= */ true);
      if (hasPermit) {
        permits.release();
      }
    }
  }
}
