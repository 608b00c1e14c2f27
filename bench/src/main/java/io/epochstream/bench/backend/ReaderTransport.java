package io.epochstream.bench.backend;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens the reader connections of one partition. All calls and callbacks are on its event loop. */
public interface ReaderTransport {
  /** Starts to connect to {@code server}. No method of {@code listener} is called inline. */
  ReaderConnection connect(URI server, Subscription subscription, DeliveryListener listener);

  /**
   * What a reader asks for.
   *
   * @param resumeToken the position of an earlier connection, which overrides {@code fromStart}
   * @param heldAttempts the provisional records that the reader holds at {@code resumeToken}
   * @param readBytesPerSecond the read throttle, or 0 for none
   * @param retryLevel see {@link ReaderTimeouts#getRetryLevel}
   * @param isMovable whether the server may move the reader to another server
   * @param acceptsRedirect whether the server may redirect the reader to a replica of the stream
   * @param failedServer the server of the connection that has just failed, which no redirect may
   *     name
   * @param hedgeServer a server that may also get the request if the response is late
   */
  record Subscription(
      String stream,
      boolean provisional,
      boolean fromStart,
      @Nullable String resumeToken,
      List<HeldAttempt> heldAttempts,
      double readBytesPerSecond,
      int retryLevel,
      boolean isMovable,
      boolean acceptsRedirect,
      @Nullable URI failedServer,
      @Nullable URI hedgeServer) {}

  /** One connection. Its listener gets no call after {@link #close} or {@link #leaveHalfOpen}. */
  interface ReaderConnection {
    /** Returns the position after the last delivery, or null if the server has named none. */
    @Nullable String getResumeToken();

    void close();

    /** Stops reading and leaves the socket open, so that the server sees no disconnect. */
    void leaveHalfOpen();
  }
}
