package io.epochstream.client.cluster;

import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Response;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a command that accepts any incarnation may be bound to the current one.
 *
 * <p>A caller that has stopped waiting may have repeated the command elsewhere and reused the name.
 * The channel asks after it has learned the incarnation, so an accepted command affects only an
 * incarnation that existed while its caller was waiting.
 */
@FunctionalInterface
@InternalApi
public interface BindingGuard {
  /** For a caller that waits for every response. */
  BindingGuard NONE = () -> null;

  /** Returns the refusal that ends the command without an effect, or null to send it. */
  Response.@Nullable Refused findRefusal();
}
