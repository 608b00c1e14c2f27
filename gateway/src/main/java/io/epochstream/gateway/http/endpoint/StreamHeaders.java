package io.epochstream.gateway.http.endpoint;

import com.google.common.net.UrlEscapers;
import com.google.common.primitives.Longs;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.request.TextValues;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.StreamInfo;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Instant;

/** The names and shared values of the Durable Streams protocol. */
public final class StreamHeaders {
  public static final String PATH_PREFIX = "/v1/stream/";
  static final String NEXT_OFFSET = "Stream-Next-Offset";
  static final String UP_TO_DATE = "Stream-Up-To-Date";
  static final String CLOSED = "Stream-Closed";
  static final String CLOSE_REASON = "Stream-Close-Reason";
  static final String INCARNATION = "Stream-Incarnation";
  static final String CREATE_INCARNATION = "Stream-Create-Incarnation";
  static final String GENERATION = "Stream-Generation";
  static final String NEXT = "Stream-Next";
  static final String CURSOR = "Stream-Cursor";
  static final String SEQUENCE = "Stream-Seq";
  static final String TTL = "Stream-TTL";
  static final String EXPIRES_AT = "Stream-Expires-At";
  static final String FORKED_FROM = "Stream-Forked-From";
  static final String PRODUCER_ID = "Producer-Id";
  static final String PRODUCER_EPOCH = "Producer-Epoch";
  static final String PRODUCER_SEQUENCE = "Producer-Seq";

  private static final long CURSOR_ORIGIN_MS = Instant.parse("2024-10-09T00:00:00Z").toEpochMilli();
  private static final long CURSOR_INTERVAL_MS = 20_000;
  private static final int MAX_CURSOR_JITTER = 180;

  private StreamHeaders() {}

  static String getStreamName(HttpExchange exchange) {
    return TextValues.checkStreamName(
        exchange.getRequest().getPath().substring(PATH_PREFIX.length()),
        exchange.getSettings().limits());
  }

  static void setPosition(HttpHeaders headers, StreamInfo stream, long nextOffset, boolean closed) {
    headers.set(NEXT_OFFSET, TextValues.formatOffset(stream.incarnation(), nextOffset));
    if (!stream.getGeneration().isEmpty()) {
      headers.set(GENERATION, UrlEscapers.urlPathSegmentEscaper().escape(stream.getGeneration()));
    }
    String next = stream.getNextToRead();
    if (closed && next != null) {
      headers.set(NEXT, UrlEscapers.urlPathSegmentEscaper().escape(next));
    }
    if (closed) {
      headers.set(CLOSED, "true");
    }
  }

  /** Returns the cache key for the client's next live request, which exceeds the one it echoed. */
  static String createCacheCursor(HttpExchange exchange) {
    long current =
        Math.max(0, exchange.getLoop().currentTimeMillis() - CURSOR_ORIGIN_MS) / CURSOR_INTERVAL_MS;
    String text = exchange.getRequest().getParameter("cursor");
    Long echoed = text == null ? null : Longs.tryParse(text);
    if (echoed == null || echoed < current || echoed > Epoch.MAX_COMPONENT) {
      return Long.toString(current);
    }
    return Long.toString(echoed + 1 + exchange.getLoop().getRandom().nextInt(MAX_CURSOR_JITTER));
  }
}
