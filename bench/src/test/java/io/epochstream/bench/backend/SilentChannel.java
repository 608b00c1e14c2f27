package io.epochstream.bench.backend;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import java.util.function.Consumer;

/** A store that never answers. */
public final class SilentChannel implements ClusterChannel {
  @Override
  public void send(Request request, Consumer<Response> callback) {}

  @Override
  public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
    return () -> {};
  }

  @Override
  public void close() {}
}
