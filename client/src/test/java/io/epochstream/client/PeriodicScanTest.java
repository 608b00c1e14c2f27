package io.epochstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.netty.NettyEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PeriodicScanTest {
  @Test
  void itemWithARetryableFailureIsProcessedAgainAfterItLeavesTheListing()
      throws InterruptedException {
    AtomicBoolean listed = new AtomicBoolean(true);
    CountDownLatch calls = new CountDownLatch(3);
    try (NettyEventLoop loop = new NettyEventLoop("test")) {
      new PeriodicScan<String>(
              loop,
              cursor ->
                  CompletableFuture.completedFuture(
                      new PeriodicScan.Page<>(
                          listed.getAndSet(false) ? List.of("attempt") : List.of(), null)),
              item -> {
                calls.countDown();
                return calls.getCount() == 0
                    ? CompletableFuture.completedFuture(true)
                    : CompletableFuture.failedFuture(
                        new UnavailableException(
                            new Response.Refused(ErrorCode.UNAVAILABLE, "no leader")));
              },
              Duration.ZERO,
              Duration.ofMillis(1),
              () -> calls.getCount() == 0)
          .start();
      assertThat(calls.await(30, TimeUnit.SECONDS)).isTrue();
    }
  }
}
