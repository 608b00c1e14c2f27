package io.epochstream.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Epoch;
import io.epochstream.server.node.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventsFailoverTest {
  private static final Epoch EPOCH = new Epoch(0, 1, 1);

  /** Enough streams that the stopped node leads some of them. */
  private static final List<String> STREAMS =
      IntStream.range(0, 20).mapToObj(index -> "chat/" + index).toList();

  private static final String TARGET =
      "/v1/events?view=provisional&stream=" + String.join("&stream=", STREAMS);

  @Test
  void readersFinishTheirAnswersAfterANodeStops(@TempDir Path dataDirectory) throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(dataDirectory, 3)) {
      ApiClient survivor = new ApiClient(cluster.getUrls().get(1));
      STREAMS.forEach(stream -> survivor.stageRecords(stream, EPOCH, "['a']"));
      try (SseReader interrupted = new ApiClient(cluster.getUrls().get(0)).openEvents(TARGET);
          SseReader connected = survivor.openEvents(TARGET)) {
        STREAMS.forEach(
            stream ->
                Stream.of(interrupted, connected)
                    .forEach(reader -> reader.expectEvent("provisional", "'records':['a']")));

        cluster.stopNode(0);
        String lastId = interrupted.expectEvent("failure", "'code':'UNAVAILABLE'").id();
        for (String stream : STREAMS) {
          survivor
              .sendOperation("append", stream, EPOCH, "'sequence':1,'records':['b']")
              .expectStatus(200);
          connected.expectEvent(
              "provisional", "'stream':'" + stream + "','sequence':1,'records':['b']");
          survivor.commitAttempt(stream, EPOCH, 2, true);
          connected.expectEvent("commit", "'recordCount':2");
          connected.expectEvent("end", "'offset':2");
        }

        try (SseReader resumed = survivor.openEvents(TARGET, "Last-Event-ID", lastId)) {
          List<SseReader.Event> events = resumed.readRemainingEvents();
          for (String stream : STREAMS) {
            assertThat(events)
                .filteredOn(event -> event.getJson().get("stream").asText().equals(stream))
                .map(event -> event.name() + event.getJson().path("records"))
                .containsExactly("reset", "records[\"a\",\"b\"]", "end");
          }
        }
      }
    }
  }
}
