package io.epochstream.bench.backend;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;

/**
 * The base of a channel to a peer system. All workers of a generator thread share one, so it stays
 * open until the generator exits. No peer target supports {@link Feature#LOST_OUTCOMES} or {@link
 * Feature#TERMINATIONS}, so the resolver's listings are empty and cost the servers nothing.
 */
public abstract class PeerChannel implements ClusterChannel {
  public static final Response OPENED = new Response.Opened(List.of());
  public static final Response DONE = new Response.Done();

  private final EventLoop loop;

  protected PeerChannel(EventLoop loop) {
    this.loop = loop;
  }

  /** Answers the listings. A subclass passes on the requests that it does not handle. */
  @Override
  public void send(Request request, Consumer<Response> callback) {
    checkArgument(request instanceof Query.ScanQuery, "the target does not support %s", request);
    Response page =
        request instanceof Query.ListAttempts
            ? new Response.AttemptPage(List.of(), null)
            : new Response.StreamPage(List.of(), null);
    loop.execute(() -> callback.accept(page));
  }

  @Override
  public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
    throw new UnsupportedOperationException("readers use the target's ReaderTransport");
  }

  @Override
  public void close() {}
}
