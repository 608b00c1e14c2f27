package io.epochstream.client;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.epochstream.protocol.InternalApi;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time for which a call to an {@link OutcomeSource} occupies the calling thread. The
 * call runs on a separate thread, because a blocked socket read ignores interrupts. Thread-safe.
 */
@InternalApi
public final class SourceCallLimiter implements AutoCloseable {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  /** Runs each call on the calling thread, for a client that owns no threads. */
  static final SourceCallLimiter NONE = new SourceCallLimiter(null, CALL_TIMEOUT);

  /** Includes the threads of the calls that have timed out and not returned. */
  private static final int MAX_THREAD_COUNT = 256;

  private final @Nullable ExecutorService threads;
  private final Duration timeout;

  private SourceCallLimiter(@Nullable ExecutorService threads, Duration timeout) {
    this.threads = threads;
    this.timeout = timeout;
  }

  static SourceCallLimiter createWithTimeout(Duration timeout) {
    return new SourceCallLimiter(
        new ThreadPoolExecutor(
            0,
            MAX_THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            new ThreadFactoryBuilder()
                .setNameFormat("epochstream-source-%d")
                .setDaemon(true)
                .build()),
        timeout);
  }

  static IllegalStateException createTimeoutFailure(Duration timeout) {
    return new IllegalStateException(
        "the OutcomeSource did not return within " + timeout.toMillis() + " ms");
  }

  /** Returns the result of {@code call}, or interrupts it and throws after the timeout. */
  <T> T callSource(Supplier<T> call) {
    if (threads == null) {
      return call.get();
    }
    Future<T> result;
    try {
      result = threads.submit(call::get);
    } catch (RejectedExecutionException e) {
      throw new IllegalStateException(
          "the client is closed, or " + MAX_THREAD_COUNT + " OutcomeSource calls have not returned",
          e);
    }
    try {
      return result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      throw createTimeoutFailure(timeout);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while waiting for the OutcomeSource");
    } catch (ExecutionException e) {
      if (e.getCause() != null) {
        Throwables.throwIfUnchecked(e.getCause());
      }
      throw new IllegalStateException("the OutcomeSource threw a checked exception", e);
    } finally {
      result.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  @Override
  public void close() {
    if (threads != null) {
      threads.shutdownNow();
    }
  }
}
