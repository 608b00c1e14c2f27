package io.epochstream.client.tail;

import com.google.common.primitives.Longs;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Restarts the TTL of a stream that is read. A query changes nothing, so the renewal is a separate
 * command. Owned by the event loop.
 */
@InternalApi
public final class TtlRenewer implements Cancellable {
  private static final long RETRY_DELAY_MS = 250;
  private static final long MIN_INTERVAL_MS = 10;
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

  /**
   * Passes the {@code response} of a query to {@code callback}. If it is a page or a description of
   * a stream with a TTL, the renewal commits first, and its refusal replaces {@code response}.
   */
  public static void deliverAfterRenewal(
      BiConsumer<Request, Consumer<Response>> sender,
      Response response,
      Consumer<Response> callback) {
    StreamInfo stream = null;
    if (response instanceof Response.Records page) {
      stream = page.stream();
    } else if (response instanceof Response.Described described) {
      stream = described.stream();
    }
    if (stream == null || stream.expiry().ttlMs() == Expiry.UNSET) {
      callback.accept(response);
    } else {
      sender.accept(
          new Command.RenewTtl(stream.name()),
          renewal -> callback.accept(renewal instanceof Response.Refused ? renewal : response));
    }
  }

  private void renewTtl() {
    long intervalMs =
        Longs.constrainToRange(stream.expiry().ttlMs() / 2, MIN_INTERVAL_MS, MAX_INTERVAL_MS);
    long sentNanos = loop.nanoTime();
    channel.send(
        new Command.RenewTtl(stream.name()),
        response -> {
          if (response instanceof Response.Refused refusal && refusal.code().isRetryable()) {
            // The next regular renewal would arrive a whole TTL after the last successful one.
            scheduleRenewal(Math.min(intervalMs, RETRY_DELAY_MS));
          } else {
            long elapsedMs = TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - sentNanos);
            scheduleRenewal(Math.max(0, intervalMs - elapsedMs));
          }
        });
  }

  private void scheduleRenewal(long delayMs) {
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
