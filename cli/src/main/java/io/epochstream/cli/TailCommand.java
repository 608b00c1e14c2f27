package io.epochstream.cli;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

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
import java.net.HttpURLConnection;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Follows one stream. */
@Command(
    name = "tail",
    description =
        "Print a stream's records, one per line, until its end marker. After a fork, print the successor from its start.")
final class TailCommand implements Callable<Integer> {
  private static final long RECONNECT_DELAY_MS = 250;

  /** Accepts every record that a node accepts. */
  private static final JsonFactory PARSER_FACTORY =
      JsonFactory.builder()
          // The shared table of names would retain the keys of all records.
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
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

  @Mixin GenerationOption generation = new GenerationOption();

  @Option(
      names = "--provisional",
      description = "Also print uncommitted records, commits and withdrawals.")
  boolean provisional;

  @Option(names = "--now", description = "Start at the tail, not at the first record.")
  boolean fromTail;

  @Option(
      names = "--no-follow",
      description =
          "Stop at the current tail. With --provisional and an admin token, also print superseded prepared attempts.")
  boolean stopsAtTail;

  private @Nullable ContentKind contentKind;
  private String lastEventId = "";
  private boolean wasAccepted;
  private final Set<String> successors = new HashSet<>();

  /** With {@code --no-follow}: the number of printed records, by producer and epoch. */
  private final Map<List<JsonNode>, Long> printedCounts = new HashMap<>();

  /** Resumes after every transient failure, once a node has accepted the request. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterApi api = new ClusterApi(options);

    stream = generation.pinName(stream);
    boolean hasReachedTail = false;
    while (true) {
      try {
        if (!hasReachedTail) {
          while (printResponse(api)) {
            // The next request follows the successor.
          }
          hasReachedTail = true;
        }
        if (provisional && stopsAtTail) {
          printHiddenAttempts(api);
        }
        return 0;
      } catch (IOException | ClusterApi.RefusedException e) {
        if (!wasAccepted
            || (e instanceof ClusterApi.RefusedException refusal && !refusal.isTransient())) {
          throw e;
        }
      }
      Thread.sleep(RECONNECT_DELAY_MS);
    }
  }

  /** Returns whether the stream has ended with a successor, which {@link #stream} then names. */
  private boolean printResponse(ClusterApi api) throws IOException, InterruptedException {
    String path =
        "/v1/events?caughtUp=true&contentType=true&keepAliveMs=%s&stream=%s&view=%s&offset=%s&lastEventId=%s"
            .formatted(
                EventStreamReader.KEEP_ALIVE_MS,
                ClusterApi.encodeText(stream),
                provisional ? "provisional" : "committed",
                fromTail ? "now" : "-1",
                ClusterApi.encodeText(lastEventId));
    try (var reader =
        new EventStreamReader(
            api.openResponse(path, HttpRequest.Builder::GET, /* isIdempotent= */ true))) {
      wasAccepted = true;
      while (true) {
        EventStreamReader.Event event = reader.readEvent();
        if (event.type().equals("failure")) {
          JsonNode problem = OutputOptions.MAPPER.readTree(event.data());
          throw new ClusterApi.RefusedException(
              problem.path("status").asInt(), ClusterApi.formatProblem(problem));
        }
        boolean isCaughtUp = event.type().equals("caught-up");
        if (event.type().equals("content-type")) {
          contentKind = parseContentKind(OutputOptions.MAPPER.readTree(event.data()));
        } else if (!isCaughtUp && !event.type().equals("start") && !event.data().isEmpty()) {
          printEvent(api, event.type(), event.data(), OutputOptions.MAPPER.createObjectNode());
        }
        if (event.type().equals("end")) {
          return followFork(OutputOptions.MAPPER.readTree(event.data()).path("next").textValue());
        }
        if (isCaughtUp && stopsAtTail) {
          return false;
        }
        lastEventId = event.id().isEmpty() ? lastEventId : event.id();
      }
    }
  }

  private boolean followFork(@Nullable String next) {
    if (next == null) {
      return false;
    }
    if (!successors.add(next)) {
      throw new ClusterApi.RefusedException(
          HttpURLConnection.HTTP_CONFLICT,
          "the successors of " + GenerationOption.formatName(stream) + " form a cycle");
    }
    requireNonNull(options.spec)
        .commandLine()
        .getErr()
        .println(
            "A fork has replaced the records so far. Continuing with "
                + GenerationOption.formatName(next));
    stream = next;
    fromTail = false;
    lastEventId = "";
    contentKind = null;
    printedCounts.clear();
    return true;
  }

