package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.epochstream.client.tail.TailCursor;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailListener;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.gateway.flush.FlushPriority;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One response of {@code GET /v1/events}. Its headers wait until every stream's start position is
 * checked and resolved, so that a bad one gets its HTTP status and the first id is complete.
 */
final class EventsResponse {
  private static final int RECONNECT_DELAY_MS = 250;

  /** The estimated size of a stream's listener and cursor, without its name. */
  private static final int STREAM_BYTES = 560;

  /** The estimated size of a cursor's first request, which is charged until the response starts. */
  private static final int DESCRIPTION_BYTES = 512;

  /** A name is held as a string and as JSON. */
  private static final int BYTES_PER_NAME_CHARACTER = 6;

  /** The estimated size of an attempt's entries in the cursor. */
  private static final int ATTEMPT_BYTES = 192;

  private final HttpExchange exchange;
  private final SseWriter writer;
  private final EventEncoder encoder;
  private final List<String> streams;
  private final int unchargedBytesPerStream;
  private final EventId eventId;
  private final TailView view;
  private final boolean followsConversations;
  private final boolean reportsCaughtUp;
  private final boolean reportsContentType;
  private final List<TailCursor> cursors = new ArrayList<>(1);

  /** The position that each id includes, or null unless the request has {@code provisionalIds}. */
  private @Nullable ProvisionalPosition idPosition;

  /** Whether a resume without an id would start at another position than this response. */
  private boolean startsAtRelativePosition;

  private @Nullable String lastEventId;
  private int readyCount;
  private int endedCount;

  EventsResponse(HttpExchange exchange, SseContext sseContext, EventEncoder encoder) {
    IncomingRequest request = exchange.getRequest();
    this.exchange = exchange;
    this.writer = new SseWriter(exchange, sseContext);
    this.encoder = encoder;
    this.streams = parseStreams(exchange);
    this.unchargedBytesPerStream = TailRegistry.computeUnchargedBytes(streams.size());
    followsConversations =
        request.getChoiceParameter("conversation", "true", "false").equals("true");
    this.eventId =
        new EventId(
            followsConversations
                ? streams.stream().map(TextValues::toConversation).toList()
                : streams);
    this.view =
        request.getChoiceParameter("view", "committed", "provisional").equals("provisional")
            ? TailView.PROVISIONAL
            : TailView.COMMITTED;
    if (followsConversations && view == TailView.PROVISIONAL) {
      throw RefusalException.invalidRequest(
          "view is provisional, but a conversation has only the committed view");
    }
    this.reportsCaughtUp = request.getChoiceParameter("caughtUp", "true", "false").equals("true");
    this.reportsContentType =
        request.getChoiceParameter("contentType", "true", "false").equals("true");
  }

  private static List<String> parseStreams(HttpExchange exchange) {
    Limits limits = exchange.getSettings().limits();
    List<String> streams =
        exchange.getRequest().getParameters("stream").stream().distinct().sorted().toList();
    if (streams.isEmpty()) {
      throw RefusalException.invalidRequest("at least one stream parameter is required");
    }
    if (streams.size() > limits.maxStreamsPerEventsConnection()) {
      throw RefusalException.limitExceeded(
          "the request names %d streams, the limit is %d",
          streams.size(), limits.maxStreamsPerEventsConnection());
    }
    streams.forEach(
        stream ->
            exchange.checkAccess(
                new Access(Access.Action.READ, TextValues.checkStreamName(stream, limits))));
    return streams;
  }

  List<String> getStreams() {
    return streams;
  }

