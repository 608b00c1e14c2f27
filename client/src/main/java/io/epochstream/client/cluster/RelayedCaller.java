package io.epochstream.client.cluster;

import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Response;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the requests that a node relays for one connection. That client resends an attempt
 * command after {@code UNAVAILABLE}, so its later ones for the stream must fail with it.
 */
@InternalApi
public final class RelayedCaller implements BindingGuard {
  @Override
  public Response.@Nullable Refused findRefusal() {
    return null;
  }
}
