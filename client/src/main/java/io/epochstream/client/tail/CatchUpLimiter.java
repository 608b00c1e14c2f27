package io.epochstream.client.tail;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Bounds a hub's reads for cursors that are still catching up. After a burst of connects they wait
 * here and not at the shards, where they would delay the reads that deliver a commit.
 */
final class CatchUpLimiter {
  static final int MAX_RUNNING_READS = 64;

  /** A slower read stops counting, so that an unavailable shard does not block the others. */
  private static final long PERMIT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;

  /** Holds at most the concurrent reads of each cursor. */
  private final ArrayDeque<Consumer<Permit>> queuedReads = new ArrayDeque<>();

  private int runningCount;
  private boolean starting;

  /** The right to run one read. */
  final class Permit {
    private final Cancellable timer = loop.schedule(PERMIT_TIMEOUT_NANOS, this::release);
    private boolean released;

    void release() {
      if (!released) {
        released = true;
        timer.cancel();
        runningCount--;
        startReads();
      }
    }
  }

  CatchUpLimiter(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code read}, at once or later. It must release its permit when it has a response. */
  void submitRead(Consumer<Permit> read) {
    queuedReads.add(read);
    startReads();
  }

  private void startReads() {
    if (starting) {
      return;
    }
    starting = true;
    while (runningCount < MAX_RUNNING_READS && !queuedReads.isEmpty()) {
      runningCount++;
      queuedReads.remove().accept(new Permit());
    }
    starting = false;
  }
}