  void start(TailRegistry tails) {
    IncomingRequest request = exchange.getRequest();
    TextValues.checkNoLimit(request);
    tails.checkCapacity();
    exchange.reserveStateBytes(
        streams.stream()
            .mapToLong(
                stream ->
                    STREAM_BYTES
                        + DESCRIPTION_BYTES
                        + (long) BYTES_PER_NAME_CHARACTER * stream.length())
            .sum());
    if (streams.size() > 1) {
      // One feed is part of a connection's fixed size.
      tails.reserveFeeds(exchange, streams.subList(1, streams.size()), view);
    }
    var initialEntry = new EventId.Entry(TextValues.parseStart(request), false);
    String header = Strings.emptyToNull(request.getHeader("Last-Event-ID"));
    lastEventId =
        header != null ? header : Strings.emptyToNull(request.getParameter("lastEventId"));
    startsAtRelativePosition = lastEventId == null && initialEntry.position().isRelativeToTail();
    List<String> idParts =
        Splitter.on(ProvisionalPosition.ID_SEPARATOR)
            .limit(2)
            .splitToList(Strings.nullToEmpty(lastEventId));
    List<EventId.Entry> entries =
        lastEventId == null
            ? Collections.nCopies(streams.size(), initialEntry)
            : eventId.parseEntries(idParts.get(0));
    // An EventSource repeats the parameter when it reconnects with a later id in the header.
    String parameter = header == null ? request.getParameter("provisional") : null;
    ProvisionalPosition resumedPosition =
        parameter != null
            ? ProvisionalPosition.parseJson(parameter.getBytes(UTF_8))
            : idParts.size() > 1 ? ProvisionalPosition.parseIdSuffix(idParts.get(1)) : null;
    if (request.getChoiceParameter("provisionalIds", "true", "false").equals("true")) {
      idPosition = new ProvisionalPosition();
    }
    for (int index = 0; index < streams.size(); index++) {
      EventId.Entry entry = entries.get(index);
      if (entry.ended()) {
        eventId.setEntry(index, entry.position(), true);
        continue;
      }
      String stream =
          followsConversations
              ? StreamNames.getConversation(streams.get(index))
              : streams.get(index);
      TailCursor cursor =
          tails.openCursor(
              exchange,
              stream,
              streams.size(),
              new StreamListener(index, cursors.size()),
              (hub, listener) ->
                  lastEventId == null
                      ? hub.openCursor(stream, view, entry.position(), listener)
                      : hub.resumeCursor(
                          stream,
                          view,
                          entry.position(),
                          resumedPosition == null ? null : resumedPosition.getCounts(stream),
                          entry.maxDeletedIncarnation(),
                          listener));
      cursor.pause();
      cursors.add(cursor);
    }
    if (cursors.isEmpty()) {
      exchange.sendEmpty(204);
    } else {
      exchange.setAbortHandler(refusal -> sendFailure(null, refusal));
      exchange.admitAsTail();
    }
  }

  private void onStreamReady() {
    if (++readyCount == cursors.size()) {
      boolean unused = exchange.tryAddStateBytes(-(long) DESCRIPTION_BYTES * streams.size());
      startBody(cursors);
      if (startsAtRelativePosition) {
        writeStartEvents();
      } else {
        writeId();
      }
    }
  }

  /** Some parsers drop an id without data, and their reconnect would then skip records. */
  private void writeStartEvents() {
    for (int index = 0; index < streams.size(); index++) {
      writer.writeText("event: start\ndata: {\"stream\":");
      writer.writeBytes(JsonReplies.serialize(streams.get(index)));
      writer.writeText(",\"offset\":" + cursors.get(index).getPosition().offset() + "}\n");
      writeId();
    }
  }

  private void startBody(List<TailCursor> readyCursors) {
    // Without a charset, some clients decode text/* as ISO-8859-1.
    writer.start(readyCursors, "text/event-stream; charset=utf-8");
    writer.writeText("retry: " + RECONNECT_DELAY_MS + "\n");
  }

  private void writeId() {
    if (idPosition == null) {
      writer.writeBytes(eventId.getEncodedField());
    } else {
      writer.writeText("id: " + eventId.getText() + idPosition.formatIdSuffix() + "\n\n");
    }
  }

  private void sendFailure(@Nullable String stream, Response.Refused refusal) {
    if (readyCount < cursors.size()) {
      // An EventSource stops for good at any status but 200, so it gets a transient failure as an
      // event.
      if (!refusal.code().isRetryable() || !exchange.acceptsEventStream()) {
        exchange.sendRefusal(refusal);
        return;
      }
      startBody(List.of());
    }
    exchange.recordResponse(refusal);
    ObjectNode problem =
        JsonReplies.createProblem(refusal.code().getHttpStatus(), refusal).put("stream", stream);
    writer.writeText("event: failure\ndata: ");
    writer.writeBytes(JsonReplies.serialize(problem));
    writer.writeText("\n");
    if (readyCount == cursors.size()) {
      writeId();
    } else {
      // Without an id, the first event of a response resets the reader's position.
      writer.writeText(lastEventId == null ? "\n" : "id: " + lastEventId + "\n\n");
    }
    writer.finish();
  }

