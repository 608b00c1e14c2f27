package io.epochstream.client;

import io.epochstream.protocol.Response;

/** The stream is closed and accepts no writes. */
public final class StreamClosedException extends EpochStreamException {
  private static final long serialVersionUID = 1;

  StreamClosedException(Response.Refused refusal) {
    super(refusal);
  }
}
