package io.epochstream.gateway.http.attempt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.epochstream.gateway.http.request.JsonFields;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.SequenceRanges;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Converts the JSON form of an attempt operation to its command. */
public final class AttemptCommandParser {
  public static final List<String> OPERATION_NAMES =
      List.of("open", "append", "rollback", "prepare", "commit", "abort");

  /**
   * An operation ignores the fields of the others, so that a client can reuse one base object. The
   * exceptions are in {@link #checkIgnoredFields}.
   */
  static final List<String> FIELD_NAMES =
      List.of(
          "op",
          "stream",
          "epoch",
          "writer",
          "sequence",
          "records",
          "sequences",
          "producer",
          "startedAtMs",
          "concurrentTasks",
          "timeoutMs",
          "contentType",
          "reference",
          "seed",
          "chainStartedAtMs",
          "recordCount",
          "close",
          "ordered",
          "operations");

  private static final Pattern RELEASED_WORKER_REFERENCE =
      Pattern.compile("temporal2(-claim|-revoked|-index)?/");

  /**
   * Such a worker's first open has no reference, and would create a stream that hides the alias.
   */
  private static final String RELEASED_WORKER_PROBE_TYPE = "application/x-epochstream-probe";

  private static final JsonFactory FACTORY = new JsonFactory();

  private AttemptCommandParser() {}

  /** Returns the command. An append's records are JSON text until {@link #decodeRecords}. */
  static Command.AttemptCommand parseCommand(String operation, JsonFields fields) {
    checkIgnoredFields(operation, fields);
    AttemptId attempt = parseAttemptId(fields);
    return switch (operation) {
      case "open" ->
          new Command.Open(
              attempt,
              fields.getInteger("startedAtMs"),
              fields.hasField("concurrentTasks")
                  ? fields.getIntegers("concurrentTasks")
                  : List.of(),
              fields.getInteger("timeoutMs", 0),
              fields.getString("contentType", ContentKind.DEFAULT_CONTENT_TYPE),
              parseReference(fields),
              parseSeedPolicy(fields),
              fields.getInteger("chainStartedAtMs", 0));
      case "append" ->
          new Command.Append(attempt, fields.getInteger("sequence"), fields.getRecords());
      case "rollback" ->
          new Command.Rollback(attempt, fields.getInteger("sequence"), parseRanges(fields));
      case "prepare" ->
          new Command.Prepare(
              attempt,
              fields.getInteger("recordCount"),
              fields.getFlag("close"),
              fields.getFlag("ordered"));
      case "commit" -> new Command.Commit(attempt);
      case "abort" ->
          new Command.Abort(
              attempt,
              fields.getInteger("startedAtMs", 0),
              fields.getString("contentType", ContentKind.DEFAULT_CONTENT_TYPE));
      default ->
          throw RefusalException.invalidRequest(
              "op is \"%s\", expected one of %s", operation, OPERATION_NAMES);
    };
  }

  /** Such a worker would write to a stream that no reader of its workflow opens. */
  private static String parseReference(JsonFields fields) {
    String reference = fields.getString("reference", "");
    String contentType = fields.getString("contentType", "");
    if (RELEASED_WORKER_REFERENCE.matcher(reference).lookingAt()
        || contentType.equals(RELEASED_WORKER_PROBE_TYPE)) {
      throw RefusalException.invalidRequest(
          "reference \"%s\" and contentType \"%s\" come from the Temporal plugin of release 0.2.0 or 0.3.0; upgrade this worker",
          reference, contentType);
    }
    return reference;
  }

  static AttemptId parseAttemptId(JsonFields fields) {
    return new AttemptId(
        fields.getString("stream"),
        fields.getString("producer", AttemptId.DEFAULT_PRODUCER),
        parseEpoch(fields),
        fields.getString("writer"));
  }

  /** Refuses a field that a success would appear to acknowledge, although it had no effect. */
  private static void checkIgnoredFields(String operation, JsonFields fields) {
    if (!operation.equals("append") && fields.hasRecords()) {
      throw RefusalException.invalidRequest(
          "records is valid only in append, but op is \"%s\"", operation);
    }
    if (!operation.equals("rollback") && fields.hasField("sequences")) {
      throw RefusalException.invalidRequest(
          "sequences is valid only in rollback, but op is \"%s\"", operation);
    }
    if (!operation.equals("prepare") && fields.getFlag("close")) {
      throw RefusalException.invalidRequest(
          "close is valid only in prepare, but op is \"%s\"", operation);
    }
  }

  private static SequenceRanges parseRanges(JsonFields fields) {
    List<Long> bounds = fields.getIntegers("sequences");
    if (bounds.size() % 2 != 0) {
      throw RefusalException.invalidRequest(
          "sequences has %d elements, expected a start and an end for each range", bounds.size());
    }
    SequenceRanges.Builder ranges = new SequenceRanges.Builder();
    try {
      for (int index = 0; index < bounds.size(); index += 2) {
        ranges.addRange(bounds.get(index), bounds.get(index + 1));
      }
    } catch (IllegalArgumentException e) {
      throw RefusalException.invalidRequest(
          "sequences is invalid: %s", String.valueOf(e.getMessage()));
    }
    return ranges.build();
  }

  static SeedPolicy parseSeedPolicy(JsonFields fields) {
    String value = fields.getString("seed", "none");
    return switch (value) {
      case "none" -> SeedPolicy.NONE;
      case "required" -> SeedPolicy.REQUIRED;
      case "if-plain" -> SeedPolicy.IF_PLAIN;
      default ->
          throw RefusalException.invalidRequest(
              "seed is \"%s\", expected none, required or if-plain", value);
    };
  }

  private static Epoch parseEpoch(JsonFields fields) {
    List<Long> components = fields.getIntegers("epoch");
    if (components.size() != 3) {
      throw RefusalException.invalidRequest(
          "epoch must be [run, task, attempt], but is %s", components);
    }
    return new Epoch(components.get(0), components.get(1), components.get(2));
  }

  /** Replaces JSON strings by their UTF-8 in a text stream, and decodes base64 in a binary one. */
  static Command.Append decodeRecords(Command.Append append, ContentKind kind) {
    if (kind == ContentKind.JSON) {
      return append;
    }
    RecordBatch.Builder records = new RecordBatch.Builder();
    append
        .records()
        .forEachRecord(
            (array, offset, length) -> {
              String name = "records[" + records.getRecordCount() + "]";
              try (JsonParser parser = FACTORY.createParser(array, offset, length)) {
                if (parser.nextToken() != JsonToken.VALUE_STRING) {
                  throw RefusalException.invalidRequest(
                      "%s must be a string, because the stream's content is %s", name, kind);
                }
                byte[] record =
                    kind == ContentKind.TEXT
                        ? JsonFields.checkWellFormed(name, parser.getText()).getBytes(UTF_8)
                        : Base64.getDecoder().decode(parser.getText());
                records.addRecord(record, 0, record.length);
              } catch (IOException | IllegalArgumentException e) {
                throw RefusalException.invalidRequest(
                    "%s is not valid %s: %s",
                    name,
                    kind == ContentKind.TEXT ? "text" : "base64",
                    String.valueOf(e.getMessage()));
              }
            });
    return new Command.Append(append.attempt(), append.sequence(), records.build());
  }
}
