package io.epochstream.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Parses an event stream as an {@code EventSource} does. */
final class SseReader implements AutoCloseable {
  record Event(String name, String data, String id) {
    JsonNode getJson() {
      return ApiClient.parseJson(data);
    }
  }

  private final Stream<String> body;
  private final Iterator<String> lines;
  private String lastEventId = "";

  SseReader(Stream<String> body) {
    this.body = body;
    this.lines = body.iterator();
  }

  /** Reads through the next blank line. The name is empty if the block is not an event. */
  Event readBlock() {
    String name = "";
    List<String> data = new ArrayList<>();
    for (String line = lines.next(); !line.isEmpty(); line = lines.next()) {
      int colon = line.indexOf(':');
      String value = line.substring(colon + (line.startsWith(" ", colon + 1) ? 2 : 1));
      switch (line.substring(0, colon)) {
        case "event" -> name = value;
        case "data" -> data.add(value);
        case "id" -> lastEventId = value;
        default -> {}
      }
    }
    return new Event(name, String.join("\n", data), lastEventId);
  }

  String readLine() {
    return lines.next();
  }

  Event readEvent() {
    return Stream.generate(this::readBlock)
        .filter(event -> !event.name().isEmpty())
        .findFirst()
        .orElseThrow();
  }

  /**
   * Checks the next event's name and the given fields, in which single quotes stand for double
   * ones.
   */
  Event expectEvent(String name, String fields) {
    Event event = readEvent();
    assertThat(event.name()).as(event.data()).isEqualTo(name);
    ApiClient.parseJson("{" + fields.replace('\'', '"') + "}")
        .forEachEntry(
            (field, expected) ->
                assertThat(event.getJson().get(field)).as(field).isEqualTo(expected));
    return event;
  }

  List<Event> readRemainingEvents() {
    List<Event> events = new ArrayList<>();
    while (lines.hasNext()) {
      events.add(readBlock());
    }
    return events.stream().filter(event -> !event.name().isEmpty()).toList();
  }

  @Override
  public void close() {
    body.close();
  }
}
