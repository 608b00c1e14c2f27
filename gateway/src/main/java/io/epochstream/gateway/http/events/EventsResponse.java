package io.epochstream.gateway.http.events;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.epochstream.client.tail.TailCursor;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailListener;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.gateway.flush.FlushPriority;
import io.epochstream.gateway.http.connection.HttpConnection;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.events.EventSources.Source;
import io.epochstream.gateway.http.format.JsonOutput;
import io.epochstream.gateway.http.format.JsonReplies;
import io.epochstream.gateway.http.request.IncomingRequest;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.gateway.http.request.TextValues;
import io.epochstream.gateway.http.sse.ReaderAdmission;
import io.epochstream.gateway.http.sse.ReaderMover;
import io.epochstream.gateway.http.sse.SseContext;
import io.epochstream.gateway.http.sse.SseWriter;
import io.epochstream.gateway.http.sse.TailRegistry;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One response of {@code /v1/events}. Its headers wait until every stream's start position is
 * checked and resolved, so that a bad one can get its HTTP status and the first id is complete.
 * Independent streams wait only briefly for each other, and an unavailable one ends the response
 * only once the others have had time to deliver.
 */
public final class EventsResponse implements ReaderMover.MovableReader {
  private static final int RECONNECT_DELAY_MS = 250;

  /** Shorter than the delay after which a reader also sends its request to another node. */
  private static final long QUEUE_NOTICE_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

  /** How long the first independent stream that is ready waits for the others. */
  private static final long START_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * An unavailable stream ends no younger response of independent streams. It must end an older
   * one, because another node may reach that stream.
   */
  private static final long MIN_SET_DURATION_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The estimated size of a stream's listener and cursor, without its name. */
  private static final int STREAM_BYTES = 560;

  /** The estimated size of a cursor's first request, which is charged until the response starts. */
  private static final int DESCRIPTION_BYTES = 512;

  /** A name is held as a string and as JSON. */
  private static final int BYTES_PER_NAME_CHARACTER = 6;

  /** The estimated size of an attempt's entries in the cursor. */
  private static final int ATTEMPT_BYTES = 192;

  /** The estimated size of a {@link ProvisionalPosition} without attempts. */
  private static final int POSITION_BYTES = 384;

  /** The refusals that concern one stream, and that no resume would change. */
  private static final Set<ErrorCode> STREAM_FAILURES =
      Set.of(
          ErrorCode.STREAM_NOT_FOUND,
          ErrorCode.STREAM_REPLACED,
          ErrorCode.OFFSET_TRIMMED,
          ErrorCode.STREAM_CONFLICT,
          ErrorCode.INVALID_REQUEST);

  private final HttpExchange exchange;
  private final SseContext shared;
  private final SseWriter writer;
  private final EventEncoder encoder;
  private final EventSources request;
  private final int unchargedBytesPerStream;
  private final TailView view;
  private final boolean reportsCaughtUp;
  private final boolean reportsContentType;
  private final boolean acceptsEarlyHeaders;
  private final boolean isMovable;
  private final List<StreamListener> listeners = new ArrayList<>(1);

  /** With {@code provisionalIds}, the position that each id includes. Otherwise empty. */
  private final Map<EventId, ProvisionalPosition> idPositions;

  private boolean bodyStarted;
  private boolean eventsStarted;
  private boolean hasStartWaitEnded;
  private int openStreamCount;
  private int readyCount;
  private int endedCount;

  private int unavailableCount;
  private long cursorsOpenedNanos;

