package io.epochstream.gateway.http.endpoint;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.epochstream.client.HistoryRead;
import io.epochstream.client.PageRead;
import io.epochstream.client.RecordPage;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailListener;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.gateway.http.connection.Access;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.format.ConversationFormat;
import io.epochstream.gateway.http.format.RecordFormats;
import io.epochstream.gateway.http.request.IncomingRequest;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.gateway.http.request.TextValues;
import io.epochstream.gateway.http.sse.GzipBody;
import io.epochstream.gateway.http.sse.SseContext;
import io.epochstream.gateway.http.sse.TailRegistry;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Serves GET and HEAD of the Durable Streams protocol, and the other pages of the committed view.
 */
public final class StreamReadEndpoint {
  private static final long MAX_LONG_POLL_TIMEOUT_MS = 300_000;

  /** The first read of the shard completes a page, so a request holds no page while it waits. */
  private static final long HISTORY_PAGE_BYTES = 1;

  private final TailRegistry tails;
  private final SseContext sseContext;

  public StreamReadEndpoint(TailRegistry tails, SseContext sseContext) {
    this.tails = tails;
    this.sseContext = sseContext;
  }

  public static void describeStream(HttpExchange exchange) {
    exchange.forwardRequest(
        new Query.Describe(StreamHeaders.getStreamName(exchange)),
        Response.Described.class,
        described -> {
          StreamInfo stream = described.stream();
          HttpHeaders headers =
              exchange.getResponseHeaders().set("Content-Type", stream.contentType());
          StreamHeaders.setPosition(headers, stream, stream.nextOffset(), stream.hasEnded());
          if (stream.expiry().ttlMs() != Expiry.UNSET) {
            headers.set(StreamHeaders.TTL, stream.expiry().ttlMs() / 1000);
          }
          if (stream.expiry().expiresAtMs() != Expiry.UNSET) {
            headers.set(
                StreamHeaders.EXPIRES_AT,
                Instant.ofEpochMilli(stream.expiry().expiresAtMs()).toString());
          }
          exchange.sendEmpty(200);
        });
  }

  public void readStream(HttpExchange exchange) {
    IncomingRequest request = exchange.getRequest();
    String name = StreamHeaders.getStreamName(exchange);
    String mode = request.getChoiceParameter("live", "long-poll", "sse");
    if (!mode.isEmpty()
        && request.getParameter("offset") == null
        && request.getParameter("last") == null
        && request.getParameter("lastAttempts") == null) {
      throw RefusalException.invalidRequest("live=%s needs an offset parameter or last", mode);
    }
    TailPosition start = TextValues.parseStart(request);
    if (mode.equals("sse")) {
      TextValues.checkNoLimit(request);
      new StreamSseResponse(exchange, sseContext).start(tails, name, start);
      return;
    }
    long timeoutMs =
        request.getIntegerParameter(
            "timeoutMs",
            exchange.getSettings().longPollTimeout().toMillis(),
            0,
            MAX_LONG_POLL_TIMEOUT_MS);
    if (!mode.isEmpty()) {
      exchange.checkAccess(new Access(Access.Action.READ, name));
      exchange.admitAsTail();
    }
    readPage(
        exchange,
        name,
        start,
        page -> {
          if (mode.isEmpty()) {
            sendPage(exchange, page, !start.isRelativeToTail());
          } else if (page.records().getRecordCount() > 0 || page.stream().hasEnded()) {
            sendLongPollPage(exchange, page);
          } else {
            new LongPoll(exchange, page.stream()).start(timeoutMs);
          }
        });
  }

  /** Serves a page of a stream or a conversation, whose entries name their attempts. */
  public void readHistory(HttpExchange exchange, boolean isConversation) {
    IncomingRequest request = exchange.getRequest();
    String name =
        TextValues.checkStreamName(request.getParameter("stream"), exchange.getSettings().limits());
    String before = request.getParameter("before");
    new HistoryRead(
            exchange::forwardRequest,
            TextValues.parseRangeStart(request),
            before == null ? TailPosition.NOW : TextValues.parseOffset("before", before),
            HISTORY_PAGE_BYTES,
            page -> {
              exchange.getResponseHeaders().add("Vary", "Accept-Encoding");
              sendBody(exchange, "application/json", ConversationFormat.encodePage(page));
            },
            exchange::sendRefusal)
        .start(isConversation ? TextValues.toConversation(name) : name);
  }

