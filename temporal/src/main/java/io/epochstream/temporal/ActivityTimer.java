package io.epochstream.temporal;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Applies an attempt's start-to-close timeout, which an operator can extend while the attempt runs.
 *
 * @param timeoutReader reads the current timeout from Temporal. A failure counts as no extension
 * @param returned cancels the timer when it completes
 */
record ActivityTimer(
    Supplier<Duration> timeoutReader,
    Executor executor,
    CompletableFuture<Void> returned,
    Runnable onTimeout) {
  void scheduleCheck(Duration elapsed, Duration timeout) {
    var unused =
        returned
            .copy()
            .orTimeout(timeout.minus(elapsed).toMillis(), TimeUnit.MILLISECONDS)
            .exceptionally(
                error -> {
                  executor.execute(() -> checkTimeout(timeout));
                  return null;
                });
  }

  private void checkTimeout(Duration elapsed) {
    Duration timeout = Duration.ZERO;
    try {
      timeout = timeoutReader.get();
    } finally {
      if (timeout.compareTo(elapsed) > 0) {
        scheduleCheck(elapsed, timeout);
      } else {
        onTimeout.run();
      }
    }
  }
}