  public EventsResponse(HttpExchange exchange, SseContext sseContext, EventEncoder encoder) {
    IncomingRequest head = exchange.getRequest();
    this.exchange = exchange;
    this.shared = sseContext;
    this.writer = new SseWriter(exchange, sseContext);
    this.encoder = encoder;
    boolean followsConversations = isFlagSet("conversation");
    this.request = EventSources.parseRequest(exchange, followsConversations);
    this.unchargedBytesPerStream = TailRegistry.computeUnchargedBytes(request.sources().size());
    this.view =
        head.getChoiceParameter("view", "committed", "provisional").equals("provisional")
            ? TailView.PROVISIONAL
            : TailView.COMMITTED;
    if (followsConversations && view == TailView.PROVISIONAL) {
      throw RefusalException.invalidRequest(
          "view is provisional, but a conversation has only the committed view");
    }
    this.reportsCaughtUp = isFlagSet("caughtUp");
    this.reportsContentType = isFlagSet("contentType");
    this.acceptsEarlyHeaders = isFlagSet("earlyHeaders");
    this.isMovable =
        isFlagSet("movable") && !request.areIndependent() && request.sources().size() == 1;
    this.idPositions = isFlagSet("provisionalIds") ? createIdPositions(request) : Map.of();
    reserveMemory();
  }

  private static Map<EventId, ProvisionalPosition> createIdPositions(EventSources request) {
    Map<EventId, ProvisionalPosition> positions = new HashMap<>(2);
    request
        .sources()
        .forEach(
            source ->
                positions.computeIfAbsent(source.eventId(), unused -> new ProvisionalPosition()));
    return positions;
  }

  /** Charges everything that the response retains of its request. */
  private void reserveMemory() {
    long sizeBytes =
        Strings.nullToEmpty(request.lastEventId()).length()
            + (long) POSITION_BYTES * idPositions.size();
    for (Source source : request.sources()) {
      sizeBytes +=
          STREAM_BYTES
              + DESCRIPTION_BYTES
              + source.estimateCountsBytes()
              + (long) BYTES_PER_NAME_CHARACTER
                  * Math.max(source.name().length(), source.stream().length());
    }
    exchange.releaseParsedBytes();
    exchange.reserveStateBytes(sizeBytes);
  }

  private boolean isFlagSet(String name) {
    return exchange.getRequest().getChoiceParameter(name, "true", "false").equals("true");
  }

  public List<String> getStreams() {
    return Lists.transform(request.sources(), Source::name);
  }

  public void start(TailRegistry tails) {
    List<Source> sources = request.sources();
    TextValues.checkNoLimit(exchange.getRequest());
    tails.checkCapacity(Lists.transform(sources, Source::stream));
    if (sources.size() > 1) {
      // One feed is part of a connection's fixed size.
      tails.reserveFeeds(exchange, sources.stream().skip(1).map(Source::stream).toList(), view);
    }
    for (Source source : sources) {
      if (source.start().ended()) {
        source.eventId().setEntry(source.entryIndex(), source.start().position(), true);
      } else {
        openStreamCount++;
      }
    }
    if (openStreamCount == 0) {
      exchange.sendEmpty(204);
    } else {
      exchange.setAbortHandler(refusal -> sendFailure(null, refusal));
      exchange.admitAsTail();
      openCursorsWhenAdmitted(tails);
    }
  }

  private void openCursorsWhenAdmitted(TailRegistry tails) {
    ReaderAdmission admission =
        request.sources().get(0).isResumed() ? shared.resumes : shared.newReaders;
    if (admission.tryAdmitReader()) {
      openCursors(tails);
      return;
    }
    exchange.cancelOnFinish(
        admission.queueStart(() -> exchange.runHandler(() -> openCursors(tails))));
    if (acceptsEarlyHeaders) {
      exchange.cancelOnFinish(
          shared.timers.scheduleAt(
              exchange.getLoop().nanoTime() + QUEUE_NOTICE_NANOS,
              () -> exchange.runHandler(this::sendEarlyHeaders)));
    }
  }

  /** The headers and the keep-alives that follow keep a queued reader from retrying. */
  private void sendEarlyHeaders() {
    if (!bodyStarted) {
      startBody(List.of());
    }
  }

