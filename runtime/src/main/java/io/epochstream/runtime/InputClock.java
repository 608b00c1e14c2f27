package io.epochstream.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Bounds how long a loop's input may have waited in its sockets. A pause of the process or a stall
 * of the loop stops this clock until the loop has read the input that arrived meanwhile. Owned by
 * the loop.
 */
public final class InputClock {
  /** The most by which a loop that is on time overestimates a wait. */
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final EventLoop loop;
  private long polledNanos;
  private boolean started;

  public InputClock(EventLoop loop) {
    this.loop = loop;
  }

  /** May be called on any thread. Until then, input is assumed to have no wait. */
  public void start() {
    loop.execute(this::runTick);
  }

  /** Returns the earliest time at which the input that the loop now handles can have arrived. */
  public long getEarliestArrivalNanos() {
    return started ? polledNanos : loop.nanoTime();
  }

  private void runTick() {
    long tickNanos = loop.nanoTime();
    loop.executeAfterPoll(
        () -> {
          polledNanos = tickNanos;
          started = true;
        });
    loop.schedule(TICK_NANOS, this::runTick);
  }
}
