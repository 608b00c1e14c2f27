package io.epochstream.gateway.session;

import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Measures for how long a request of one I/O loop may have been waiting for its leader. The I/O
 * loop sends samples through its queue to the shard loop, so a stall of either loop or a backlog in
 * that queue counts too.
 */
final class RequestDelayProbe {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A loop without a request in this many samples, or 30 s, has no tail of a TTL below 60 s. */
  private static final int IDLE_SAMPLE_COUNT = 300;

  private static final long IDLE_SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A refused request counts as waiting for this long, within which its client resends it. */
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1_200);

  private final EventLoop ioLoop;
  private final Executor toShardLoop;
  private final List<RoutingChannel> channels = new CopyOnWriteArrayList<>();

  // Owned by the I/O loop.
  private Cancellable timer = () -> {};
  private int inactiveSampleCount;

  // The current series of refusals. Owned by the I/O loop.
  private boolean refusing;
  private long firstRefusalNanos;
  private long lastRefusalNanos;

  /** The start of the oldest wait, or the due time of the next sample. Owned by the shard loop. */
  private long waitStartNanos;

  private boolean sampled;

  RequestDelayProbe(EventLoop ioLoop, Executor toShardLoop) {
    this.ioLoop = ioLoop;
    this.toShardLoop = toShardLoop;
  }

  /** May be called on any thread. */
  void addChannel(RoutingChannel channel) {
    channels.add(channel);
    channel.setActivityListener(this::recordActivity);
  }

  /** Ends the idle period. Called on the I/O loop. */
  void recordActivity() {
    boolean wasIdle = inactiveSampleCount == IDLE_SAMPLE_COUNT;
    inactiveSampleCount = 0;
    if (wasIdle) {
      timer.cancel();
      sendSample();
    }
  }

  /** Records that a read or a renewal got {@code OVERLOADED}. Called on the I/O loop. */
  void recordRefusal() {
    lastRefusalNanos = ioLoop.nanoTime();
    if (!refusing) {
      refusing = true;
      firstRefusalNanos = lastRefusalNanos;
    }
  }

  /** Sends a sample, and schedules the next one. Called on the I/O loop. */
  void sendSample() {
    inactiveSampleCount = Math.min(inactiveSampleCount + 1, IDLE_SAMPLE_COUNT);
    long intervalNanos =
        inactiveSampleCount == IDLE_SAMPLE_COUNT
            ? IDLE_SAMPLE_INTERVAL_NANOS
            : SAMPLE_INTERVAL_NANOS;
    timer = ioLoop.schedule(intervalNanos, this::sendSample);
    long nowNanos = ioLoop.nanoTime();
    refusing &= nowNanos - lastRefusalNanos < RETRY_INTERVAL_NANOS;
    long waitNanos = refusing ? nowNanos - firstRefusalNanos : 0;
    for (RoutingChannel channel : channels) {
      waitNanos = Math.max(waitNanos, channel.measureLongestWaitNanos());
    }
    long startNanos = waitNanos > 0 ? nowNanos - waitNanos : nowNanos + intervalNanos;
    toShardLoop.execute(
        () -> {
          sampled = true;
          waitStartNanos = startNanos;
        });
  }

  /** Called on the shard loop. */
  long getDelayNanos() {
    return sampled ? Math.max(0, ioLoop.nanoTime() - waitStartNanos) : 0;
  }
}
