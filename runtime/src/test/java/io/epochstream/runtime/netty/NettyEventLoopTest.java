package io.epochstream.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.runtime.Cancellable;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class NettyEventLoopTest {
  @Test
  void busyTimeCountsTasksButNotWaitingForThem() {
    Duration step = Duration.ofMillis(200);
    long startNanos = System.nanoTime();
    try (NettyEventLoop loop = new NettyEventLoop("test")) {
      CompletableFuture<Long> busyNanos = new CompletableFuture<>();
      loop.execute(
          () -> {
            Uninterruptibles.sleepUninterruptibly(step);
            loop.schedule(3 * step.toNanos(), () -> busyNanos.complete(loop.getBusyNanos()));
          });

      assertThat(busyNanos.join())
          .isBetween(step.toNanos(), System.nanoTime() - startNanos - step.toNanos());
    }
  }

  @Test
  void urgentTaskPassesABacklogOfTasks() {
    AtomicInteger finishedCount = new AtomicInteger();
    CompletableFuture<Integer> passedCount = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop("test")) {
      loop.execute(
          () -> {
            for (int i = 0; i < 20; i++) {
              loop.execute(
                  () -> {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
                    finishedCount.incrementAndGet();
                  });
            }
            loop.executeAheadOfBacklog(() -> passedCount.complete(20 - finishedCount.get()));
          });

      assertThat(passedCount.join()).isGreaterThanOrEqualTo(19);
    }
  }

  @Test
  void executeWithinLosesNoWakeUpWhileTimersExpireAndAreCancelled() throws InterruptedException {
    Semaphore completions = new Semaphore(0);
    try (NettyEventLoop loop = new NettyEventLoop("test")) {
      Runnable task =
          () -> {
            Cancellable timer = loop.schedule(loop.getRandom().nextLong(200_000), () -> {});
            if (loop.getRandom().nextBoolean()) {
              timer.cancel();
            }
            completions.release();
          };
      for (int i = 0; i < 300; i++) {
        loop.executeWithin(100_000, task);
        assertThat(completions.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
      }
    }
  }
}
