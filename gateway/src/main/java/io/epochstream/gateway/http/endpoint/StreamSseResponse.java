package io.epochstream.gateway.http.endpoint;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import io.epochstream.client.tail.TailCursor;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailListener;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.gateway.flush.FlushPriority;
import io.epochstream.gateway.http.connection.Access;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.format.StreamDataEncoder;
import io.epochstream.gateway.http.request.TextValues;
import io.epochstream.gateway.http.sse.SseContext;
import io.epochstream.gateway.http.sse.SseWriter;
import io.epochstream.gateway.http.sse.TailRegistry;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One {@code live=sse} response of the Durable Streams protocol. A data event and its control event
 * are flushed together, because a client that gets only the first delivers that data again on
 * resume.
 *
 * <p>A response of a text stream is base64 if the request asks for that, or if its first record is
 * not UTF-8 by itself. Any other response ends before such a record, and the client reconnects.
 */
final class StreamSseResponse implements TailListener {
  private final HttpExchange exchange;
  private final SseWriter writer;
  private final StreamDataEncoder dataEncoder;
  private final String cacheCursor;
  private final boolean isBase64Requested;
  private @Nullable TailCursor cursor;
  private ContentKind kind = ContentKind.JSON;
  private boolean upToDateSent;

  StreamSseResponse(HttpExchange exchange, SseContext sseContext) {
    this.exchange = exchange;
    this.writer = new SseWriter(exchange, sseContext);
    this.dataEncoder = sseContext.dataEncoder;
    this.cacheCursor = StreamHeaders.createCacheCursor(exchange);
    isBase64Requested = !exchange.getRequest().getChoiceParameter("encoding", "base64").isEmpty();
  }

  void start(TailRegistry tails, String name, TailPosition start) {
    exchange.checkAccess(new Access(Access.Action.READ, name));
    exchange.admitAsTail();
    tails.checkCapacity(List.of(name));
    cursor =
        tails.openCursor(
            exchange,
            name,
            this,
            (hub, listener) -> hub.openCursor(name, TailView.COMMITTED, start, listener));
    cursor.pause();
  }

  @Override
  public void onStart(@Nullable StreamInfo stream) {
    if (stream == null) {
      String detail = "stream '" + StreamHeaders.getStreamName(exchange) + "' does not exist";
      exchange.sendRefusal(new Response.Refused(ErrorCode.STREAM_NOT_FOUND, detail));
      return;
    }
    kind = getEncodedKind(stream);
    exchange.runHandler(() -> selectEncoding(stream));
  }

  private ContentKind getEncodedKind(StreamInfo stream) {
    ContentKind storedKind = ContentKind.of(stream.contentType());
    return storedKind == ContentKind.TEXT && isBase64Requested ? ContentKind.BINARY : storedKind;
  }

  private void selectEncoding(StreamInfo stream) {
    long offset = getCursor().getPosition().offset();
    if (kind != ContentKind.TEXT || offset >= stream.nextOffset()) {
      sendHeaders();
      return;
    }
    exchange.forwardRequest(
        new Query.Read(stream.name(), stream.incarnation(), offset, /* maxBytes= */ 1),
        Response.Records.class,
        page -> {
          if (page.ranges().stream().anyMatch(range -> countTextRecords(range.records()) == 0)) {
            kind = ContentKind.BINARY;
          }
          sendHeaders();
        });
  }

  /** Returns the number of leading {@code records} that are each well-formed UTF-8. */
  private static int countTextRecords(RecordBatch records) {
    return records.allMatch(Utf8::isWellFormed)
        ? records.getRecordCount()
        : (int) records.toList().stream().takeWhile(Utf8::isWellFormed).count();
  }

  @Override
  public void onCreated(StreamInfo stream) {
    kind = getEncodedKind(stream);
    if (kind == ContentKind.BINARY) {
      // The headers did not announce base64, so the client must reconnect from its position.
      writeControlEvent();
      writer.finish();
    }
  }

  private void sendHeaders() {
    if (kind == ContentKind.BINARY) {
      exchange.getResponseHeaders().set("Stream-SSE-Data-Encoding", "base64");
    }
    // The protocol has no error event: the client reconnects, and then gets the status.
    exchange.setAbortHandler(refusal -> writer.finish());
    writer.start(List.of(getCursor()), "text/event-stream");
  }

  @Override
  public void onEvent(TailEvent event) {
    if (event instanceof TailEvent.Records records) {
      if (kind == ContentKind.TEXT && !records.records().allMatch(Utf8::isWellFormed)) {
        finishAfterText(records);
        return;
      }
      writeData(records.records());
    } else if (event instanceof TailEvent.CaughtUp && upToDateSent) {
      return;
    }
    writeControlEvent();
    if (getCursor().isAtEnd()) {
      writer.finish();
    } else {
      writer.requestFlush(FlushPriority.URGENT);
    }
  }

  private void finishAfterText(TailEvent.Records event) {
    int textCount = countTextRecords(event.records());
    if (textCount > 0) {
      writeData(event.records().slice(0, textCount));
    }
    writeControlEvent(
        new TailPosition(getCursor().getPosition().incarnation(), event.offset() + textCount),
        /* ended= */ false,
        /* isAtTail= */ false);
    writer.finish();
  }

  private void writeControlEvent() {
    writeControlEvent(getCursor().getPosition(), getCursor().isAtEnd(), getCursor().isAtTail());
  }

  private void writeControlEvent(TailPosition position, boolean ended, boolean isAtTail) {
    upToDateSent = isAtTail;
    writer.writeText(
        "event: control\ndata:{\"streamNextOffset\":\""
            + TextValues.formatOffset(position.incarnation(), position.offset())
            + (ended ? "\",\"streamClosed\":true" : "\",\"streamCursor\":\"" + cacheCursor + "\"")
            + (upToDateSent ? ",\"upToDate\":true}\n\n" : "}\n\n"));
  }

  @Override
  public void onFailure(Response.Refused refusal) {
    exchange.failTail(refusal, () -> exchange.abort(refusal));
  }

  private void writeData(RecordBatch records) {
    writer.writeText("event: data\ndata:");
    writer.writeBytes(dataEncoder.encodeRecords(records, kind));
    writer.writeText("\n\n");
  }

  private TailCursor getCursor() {
    return requireNonNull(cursor);
  }
}
