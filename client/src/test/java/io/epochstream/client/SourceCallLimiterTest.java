package io.epochstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SourceCallLimiterTest {
  @Test
  void callThatIgnoresInterruptsReleasesItsCaller() {
    CompletableFuture<Outcome> answer =
        new CompletableFuture<Outcome>().completeOnTimeout(Outcome.RUNNING, 30, TimeUnit.SECONDS);
    try (SourceCallLimiter limiter = SourceCallLimiter.createWithTimeout(Duration.ofMillis(20))) {
      assertThatThrownBy(() -> limiter.callSource(answer::join))
          .hasMessage("the OutcomeSource did not return within 20 ms");
    } finally {
      answer.complete(Outcome.RUNNING);
    }
  }

  @Test
  void resultsAndExceptionsAreUnchanged() {
    RuntimeException failure = new IllegalArgumentException("the engine is unreachable");
    try (SourceCallLimiter limiter = SourceCallLimiter.createWithTimeout(Duration.ofMinutes(1))) {
      assertThat(limiter.callSource(() -> Outcome.FAILED)).isEqualTo(Outcome.FAILED);
      assertThatThrownBy(
              () ->
                  limiter.callSource(
                      () -> {
                        throw failure;
                      }))
          .isSameAs(failure);
    }
  }
}
