package io.epochstream.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamReader;
import io.epochstream.client.UnavailableException;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tails a stream with the Java client, and translates its events to those of the HTTP API. */
final class JavaReader {
  private JavaReader() {}

  /** Returns the events through the end marker, and closes {@code reader}. */
  static List<Event> readEvents(StreamReader reader) {
    List<Event> events = new ArrayList<>();
    try (reader) {
      reader.forEachRemaining(
          event -> {
            if (!(event instanceof TailEvent.CaughtUp)) {
              events.add(translateEvent(event));
            }
          });
    }
    return events;
  }

  /**
   * Returns a reader that has an event. One that has not started within 5 s fails by design, which
   * happens while new nodes are short of CPU time.
   */
  static StreamReader openReaderWithRetries(
      EpochStreamClient client, String stream, TailView view) {
    long deadlineNanos = System.nanoTime() + HttpApi.TIMEOUT.toNanos();
    while (true) {
      StreamReader reader = client.openReader(stream, view, TailPosition.START);
      try {
        assertThat(reader.hasNext()).isTrue();
        return reader;
      } catch (UnavailableException e) {
        reader.close();
        if (System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
      }
    }
  }

  private static Event translateEvent(TailEvent event) {
    if (event instanceof TailEvent.Records range) {
      return createEvent(
          "records",
          range.producer(),
          range.epoch(),
          Map.of("offset", range.offset(), "records", decodeRecords(range.records())));
    } else if (event instanceof TailEvent.Provisional staged) {
      return createEvent(
          "provisional",
          staged.producer(),
          staged.epoch(),
          Map.of("sequence", staged.sequence(), "records", decodeRecords(staged.records())));
    } else if (event instanceof TailEvent.Commit commit) {
      return createEvent(
          "commit", commit.producer(), commit.epoch(), Map.of("offset", commit.offset()));
    } else if (event instanceof TailEvent.Withdraw withdrawal) {
      return createEvent("withdraw", withdrawal.producer(), withdrawal.epoch(), Map.of());
    } else if (event instanceof TailEvent.End end) {
      return new Event("end", Json.toTree(Map.of("offset", end.offset())));
    }
    assertThat(event).isInstanceOf(TailEvent.Reset.class);
    return new Event("reset", Json.toTree(Map.of()));
  }

  private static Event createEvent(
      String type, String producer, Epoch epoch, Map<String, Object> fields) {
    Map<String, Object> data = new HashMap<>(fields);
    data.put("producer", producer);
    data.put("epoch", List.of(epoch.run(), epoch.task(), epoch.attempt()));
    return new Event(type, Json.toTree(data));
  }

  private static List<String> decodeRecords(RecordBatch records) {
    return records.toList().stream()
        .map(record -> Json.parse(new String(record, UTF_8)).asText())
        .toList();
  }
}
