package io.epochstream.gateway.http;

import static java.util.Objects.requireNonNull;

import io.epochstream.client.tail.TailCursor;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailListener;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.gateway.flush.FlushPriority;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One {@code live=sse} response of the Durable Streams protocol. A data event and its control event
 * are flushed together, because a client that gets only the first delivers that data again on
 * resume.
 */
final class StreamSseResponse implements TailListener {
  private final HttpExchange exchange;
  private final SseWriter writer;
  private final StreamDataEncoder dataEncoder;
  private final String cacheCursor;
  private final Utf8Aligner aligner = new Utf8Aligner();
  private @Nullable TailCursor cursor;
  private ContentKind kind = ContentKind.JSON;
  private TailPosition startPosition = TailPosition.START;
  private boolean upToDateSent;

  StreamSseResponse(HttpExchange exchange, SseContext sseContext) {
    this.exchange = exchange;
    this.writer = new SseWriter(exchange, sseContext);
    this.dataEncoder = sseContext.dataEncoder;
    this.cacheCursor = StreamHeaders.createCacheCursor(exchange);
  }

  void start(TailRegistry tails, String name, TailPosition start) {
    exchange.checkAccess(new Access(Access.Action.READ, name));
    exchange.admitAsTail();
    tails.checkCapacity();
    startPosition = start;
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
    kind = ContentKind.of(stream.contentType());
    exchange.runHandler(
        () ->
            aligner.seekToOffset(
                exchange,
                stream,
                startPosition,
                getCursor().getPosition().offset(),
                this::sendHeaders));
  }

  @Override
  public void onCreated(StreamInfo stream) {
    kind = ContentKind.of(stream.contentType());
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
    writer.start(List.of(getCursor()));
  }

  @Override
  public void onEvent(TailEvent event) {
    if (event instanceof TailEvent.Records records) {
      if (aligner.isCharacterTrimmed(records.records())) {
        exchange.abort(Utf8Aligner.CHARACTER_TRIMMED);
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

  private void writeControlEvent() {
    TailPosition position = getCursor().getPosition();
    boolean ended = getCursor().isAtEnd();
    upToDateSent = getCursor().isAtTail();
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
    writer.writeBytes(
        dataEncoder.encodeRecords(
            kind == ContentKind.TEXT ? aligner.alignRecords(records) : records, kind));
    writer.writeText("\n\n");
  }

  private TailCursor getCursor() {
    return requireNonNull(cursor);
  }
}
