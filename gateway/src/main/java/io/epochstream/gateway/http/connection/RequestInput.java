package io.epochstream.gateway.http.connection;

import io.netty.channel.ChannelHandler;

/** The handler that decodes the requests of an {@link HttpConnection}, in one version of HTTP. */
public interface RequestInput extends ChannelHandler {
  /** Returns the size of the input that is not yet part of a message. */
  long getRetainedBytes();

  /** Returns whether the incomplete head may be that of an {@code EventSource}. */
  boolean isReadingEventsHead();

  /** Decodes the input that waited behind a queued request. */
  void resumeDecoding();

  /**
   * Lets the client send, or stops it.
   *
   * @param reservedBytes the memory that is reserved for the current request's body
   */
  void setReading(boolean enabled, int reservedBytes);

  /** Frees the buffers. Later input is discarded. */
  void discardInput();
}
