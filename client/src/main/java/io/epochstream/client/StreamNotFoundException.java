package io.epochstream.client;

import io.epochstream.protocol.Response;

/** The stream was never created, or was deleted. */
public final class StreamNotFoundException extends EpochStreamException {
  private static final long serialVersionUID = 1;

  StreamNotFoundException(Response.Refused refusal) {
    super(refusal);
  }
}