  private final class StreamListener implements TailListener {
    private final int streamIndex;
    private final int cursorIndex;
    private final byte[] quotedName;
    private ContentKind kind = ContentKind.JSON;
    private @Nullable String unreportedContentType;
    private String unreportedGeneration = "";
    private long chargedBytes;

    StreamListener(int streamIndex, int cursorIndex) {
      this.streamIndex = streamIndex;
      this.cursorIndex = cursorIndex;
      this.quotedName = JsonReplies.serialize(streams.get(streamIndex));
    }

    @Override
    public void onStart(@Nullable StreamInfo stream) {
      updateEventId(/* ended= */ false);
      updateIdPosition();
      if (stream != null) {
        onCreated(stream);
      }
      // Does nothing if onCreated has refused the request.
      exchange.runHandler(EventsResponse.this::onStreamReady);
    }

    private void updateIdPosition() {
      if (idPosition != null) {
        idPosition.setCounts(
            streams.get(streamIndex), cursors.get(cursorIndex).getProvisionalCounts());
      }
    }

    @Override
    public void onCreated(StreamInfo stream) {
      kind = ContentKind.of(stream.contentType());
      unreportedContentType = reportsContentType ? stream.contentType() : null;
      unreportedGeneration = stream.getGeneration();
      updateEventId(/* ended= */ false);
      if (!tryUpdateCharge()) {
        sendFailure(streams.get(streamIndex), HttpConnection.MEMORY_EXHAUSTED);
      }
    }

    private void updateEventId(boolean ended) {
      TailCursor cursor = cursors.get(cursorIndex);
      TailPosition position = cursor.getPosition();
      if (position.incarnation() == 0) {
        eventId.setAbsentEntry(streamIndex, cursor.getMaxDeletedIncarnation());
      } else {
        eventId.setEntry(streamIndex, position, ended);
      }
    }

    @Override
    public void onEvent(TailEvent event) {
      if (event instanceof TailEvent.CaughtUp && !reportsCaughtUp) {
        return;
      }
      if (!tryUpdateCharge()) {
        sendFailure(streams.get(streamIndex), HttpConnection.MEMORY_EXHAUSTED);
        return;
      }
      if (!unreportedGeneration.isEmpty()) {
        writeProperty("generation", "generation", unreportedGeneration);
        unreportedGeneration = "";
      }
      if (unreportedContentType != null
          && (event instanceof TailEvent.AttemptEvent || event instanceof TailEvent.Conversation)) {
        writeProperty("content-type", "contentType", unreportedContentType);
        unreportedContentType = null;
      }
      encoder.writeEvent(writer, event, quotedName, kind);
      updateIdPosition();
      if (event instanceof TailEvent.Provisional) {
        writeId();
        writer.requestCoalescedFlush(
            encoder.hasManyReaders() ? FlushPriority.BULK : FlushPriority.PROVISIONAL);
        return;
      }
      boolean ended = event instanceof TailEvent.End;
      updateEventId(ended);
      writeId();
      writer.requestFlush(encoder.hasManyReaders() ? FlushPriority.BULK : FlushPriority.URGENT);
      if (ended && ++endedCount == cursors.size()) {
        writer.finish();
      }
    }

    /** Its id is that of the previous event, because the cursor has passed the one that follows. */
    private void writeProperty(String eventName, String field, String value) {
      writer.writeText("event: " + eventName + "\ndata: {\"stream\":");
      writer.writeBytes(quotedName);
      writer.writeText(",\"" + field + "\":");
      writer.writeBytes(JsonReplies.serialize(value));
      writer.writeText("}\n");
      writeId();
    }

    private boolean tryUpdateCharge() {
      long sizeBytes =
          cursors.get(cursorIndex).estimateAttemptBytes(ATTEMPT_BYTES)
              + (unreportedContentType == null ? 0 : 2L * unreportedContentType.length());
      long addedBytes = Math.max(0, sizeBytes - unchargedBytesPerStream) - chargedBytes;
      if (addedBytes != 0 && !exchange.tryAddStateBytes(addedBytes)) {
        return false;
      }
      chargedBytes += addedBytes;
      return true;
    }

    @Override
    public void onFailure(Response.Refused refusal) {
      exchange.failTail(refusal, () -> sendFailure(streams.get(streamIndex), refusal));
    }
  }
}