  private static void readPage(
      HttpExchange exchange, String name, TailPosition start, Consumer<RecordPage> onPage) {
    long limit =
        exchange
            .getRequest()
            .getIntegerParameter("limit", Epoch.MAX_COMPONENT, 1, Epoch.MAX_COMPONENT);
    new PageRead(
            exchange::forwardRequest,
            name,
            Ints.saturatedCast(limit),
            onPage,
            exchange::sendRefusal)
        .start(start);
  }

  /**
   * Includes a checksum, because a recreated or restored cluster reuses incarnations and offsets.
   */
  private static String getEntityTag(RecordPage page, byte[] body) {
    String suffix = page.isLast() ? ":end" : page.isUpToDate() ? ":tail" : "";
    return "\"%s:%s:%s:%s%s\""
        .formatted(
            page.stream().incarnation(),
            page.offset(),
            page.getNextOffset(),
            Hashing.crc32c().hashBytes(body),
            suffix);
  }

  private void sendLongPollPage(HttpExchange exchange, RecordPage page) {
    if (!page.isLast()) {
      exchange
          .getResponseHeaders()
          .set(StreamHeaders.CURSOR, StreamHeaders.createCacheCursor(exchange));
    }
    if (page.records().getRecordCount() > 0) {
      sendPage(exchange, page, false);
    } else {
      setPosition(exchange, page);
      exchange.sendEmpty(204);
    }
  }

  private void sendPage(HttpExchange exchange, RecordPage page, boolean cacheable) {
    setPosition(exchange, page);
    // A text/html stream must not run scripts in this origin when a browser opens it.
    HttpHeaders headers =
        exchange.getResponseHeaders().set("Content-Security-Policy", "sandbox; default-src 'none'");
    String contentType = page.stream().contentType();
    byte[] body =
        ContentKind.of(contentType) == ContentKind.JSON
            ? RecordFormats.joinAsJsonArray(page.records())
            : RecordFormats.concatenate(page.records());
    headers.add("Vary", "Accept-Encoding");
    if (cacheable) {
      String entityTag = getEntityTag(page, body);
      headers.set("ETag", entityTag).set("Cache-Control", "private, no-cache");
      String knownTags = exchange.getRequest().getHeader("If-None-Match");
      if (knownTags != null && knownTags.contains(entityTag)) {
        exchange.sendEmpty(304);
        return;
      }
    }
    sendBody(exchange, contentType, body);
  }

  private void sendBody(HttpExchange exchange, String contentType, byte[] body) {
    boolean isCompressed =
        body.length >= GzipBody.MIN_COMPRESSED_BYTES
            && ContentKind.of(contentType) != ContentKind.BINARY
            && GzipBody.isAccepted(exchange.getRequest())
            && sseContext.compressionBudget.tryCompress(body.length);
    exchange.sendBytes(
        200,
        contentType,
        isCompressed ? GzipBody.begin(exchange, sseContext.deflater).encodeBody(body) : body);
  }

  private static void setPosition(HttpExchange exchange, RecordPage page) {
    StreamHeaders.setPosition(
        exchange.getResponseHeaders(), page.stream(), page.getNextOffset(), page.isLast());
    if (page.isUpToDate()) {
      exchange.getResponseHeaders().set(StreamHeaders.UP_TO_DATE, "true");
    }
  }

  /**
   * Waits at the tail for a change or the timeout. It then reads again, so "up to date" is
   * linearizable.
   */
  private final class LongPoll implements TailListener {
    private final HttpExchange exchange;
    private final String name;
    private final TailPosition tail;
    private boolean reading;

    LongPoll(HttpExchange exchange, StreamInfo stream) {
      this.exchange = exchange;
      this.name = stream.name();
      this.tail = new TailPosition(stream.incarnation(), stream.nextOffset());
    }

    void start(long timeoutMs) {
      tails.checkCapacity(List.of(name));
      tails.openCursor(
          exchange,
          name,
          this,
          (hub, listener) -> hub.openCursor(name, TailView.COMMITTED, tail, listener));
      exchange.cancelOnFinish(
          exchange.getLoop().schedule(TimeUnit.MILLISECONDS.toNanos(timeoutMs), this::readAgain));
    }

    @Override
    public void onEvent(TailEvent event) {
      if (!(event instanceof TailEvent.CaughtUp)) {
        readAgain();
      }
    }

    @Override
    public void onFailure(Response.Refused refusal) {
      exchange.sendRefusal(refusal);
    }

    private void readAgain() {
      if (!reading) {
        reading = true;
        exchange.runHandler(
            () -> readPage(exchange, name, tail, page -> sendLongPollPage(exchange, page)));
      }
    }
  }
}
