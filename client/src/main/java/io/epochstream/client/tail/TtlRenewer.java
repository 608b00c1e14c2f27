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
 * Restarts the TTL of a stream for a reader that sends no {@code Query.Read}, which the leader
 * renews itself. Owned by the event loop.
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
  private long nextRenewalNanos;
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
   * Passes the {@code response} of a query to {@code callback}. If it is an empty page or a
   * description of a stream with a TTL, the renewal commits first, and its refusal replaces {@code
   * response}.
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

  /** The timer is independent of the responses, which can wait behind a backlog of records. */
  private void renewTtl() {
    scheduleRenewal(
        Longs.constrainToRange(stream.expiry().ttlMs() / 2, MIN_INTERVAL_MS, MAX_INTERVAL_MS));
    channel.send(new Command.RenewTtl(stream.name()), this::handleResponse);
  }

  private void handleResponse(Response response) {
    // The next regular renewal would arrive a whole TTL after the last successful one.
    if (!cancelled
        && response instanceof Response.Refused refusal
        && refusal.code().isRetryable()
        && nextRenewalNanos - loop.nanoTime() > TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MS)) {
      timer.cancel();
      scheduleRenewal(RETRY_DELAY_MS);
    }
  }

  private void scheduleRenewal(long delayMs) {
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(delayMs);
    nextRenewalNanos = loop.nanoTime() + delayNanos;
    timer = loop.schedule(delayNanos, this::renewTtl);
  }

  @Override
  public void cancel() {
    cancelled = true;
    timer.cancel();
  }
}