  private void openCursors(TailRegistry tails) {
    cursorsOpenedNanos = exchange.getLoop().nanoTime();
    for (Source source : request.sources()) {
      if (!source.start().ended()) {
        listeners.add(new StreamListener(source, tails));
      }
    }
  }

  @Override
  public boolean isAtTail() {
    return listeners.get(0).cursor.isAtTail();
  }

  @Override
  public void moveTo(@Nullable String url) {
    Source source = request.sources().get(0);
    writer.writeText("event: move\ndata: ");
    writer.writeBytes(
        JsonReplies.serialize(
            JsonNodeFactory.instance.objectNode().put("stream", source.name()).put("url", url)));
    writer.writeText("\n");
    writeId(source.eventId());
    // An idle connection would keep its descriptor.
    exchange.getRequest().disableKeepAlive();
    writer.finish();
  }

  private void onStreamReady() {
    if (++readyCount == openStreamCount) {
      boolean unused =
          exchange.tryAddStateBytes(-(long) DESCRIPTION_BYTES * request.sources().size());
      startEvents();
    } else if (readyCount == 1 && request.areIndependent()) {
      exchange.cancelOnFinish(
          exchange
              .getLoop()
              .schedule(
                  START_WAIT_NANOS,
                  () ->
                      exchange.runHandler(
                          () -> {
                            hasStartWaitEnded = true;
                            startEventsIfDue();
                          })));
    } else {
      startEventsIfDue();
    }
  }

  /**
   * A reader may write once it has the headers, and expects a start at the tail to precede that.
   */
  private void startEventsIfDue() {
    if (hasStartWaitEnded
        && !eventsStarted
        && (acceptsEarlyHeaders || listeners.stream().noneMatch(StreamListener::isLocatingTail))) {
      startEvents();
    }
  }

  private void startEvents() {
    if (eventsStarted) {
      return;
    }
    eventsStarted = true;
    List<Source> sources = request.sources();
    List<StreamListener> readyListeners =
        listeners.stream().filter(StreamListener::isReady).toList();
    startBody(readyListeners.stream().map(listener -> listener.cursor).toList());

    Source first = sources.get(0);
    if (isMovable) {
      exchange.cancelOnFinish(shared.mover.addReader(this, StreamHash.hashName(first.stream())));
    }
    if (request.areIndependent()
        || (!first.isResumed() && first.start().position().isRelativeToTail())) {
      // Some parsers drop an id without data, and their reconnect would then skip records.
      sources.stream()
          .filter(source -> source.start().ended())
          .forEach(source -> writeStart(source, source.start().position()));
      readyListeners.forEach(StreamListener::writeFirstEvent);
    } else if (writer.acceptsEmptyBlocks()
        || (!first.isResumed()
            && listeners.stream().allMatch(listener -> listener.cursor.isAtTail()))) {
      // Any other reader already has an id, or gets one with its first records.
      writeId(first.eventId());
    }
  }

  private void writeStart(Source source, TailPosition position) {
    writer.writeText("event: start\ndata: {\"stream\":");
    writer.writeBytes(JsonReplies.serialize(source.name()));
    writer.writeText(",\"offset\":" + position.offset() + "}\n");
    writeId(source.eventId());
  }

  private void startBody(List<TailCursor> readyCursors) {
    if (bodyStarted) {
      writer.attachCursors(readyCursors);
      return;
    }
    bodyStarted = true;
    // Without a charset, some clients decode text/* as ISO-8859-1.
    writer.start(readyCursors, "text/event-stream; charset=utf-8");
    writer.writeText("retry: " + RECONNECT_DELAY_MS + "\n");
  }

  private void writeId(EventId eventId) {
    ProvisionalPosition idPosition = idPositions.isEmpty() ? null : idPositions.get(eventId);
    if (idPosition == null) {
      writer.writeBytes(eventId.getEncodedField());
    } else {
      writer.writeText("id: " + eventId.getText() + idPosition.formatIdSuffix() + "\n\n");
    }
  }

