package io.epochstream.client;

import io.epochstream.protocol.Response;

/** A newer attempt, another writer or an outcome has ended this attempt. It must not complete. */
public final class FencedException extends EpochStreamException {
  private static final long serialVersionUID = 1;

  FencedException(Response.Refused refusal) {
    super(refusal);
  }
}