  /** Prints the prepared attempts that a retry or a successor hides. They may still commit. */
  private void printHiddenAttempts(ClusterApi api) throws IOException, InterruptedException {
    List<JsonNode> attempts = new ArrayList<>();
    try {
      api.forEachItem(
          "attempts", "state=prepared&stream=" + ClusterApi.encodeText(stream), attempts::add);
    } catch (ClusterApi.RefusedException e) {
      // Only a token that can list the attempts sees more than the provisional view.
      if (e.status != HttpURLConnection.HTTP_FORBIDDEN) {
        throw e;
      }
    }
    for (JsonNode attempt : attempts) {
      printPreparedAttempt(api, (ObjectNode) attempt);
    }
  }

  private void printPreparedAttempt(ClusterApi api, ObjectNode attempt)
      throws IOException, InterruptedException {
    String producer = attempt.path("producer").asText();
    Epoch epoch = OutputOptions.MAPPER.treeToValue(attempt.path("epoch"), Epoch.class);
    for (long sequence = printedCounts.getOrDefault(getAttemptKey(attempt), 0L);
        sequence < attempt.path("recordCount").asLong(); ) {
      String page;
      try {
        page = api.readAttemptRecords(stream, producer, epoch, sequence);
      } catch (ClusterApi.RefusedException e) {
        if (e.status != HttpURLConnection.HTTP_CONFLICT) {
          throw e;
        }
        // The attempt was decided after the listing.
        return;
      }
      ObjectNode fields =
          attempt.deepCopy().retain("stream", "producer", "epoch").put("sequence", sequence);
      printEvent(api, "prepared", page, fields);
      long nextSequence = fields.path("nextSequence").asLong();
      checkState(
          nextSequence > sequence, "stream %s was replaced after its attempts were listed", stream);
      sequence = nextSequence;
    }
  }

  private static List<JsonNode> getAttemptKey(JsonNode attempt) {
    return List.of(attempt.path("producer"), attempt.path("epoch"));
  }

  /** Adds the members of the JSON object {@code data} to {@code fields}, and prints them. */
  private void printEvent(ClusterApi api, String type, String data, ObjectNode fields)
      throws IOException, InterruptedException {
    List<String> records = List.of();
    try (JsonParser parser = PARSER_FACTORY.createParser(data.toCharArray())) {
      parser.nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        if (name.equals("records")) {
          records = parseRecords(parser, data, getContentKind(api));
          fields.putArray(name);
        } else {
          fields.set(name, OutputOptions.MAPPER.readTree(parser));
        }
      }
    }
    fields.put("event", type);
    // Text that is not UTF-8 stays in base64, which the field "encoding" of --json shows.
    String encodingPrefix = fields.has("encoding") ? "base64 " : "";
    if (type.equals("records")) {
      printRecords(fields, encodingPrefix, records);
    } else if (type.equals("provisional") || type.equals("prepared")) {
      if (stopsAtTail) {
        printedCounts.put(getAttemptKey(fields), fields.path("sequence").asLong() + records.size());
      }
      Epoch epoch = OutputOptions.MAPPER.treeToValue(fields.path("epoch"), Epoch.class);
      printRecords(
          fields,
          type + " " + fields.path("producer").asText() + " " + epoch + " " + encodingPrefix,
          records);
    } else if (provisional || options.json) {
      options.printResult(
          fields, type + " " + fields.deepCopy().without(List.of("event", "stream")));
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
        values.addRawValue(new RawValue(escapeNonAscii(record)));
      } else {
        values.add(record);
      }
    }
    options.printResult(fields, "");
  }

  /** Preserves the value of {@code json}, where non-ASCII characters occur only in strings. */
  private static String escapeNonAscii(String json) {
    StringBuilder escaped = new StringBuilder(json.length());
    for (int i = 0; i < json.length(); i++) {
      char codeUnit = json.charAt(i);
      if (codeUnit > 0x7F) {
        escaped.append("\\u").append(HexFormat.of().toHexDigits(codeUnit));
      } else {
        escaped.append(codeUnit);
      }
    }
    return escaped.toString();
  }

  private static ContentKind parseContentKind(JsonNode fields) {
    return ContentKind.of(fields.path("contentType").asText());
  }

  /** Describes the stream only if no event has named its content type. */
  private ContentKind getContentKind(ClusterApi api) throws IOException, InterruptedException {
    if (contentKind == null) {
      contentKind = parseContentKind(api.describeStream(stream));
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
