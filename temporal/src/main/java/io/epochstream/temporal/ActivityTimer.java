package io.epochstream.temporal;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Applies an attempt's start-to-close timeout, which an operator can extend while the attempt runs.
 *
 * @param timeoutReader reads the current timeout from Temporal. A failure or a late result counts
 *     as no extension
 * @param executor runs both callbacks, which can block, and must not queue one behind another
 * @param returned cancels the timer when it completes
 */
record ActivityTimer(
    Supplier<Duration> timeoutReader,
    Executor executor,
    CompletableFuture<Void> returned,
    Runnable onTimeout) {
  /** Bounds how long an unreachable Temporal server delays the timeout. */
  private static final long EXTENSION_READ_TIMEOUT_MS = 5000;

  void scheduleCheck(Duration elapsed, Duration timeout) {
    var unused =
        returned
            .copy()
            .orTimeout(timeout.minus(elapsed).toMillis(), TimeUnit.MILLISECONDS)
            .exceptionally(
                error -> {
                  checkTimeout(timeout);
                  return null;
                });
  }

  private void checkTimeout(Duration elapsed) {
    var unused =
        CompletableFuture.supplyAsync(timeoutReader, executor)
            .orTimeout(EXTENSION_READ_TIMEOUT_MS, TimeUnit.MILLISECONDS)
            .exceptionally(error -> Duration.ZERO)
            .thenAcceptAsync(
                timeout -> {
                  if (timeout.compareTo(elapsed) > 0) {
                    scheduleCheck(elapsed, timeout);
                  } else {
                    onTimeout.run();
                  }
                },
                executor);
  }
}