  private void sendFailure(@Nullable String stream, Response.Refused refusal) {
    if (!bodyStarted) {
      // An EventSource stops for good at any status but 200, so it gets a transient failure as an
      // event.
      if (!refusal.code().isRetryable() || !exchange.acceptsMediaType("text/event-stream")) {
        exchange.sendRefusal(refusal);
        return;
      }
      startBody(List.of());
    }
    writeFailure(stream, refusal);
    if (readyCount == openStreamCount && !request.areIndependent()) {
      writeId(request.sources().get(0).eventId());
    } else {
      // Without an id, the first event of a response resets the reader's position.
      String lastEventId = request.lastEventId();
      writer.writeText(lastEventId == null ? "\n" : "id: " + lastEventId + "\n\n");
    }
    writer.finish();
  }

  private void writeFailure(@Nullable String stream, Response.Refused refusal) {
    exchange.recordResponse(refusal);
    ObjectNode problem =
        JsonReplies.createProblem(refusal.code().getHttpStatus(), refusal).put("stream", stream);
    writer.writeText("event: failure\ndata: ");
    writer.writeBytes(JsonReplies.serialize(problem));
    writer.writeText("\n");
  }

  private void onStreamEnded() {
    if (++endedCount == openStreamCount) {
      writer.finish();
    }
  }

  private void onStreamUnavailable(String stream, Response.Refused refusal) {
    startEventsIfDue();
    Runnable failure = () -> exchange.failTail(refusal, () -> sendFailure(stream, refusal));
    long delayNanos = cursorsOpenedNanos + MIN_SET_DURATION_NANOS - exchange.getLoop().nanoTime();
    if (++unavailableCount + endedCount == openStreamCount || delayNanos <= 0) {
      failure.run();
    } else if (unavailableCount == 1) {
      exchange.cancelOnFinish(
          exchange.getLoop().schedule(delayNanos, () -> exchange.runHandler(failure)));
    }
  }

  private final class StreamListener implements TailListener {
    private final Source source;
    private final EventId eventId;
    private final TailCursor cursor;
    private final byte[] quotedName;
    private final @Nullable ProvisionalPosition idPosition;
    private boolean started;
    private boolean isUnavailable;

    /** The stream's own failure, while the response has not started. */
    private Response.@Nullable Refused earlyFailure;

    private ContentKind kind = ContentKind.JSON;
    private @Nullable String unreportedContentType;
    private String unreportedGeneration = "";
    private long chargedBytes;

    StreamListener(Source source, TailRegistry tails) {
      this.source = source;
      eventId = source.eventId();
      idPosition = idPositions.get(eventId);
      quotedName = new JsonOutput(0).writeSingleLineString(source.name()).toByteArray();
      EventId.Entry start = source.start();
      cursor =
          tails.openCursor(
              exchange,
              source.stream(),
              request.sources().size(),
              this,
              (hub, listener) ->
                  source.isResumed()
                      ? hub.resumeCursor(
                          source.stream(),
                          view,
                          start.position(),
                          source.provisionalCounts(),
                          start.maxDeletedIncarnation(),
                          listener)
                      : hub.openCursor(source.stream(), view, start.position(), listener));
      cursor.pause();
    }

    /** Returns whether the stream's first event is known. */
    boolean isReady() {
      return started || earlyFailure != null;
    }

    boolean isLocatingTail() {
      return !isReady()
          && !isUnavailable
          && !source.isResumed()
          && source.start().position().isRelativeToTail();
    }

    void writeFirstEvent() {
      if (earlyFailure == null) {
        writeStart(source, cursor.getPosition());
      } else {
        endWithFailure(earlyFailure);
      }
    }

