package io.epochstream.cli;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Follows one stream. */
@Command(
    name = "tail",
    description = "Print a stream's records, one per line, until its end marker.")
final class TailCommand implements Callable<Integer> {
  private static final long RECONNECT_DELAY_MS = 250;

  /** Accepts every record that a node accepts. */
  private static final JsonFactory PARSER_FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  @Mixin ClientOptions options = new ClientOptions();

  @Parameters(paramLabel = "NAME", description = "The stream, which need not exist yet.")
  String stream = "";

  @Option(
      names = "--provisional",
      description = "Also print uncommitted records, commits and withdrawals.")
  boolean provisional;

  @Option(names = "--now", description = "Start at the tail, not at the first record.")
  boolean fromTail;

  @Option(names = "--no-follow", description = "Stop at the current tail.")
  boolean stopsAtTail;

  private @Nullable ContentKind contentKind;
  private String lastEventId = "";

  /** Resumes after every transient failure, once a node has accepted the request. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterApi api = new ClusterApi(options);
    while (true) {
      try {
        printResponse(api);
        return 0;
      } catch (IOException | ClusterApi.RefusedException e) {
        if (lastEventId.isEmpty()
            || (e instanceof ClusterApi.RefusedException refusal && !refusal.isTransient())) {
          throw e;
        }
      }
      Thread.sleep(RECONNECT_DELAY_MS);
    }
  }

  private void printResponse(ClusterApi api) throws IOException, InterruptedException {
    String path =
        "/v1/events?caughtUp=true&keepAliveMs=%s&stream=%s&view=%s&offset=%s&lastEventId=%s"
            .formatted(
                EventStreamReader.KEEP_ALIVE_MS,
                ClusterApi.encodeText(stream),
                provisional ? "provisional" : "committed",
                fromTail ? "now" : "-1",
                ClusterApi.encodeText(lastEventId));
    try (var reader =
        new EventStreamReader(
            api.openResponse(path, HttpRequest.Builder::GET, /* isIdempotent= */ true))) {
      while (true) {
        EventStreamReader.Event event = reader.readEvent();
        if (event.type().equals("failure")) {
          JsonNode problem = OutputOptions.MAPPER.readTree(event.data());
          throw new ClusterApi.RefusedException(
              problem.path("status").asInt(), ClusterApi.formatProblem(problem));
        }
        boolean isCaughtUp = event.type().equals("caught-up");
        if (!isCaughtUp && !event.data().isEmpty()) {
          printEvent(api, event);
        }
        if (event.type().equals("end") || (isCaughtUp && stopsAtTail)) {
          return;
        }
        lastEventId = event.id().isEmpty() ? lastEventId : event.id();
      }
    }
  }

  private void printEvent(ClusterApi api, EventStreamReader.Event event)
      throws IOException, InterruptedException {
    ObjectNode fields = OutputOptions.MAPPER.createObjectNode();
    List<String> records = List.of();
    try (JsonParser parser = PARSER_FACTORY.createParser(event.data().toCharArray())) {
      parser.nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        if (name.equals("records")) {
          records = parseRecords(parser, event.data(), getContentKind(api));
          fields.putArray(name);
        } else {
          fields.set(name, OutputOptions.MAPPER.readTree(parser));
        }
      }
    }
    fields.put("event", event.type());
    if (event.type().equals("records")) {
      printRecords(fields, "", records);
    } else if (event.type().equals("provisional")) {
      Epoch epoch = OutputOptions.MAPPER.treeToValue(fields.path("epoch"), Epoch.class);
      printRecords(
          fields, "provisional " + fields.path("producer").asText() + " " + epoch + " ", records);
    } else if (provisional || options.json) {
      options.printResult(
          fields, event.type() + " " + fields.deepCopy().without(List.of("event", "stream")));
    }
  }

  private void printRecords(ObjectNode fields, String prefix, List<String> records) {
    if (!options.json) {
      records.forEach(record -> options.printResult(record, prefix + record));
      return;
    }
    ArrayNode values = fields.putArray("records");
    for (String record : records) {
      if (contentKind == ContentKind.JSON) {
        values.addRawValue(new RawValue(record));
      } else {
        values.add(record);
      }
    }
    options.printResult(fields, "");
  }

  private ContentKind getContentKind(ClusterApi api) throws IOException, InterruptedException {
    if (contentKind == null) {
      contentKind = ContentKind.of(api.describeStream(stream).path("contentType").asText());
    }
    return contentKind;
  }

  /** Returns the unchanged text of each JSON record, or the string that holds any other record. */
  private static List<String> parseRecords(JsonParser parser, String json, ContentKind kind)
      throws IOException {
    List<String> records = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      int startIndex = (int) parser.currentTokenLocation().getCharOffset();
      parser.skipChildren().finishToken();
      int endIndex = (int) parser.currentLocation().getCharOffset();
      records.add(
          kind == ContentKind.JSON ? json.substring(startIndex, endIndex) : parser.getText());
    }
    return records;
  }
}
