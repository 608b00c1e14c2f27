package io.epochstream.client.tail;

import com.google.common.primitives.Longs;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Keeps a stream with a TTL from expiring while a reader follows it. Owned by the event loop. */
@InternalApi
public final class TtlRenewer implements Cancellable {
  private static final long MIN_INTERVAL_MS = 250;
  private static final long MAX_INTERVAL_MS = TimeUnit.HOURS.toMillis(1);

  private final EventLoop loop;
  private final ClusterChannel channel;
  private final StreamInfo stream;
  private Cancellable timer = () -> {};
  private boolean cancelled;

  private TtlRenewer(EventLoop loop, ClusterChannel channel, StreamInfo stream) {
    this.loop = loop;
    this.channel = channel;
    this.stream = stream;
  }

  /** Renews the TTL of {@code stream}, if it has one, now and until the result is cancelled. */
  public static Cancellable start(EventLoop loop, ClusterChannel channel, StreamInfo stream) {
    if (stream.expiry().ttlMs() == Expiry.UNSET) {
      return () -> {};
    }
    TtlRenewer renewer = new TtlRenewer(loop, channel, stream);
    renewer.renewTtl();
    return renewer;
  }

  private void renewTtl() {
    scheduleRenewal(
        Longs.constrainToRange(stream.expiry().ttlMs() / 2, MIN_INTERVAL_MS, MAX_INTERVAL_MS));
    channel.send(
        new Command.RenewTtl(stream.name()),
        response -> {
          // The next regular renewal would arrive a whole TTL after the last successful one.
          if (response instanceof Response.Refused refusal && refusal.code().isRetryable()) {
            scheduleRenewal(MIN_INTERVAL_MS);
          }
        });
  }

  private void scheduleRenewal(long delayMs) {
    timer.cancel();
    if (!cancelled) {
      timer = loop.schedule(TimeUnit.MILLISECONDS.toNanos(delayMs), this::renewTtl);
    }
  }

  @Override
  public void cancel() {
    cancelled = true;
    timer.cancel();
  }
}
