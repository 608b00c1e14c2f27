package io.epochstream.gateway.http.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.epochstream.client.tail.AttemptKey;
import io.epochstream.client.tail.HeldRecords;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.request.IncomingRequest;
import io.epochstream.gateway.http.request.JsonFields;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.gateway.http.request.TextValues;
import io.epochstream.protocol.Limits;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The streams of one request for {@code /v1/events}, and where each starts.
 *
 * @param areIndependent whether each stream has its own ids and failures, as in a {@code POST}. In
 *     a {@code GET} they share both, because an {@code EventSource} keeps only one id
 * @param lastEventId the id of all streams that the request resumes from
 */
record EventSources(List<Source> sources, boolean areIndependent, @Nullable String lastEventId) {
  /** A {@code POST} may name this many times as many streams as a {@code GET}. */
  private static final int POST_LIMIT_FACTOR = 10;

  /**
   * The estimated size of the entries for one attempt that a reader holds, without its producer.
   */
  private static final int HELD_ATTEMPT_BYTES = 320;

  /**
   * @param name what the events call the stream
   * @param stream the stream to follow
   * @param entryIndex the stream's index in {@code eventId}
   * @param provisionalCounts what a resumed reader holds, or null if that is unknown
   */
  record Source(
      String name,
      String stream,
      EventId eventId,
      int entryIndex,
      EventId.Entry start,
      boolean isResumed,
      @Nullable Map<AttemptKey, HeldRecords> provisionalCounts) {
    /** Returns the size of {@link #provisionalCounts}, and of the cursor's copy. */
    long estimateCountsBytes() {
      return provisionalCounts == null
          ? 0
          : provisionalCounts.keySet().stream()
              .mapToLong(key -> HELD_ATTEMPT_BYTES + 2L * key.producer().length())
              .sum();
    }
  }

  /** What an event id states. {@code position} is null if the id has none. */
  private record ParsedId(List<EventId.Entry> entries, @Nullable ProvisionalPosition position) {
    static ParsedId parseText(HttpExchange exchange, EventId eventId, String text) {
      List<String> parts = Splitter.on(ProvisionalPosition.ID_SEPARATOR).limit(2).splitToList(text);
      return new ParsedId(
          eventId.parseEntries(parts.get(0)),
          parts.size() == 1
              ? null
              : ProvisionalPosition.parseIdSuffix(parts.get(1), exchange::reserveParsedBytes));
    }
  }

  static EventSources parseRequest(HttpExchange exchange, boolean followsConversations) {
    return exchange.getRequest().getMethod().equals(HttpMethod.POST)
        ? parseBody(exchange, followsConversations)
        : parseQuery(exchange, followsConversations);
  }

  private static EventSources parseQuery(HttpExchange exchange, boolean followsConversations) {
    IncomingRequest request = exchange.getRequest();
    List<String> names = request.getParameters("stream").stream().distinct().sorted().toList();
    List<String> streams = checkStreams(exchange, names, 1, followsConversations);
    EventId eventId = new EventId(streams);
    var initialEntry = new EventId.Entry(TextValues.parseStart(request), false);
    String header = Strings.emptyToNull(request.getHeader("Last-Event-ID"));
    String lastEventId =
        header != null ? header : Strings.emptyToNull(request.getParameter("lastEventId"));
    ParsedId resumed =
        lastEventId == null ? null : ParsedId.parseText(exchange, eventId, lastEventId);
    // An EventSource repeats the parameter when it reconnects with a later id in the header.
    String parameter = header == null ? request.getParameter("provisional") : null;
    ProvisionalPosition position =
        parameter != null
            ? ProvisionalPosition.parseJson(parameter.getBytes(UTF_8), exchange::reserveParsedBytes)
            : resumed == null ? null : resumed.position();
    List<Source> sources = new ArrayList<>(names.size());
    for (int index = 0; index < names.size(); index++) {
      sources.add(
          new Source(
              names.get(index),
              streams.get(index),
              eventId,
              index,
              resumed == null ? initialEntry : resumed.entries().get(index),
              resumed != null,
              position == null ? null : position.getCounts(names.get(index))));
    }
    return new EventSources(sources, /* areIndependent= */ false, lastEventId);
  }

  private static EventSources parseBody(HttpExchange exchange, boolean followsConversations) {
    IncomingRequest request = exchange.getRequest();
    if (!request.getParameters("stream").isEmpty() || request.getParameter("lastEventId") != null) {
      throw RefusalException.invalidRequest("a POST takes stream and lastEventId in its body");
    }
    JsonFields body = exchange.parseBody(List.of("streams", "lastEventId"));
    List<JsonFields> elements = body.getObjects("streams");
    List<String> streams =
        checkStreams(
            exchange,
            elements.stream().map(element -> element.getString("stream")).toList(),
            POST_LIMIT_FACTOR,
            followsConversations);
    List<String> sortedStreams = streams.stream().sorted().toList();
    ParsedId sharedId =
        body.hasField("lastEventId")
            ? ParsedId.parseText(
                exchange, new EventId(sortedStreams), body.getString("lastEventId"))
            : null;
    TailPosition defaultStart = TextValues.parseStart(request);
    List<Source> sources = new ArrayList<>(streams.size());
    for (int index = 0; index < streams.size(); index++) {
      JsonFields element = elements.get(index);
      EventId eventId = new EventId(List.of(streams.get(index)));
      boolean hasOwnId = element.hasField("lastEventId");
      ParsedId id =
          hasOwnId
              ? ParsedId.parseText(exchange, eventId, element.getString("lastEventId"))
              : sharedId;
      EventId.Entry resumed =
          id == null
              ? null
              : id.entries().get(hasOwnId ? 0 : sortedStreams.indexOf(streams.get(index)));
      ProvisionalPosition position = id == null ? null : id.position();
      TailPosition start =
          element.hasField("offset")
              ? TextValues.parseOffset(element.getString("offset"))
              : defaultStart;
      sources.add(
          new Source(
              TextValues.checkStreamName(
                  element.getString("name", element.getString("stream")),
                  exchange.getSettings().limits()),
              streams.get(index),
              eventId,
              /* entryIndex= */ 0,
              resumed == null ? new EventId.Entry(start, false) : resumed,
              resumed != null,
              element.hasField("provisional") || element.hasObjects()
                  ? ProvisionalPosition.parseCounts(element.getObjects("provisional"))
                  : position == null ? null : position.getCounts(streams.get(index))));
    }
    if (sources.stream().map(Source::name).distinct().count() < sources.size()) {
      throw RefusalException.invalidRequest("two elements of streams have the same name");
    }
    return new EventSources(sources, /* areIndependent= */ true, null);
  }

  /** Checks the count, the names and the access, and returns the streams to follow. */
  private static List<String> checkStreams(
      HttpExchange exchange, List<String> names, int limitFactor, boolean followsConversations) {
    Limits limits = exchange.getSettings().limits();
    long maxCount = (long) limitFactor * limits.maxStreamsPerEventsConnection();
    if (names.isEmpty()) {
      throw RefusalException.invalidRequest("at least one stream parameter is required");
    } else if (names.size() > maxCount) {
      throw RefusalException.limitExceeded(
          "the request names %d streams, the limit is %d", names.size(), maxCount);
    }
    names.forEach(name -> TextValues.checkStreamName(name, limits));
    exchange.checkReadAccess(names);
    return followsConversations ? names.stream().map(TextValues::toConversation).toList() : names;
  }
}
