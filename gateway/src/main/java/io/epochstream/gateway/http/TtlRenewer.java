package io.epochstream.gateway.http;

import com.google.common.primitives.Longs;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.Cancellable;
import java.util.concurrent.TimeUnit;

/** Keeps a stream with a TTL from expiring while an event stream reads it. */
final class TtlRenewer implements Cancellable {
  private static final long MIN_INTERVAL_MS = 500;
  private static final long MAX_INTERVAL_MS = TimeUnit.HOURS.toMillis(1);

  private final HttpExchange exchange;
  private final StreamInfo stream;
  private Cancellable timer = () -> {};

  private TtlRenewer(HttpExchange exchange, StreamInfo stream) {
    this.exchange = exchange;
    this.stream = stream;
  }

  static void start(HttpExchange exchange, StreamInfo stream) {
    if (stream.expiry().ttlMs() != Expiry.UNSET) {
      TtlRenewer renewer = new TtlRenewer(exchange, stream);
      exchange.cancelOnFinish(renewer);
      renewer.renewTtl();
    }
  }

  private void renewTtl() {
    exchange.renewTtl(stream);
    long intervalMs =
        Longs.constrainToRange(stream.expiry().ttlMs() / 2, MIN_INTERVAL_MS, MAX_INTERVAL_MS);
    timer = exchange.getLoop().schedule(TimeUnit.MILLISECONDS.toNanos(intervalMs), this::renewTtl);
  }

  @Override
  public void cancel() {
    timer.cancel();
  }
}
