package io.epochstream.client;

import io.epochstream.protocol.Response;

/**
 * The cluster is unreachable, overloaded or out of disk space, so the request may succeed later.
 * With the code {@code UNAVAILABLE} the request may have taken effect.
 */
public final class UnavailableException extends EpochStreamException {
  private static final long serialVersionUID = 1;

  UnavailableException(Response.Refused refusal) {
    super(refusal);
  }
}
