package io.epochstream.gateway.http;

import io.epochstream.client.tail.TailPosition;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;

/**
 * Hides a stream that only an abort has created from Durable Streams clients. They decode all pages
 * with their first response's content type, which the stream's first open or create can replace.
 */
final class ContentTypeGuard {
  private ContentTypeGuard() {}

  /**
   * Applies {@link #confirmContentType} to such a client's first read, whose {@code offset}
   * parameter names no incarnation. For any other read, {@code onConfirmed} runs at once.
   */
  static void confirmFirstRead(
      HttpExchange exchange, TailPosition start, StreamInfo stream, Runnable onConfirmed) {
    if (start.incarnation() == 0 && exchange.getRequest().getParameter("offset") != null) {
      confirmContentType(exchange, stream, onConfirmed);
    } else {
      onConfirmed.run();
    }
  }

  /** Runs {@code onConfirmed} if the content type in {@code stream} is final, or sends 404. */
  static void confirmContentType(HttpExchange exchange, StreamInfo stream, Runnable onConfirmed) {
    if (stream.nextOffset() > 0
        || stream.undecidedAttemptCount() > 0
        || stream.closed()
        || !stream.contentType().equals(ContentKind.DEFAULT_CONTENT_TYPE)
        || !stream.expiry().equals(Expiry.NEVER)) {
      onConfirmed.run();
      return;
    }
    exchange.forwardRequest(
        new Query.DescribeConfigured(stream.name()),
        Response.Described.class,
        described -> {
          if (described.stream().incarnation() == stream.incarnation()
              && described.stream().contentType().equals(stream.contentType())) {
            onConfirmed.run();
          } else {
            // The stream was absent or unconfigured at some time during the request.
            exchange.sendRefusal(
                new Response.Refused(
                    ErrorCode.STREAM_NOT_FOUND,
                    "stream \"%s\" was created during the request".formatted(stream.name())));
          }
        });
  }
}
