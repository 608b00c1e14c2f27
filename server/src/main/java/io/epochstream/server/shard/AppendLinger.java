package io.epochstream.server.shard;

import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Delays the log entries of a loaded node that hold only provisional appends. An entry costs
 * packets, wake-ups and an fsync on every replica, whatever its size. One timer serves all shards,
 * so that their entries share those too. Owned by the shard loop.
 */
final class AppendLinger {
  static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** 5,000 appends per second, which a caller that waits for each fsync does not reach. */
  static final int LOADED_APPENDS_PER_WINDOW = 500;

  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private List<Runnable> callbacks = new ArrayList<>();
  private long windowStartNanos;
  private long appendCount;
  private boolean loaded;

  AppendLinger(EventLoop loop) {
    this.loop = loop;
    windowStartNanos = loop.nanoTime();
  }

  void countAppend() {
    appendCount++;
  }

  /** Returns whether the append rate of the previous window justifies a delay. */
  boolean isLoaded() {
    long elapsedNanos = loop.nanoTime() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      loaded = appendCount * WINDOW_NANOS / elapsedNanos >= LOADED_APPENDS_PER_WINDOW;
      windowStartNanos += elapsedNanos;
      appendCount = 0;
    }
    return loaded;
  }

  /** Runs {@code callback} within {@link #LINGER_NANOS}. */
  void awaitExpiry(Runnable callback) {
    if (callbacks.isEmpty()) {
      loop.schedule(LINGER_NANOS, this::runCallbacks);
    }
    callbacks.add(callback);
  }

  private void runCallbacks() {
    List<Runnable> expired = callbacks;
    callbacks = new ArrayList<>();
    expired.forEach(Runnable::run);
  }
}
