package io.epochstream.server.node;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.Scrubber;
import java.time.Duration;

/** Paces the verification of a node's record files. Owned by the shard loop. */
final class ScrubScheduler {
  /** A start is busy enough without it. */
  private static final Duration START_DELAY = Duration.ofMinutes(1);

  private static final Duration PAUSE_BETWEEN_PASSES = Duration.ofDays(1);
  private static final Duration MAX_PASS_DURATION = Duration.ofDays(7);
  private static final long MIN_BYTES_PER_SECOND = 4 << 20;

  private final EventLoop loop;
  private final BlockingExecutor executor;
  private final Scrubber scrubber;
  private Cancellable timer;
  private long verifiedBytes;
  private boolean closed;

  ScrubScheduler(EventLoop loop, BlockingExecutor executor, Scrubber scrubber) {
    this.loop = loop;
    this.executor = executor;
    this.scrubber = scrubber;
    timer = loop.schedule(START_DELAY.toNanos(), this::startPass);
  }

  long getVerifiedBytes() {
    return verifiedBytes;
  }

  void close() {
    closed = true;
    timer.cancel();
  }

  private void startPass() {
    runStep(
        Math.max(MIN_BYTES_PER_SECOND, scrubber.getStoredBytes() / MAX_PASS_DURATION.toSeconds()));
  }

  private void runStep(long bytesPerSecond) {
    executor.submit(
        scrubber::verifyNextBlocks,
        byteCount -> {
          verifiedBytes += byteCount;
          if (!closed) {
            timer =
                byteCount == 0
                    ? loop.schedule(PAUSE_BETWEEN_PASSES.toNanos(), this::startPass)
                    : loop.schedule(
                        Duration.ofSeconds(byteCount).dividedBy(bytesPerSecond).toNanos(),
                        () -> runStep(bytesPerSecond));
          }
        });
  }
}