    private void endWithFailure(Response.Refused refusal) {
      eventId.setEntry(source.entryIndex(), TailPosition.START, /* ended= */ true);
      writeFailure(source.name(), refusal);
      writeId(eventId);
      writer.requestFlush(FlushPriority.URGENT);
      onStreamEnded();
    }

    @Override
    public void onStart(@Nullable StreamInfo stream) {

      started = true;

      updateEventId(/* ended= */ false);
      updateIdPosition();
      if (stream != null) {
        onCreated(stream);
      }
      // Does nothing if onCreated has refused the request.
      exchange.runHandler(
          () -> {
            if (eventsStarted) {
              writeFirstEvent();
              writer.addCursor(cursor);
              writer.requestFlush(FlushPriority.URGENT);
            }
            onStreamReady();
          });
    }

    private void updateIdPosition() {
      if (idPosition != null) {
        idPosition.setCounts(source.stream(), cursor.getProvisionalCounts());
      }
    }

    @Override
    public void onCreated(StreamInfo stream) {
      kind = ContentKind.of(stream.contentType());
      unreportedContentType = reportsContentType ? stream.contentType() : null;
      unreportedGeneration = stream.getGeneration();
      updateEventId(/* ended= */ false);
      if (!tryUpdateCharge()) {
        sendFailure(source.name(), HttpConnection.MEMORY_EXHAUSTED);
      }
    }

    private void updateEventId(boolean ended) {
      TailPosition position = cursor.getPosition();
      if (position.incarnation() == 0) {
        eventId.setAbsentEntry(source.entryIndex(), cursor.getMaxDeletedIncarnation());
      } else {
        eventId.setEntry(source.entryIndex(), position, ended);
      }
    }

    @Override
    public void onEvent(TailEvent event) {
      if (event instanceof TailEvent.CaughtUp && !reportsCaughtUp) {
        return;
      }
      if (!tryUpdateCharge()) {
        sendFailure(source.name(), HttpConnection.MEMORY_EXHAUSTED);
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
        writeId(eventId);
        writer.requestCoalescedFlush(
            encoder.hasManyReaders() ? FlushPriority.BULK : FlushPriority.PROVISIONAL);
        return;
      }
      boolean ended = event instanceof TailEvent.End;
      updateEventId(ended);
      writeId(eventId);
      writer.requestFlush(encoder.hasManyReaders() ? FlushPriority.BULK : FlushPriority.URGENT);
      if (ended) {
        onStreamEnded();
      }
    }

    @Override
    public void listWorkingSet(List<Object> objects) {
      Collections.addAll(objects, this, EventsResponse.this, quotedName);
      eventId.listWorkingSet(objects);
      writer.listWorkingSet(objects);
    }

    /** Its id is that of the previous event, because the cursor has passed the one that follows. */
    private void writeProperty(String eventName, String field, String value) {
      writer.writeText("event: " + eventName + "\ndata: {\"stream\":");
      writer.writeBytes(quotedName);
      writer.writeText(",\"" + field + "\":");
      writer.writeBytes(JsonReplies.serialize(value));
      writer.writeText("}\n");
      writeId(eventId);
    }

    private boolean tryUpdateCharge() {
      long sizeBytes =
          cursor.estimateAttemptBytes(idPosition == null ? ATTEMPT_BYTES : 2 * ATTEMPT_BYTES)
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
      if (request.areIndependent() && refusal.code() == ErrorCode.UNAVAILABLE) {
        isUnavailable = true;
        exchange.runHandler(() -> onStreamUnavailable(source.name(), refusal));
      } else if (!request.areIndependent() || !STREAM_FAILURES.contains(refusal.code())) {
        exchange.failTail(refusal, () -> sendFailure(source.name(), refusal));
      } else {

        earlyFailure = refusal;
        if (eventsStarted) {
          exchange.runHandler(() -> endWithFailure(refusal));
        }
        if (!started) {
          exchange.runHandler(EventsResponse.this::onStreamReady);
        }
      }
    }
  }
}
