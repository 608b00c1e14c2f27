package io.epochstream.bench.generator;

import io.epochstream.runtime.netty.NettyEventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes an event loop poll its sockets and timers at a fixed interval, instead of waking for each
 * of them. A wake-up costs more than the append that it serves. The delay, at most one interval per
 * message, is part of every measured latency. See journal/load-generator.md.
 */
final class LoopPacer {
  private static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final NettyEventLoop loop;
  private long iterationStartNanos = System.nanoTime();

  private LoopPacer(NettyEventLoop loop) {
    this.loop = loop;
  }

  /** Paces {@code loop} from now on, if it has more than one append per interval to send. */
  static void paceIfBusy(NettyEventLoop loop, double appendsPerSecond) {
    if (appendsPerSecond * INTERVAL_NANOS > TimeUnit.SECONDS.toNanos(1)) {
      new LoopPacer(loop).scheduleSleep();
    }
  }

  /**
   * The timer keeps the next poll from blocking, and the sleep follows all tasks that the poll
   * causes.
   */
  private void scheduleSleep() {
    loop.schedule(
        0,
        () ->
            ((SingleThreadEventLoop) loop.getDelegate())
                .executeAfterEventLoopIteration(this::sleepUntilNextIteration));
  }

  private void sleepUntilNextIteration() {
    LockSupport.parkNanos(iterationStartNanos + INTERVAL_NANOS - System.nanoTime());
    iterationStartNanos = System.nanoTime();
    scheduleSleep();
  }
}
