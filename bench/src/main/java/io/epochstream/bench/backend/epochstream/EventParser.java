package io.epochstream.bench.backend.epochstream;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.epochstream.bench.backend.DeliveredRecords;
import io.epochstream.bench.backend.DeliveryListener;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import java.io.IOException;
import java.net.URI;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The fields of one event of {@code /v1/events}. Records are verified in place. */
final class EventParser {
  private static final JsonFactory JSON = new JsonFactory();

  private final DeliveredRecords records;
  private String stream = "";
  private String producer = "";
  private String code = "";
  private @Nullable String url;
  private @Nullable Epoch epoch;
  private long offset = -1;
  private long sequence = -1;
  private long recordCount = -1;

  /** The bytes before the sequence's value if they hold the attempt's other fields, or 0. */
  private int prefixBytes;

  /** Creates a provisional event that a {@link ProvisionalParser} has parsed. */
  EventParser(String producer, Epoch epoch, long sequence, DeliveredRecords records) {
    this.producer = producer;
    this.epoch = epoch;
    this.sequence = sequence;
    this.records = records;
  }

  /**
   * Parses the JSON object in {@code data} from {@code start} to {@code end}.
   *
   * @throws IOException if it is malformed or names a stream other than {@code expectedStream}
   */
  EventParser(byte[] data, int start, int end, String expectedStream) throws IOException {
    records = new DeliveredRecords();
    try (JsonParser parser = JSON.createParser(data, start, end - start)) {
      parser.nextToken();
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        parser.nextToken();
        switch (field) {
          case "stream" -> stream = parser.getText();
          case "producer" -> producer = parseProducer(parser);
          case "code" -> code = parser.getText();
          case "url" -> url = parser.getValueAsString();
          case "offset" -> offset = parser.getLongValue();
          case "sequence" -> {
            sequence = parser.getLongValue();
            if (!stream.isEmpty()
                && !producer.isEmpty()
                && epoch != null
                && records.getRecordCount() == 0) {
              prefixBytes = (int) parser.currentTokenLocation().getByteOffset();
            }
          }
          case "recordCount" -> recordCount = parser.getLongValue();
          case "epoch" -> epoch = parseEpoch(parser);
          case "records" -> parseRecords(parser, data, start);
          default -> parser.skipChildren();
        }
      }
    }
    // A failure of the whole connection, such as a shutdown, names no stream.
    if (code.isEmpty() && !stream.equals(expectedStream)) {
      throw new IOException("the event names stream \"" + stream + "\"");
    }
  }

  /** Later comparisons of the shared default instance read no characters. */
  private static String parseProducer(JsonParser parser) throws IOException {
    String text = parser.getText();
    return text.equals(AttemptId.DEFAULT_PRODUCER) ? AttemptId.DEFAULT_PRODUCER : text;
  }

  private static Epoch parseEpoch(JsonParser parser) throws IOException {
    Epoch epoch =
        new Epoch(parser.nextLongValue(-1), parser.nextLongValue(-1), parser.nextLongValue(-1));
    if (parser.nextToken() != JsonToken.END_ARRAY) {
      throw new IOException("epoch has more than 3 components");
    }
    return epoch;
  }

  private void parseRecords(JsonParser parser, byte[] data, int dataStart) throws IOException {
    while (parser.nextToken() == JsonToken.START_OBJECT) {
      int start = (int) parser.currentTokenLocation().getByteOffset();
      parser.skipChildren();
      records.visitRecord(
          data, dataStart + start, (int) parser.currentLocation().getByteOffset() - start);
    }
    if (parser.currentToken() != JsonToken.END_ARRAY) {
      throw new IOException("a record is not a JSON object: " + parser.currentToken());
    }
  }

  /**
   * Returns a parser for the events that follow this provisional one, which is at {@code start}.
   */
  @Nullable ProvisionalParser createProvisionalParser(byte[] data, int start) throws IOException {
    return prefixBytes == 0
        ? null
        : new ProvisionalParser(
            Arrays.copyOfRange(data, start, start + prefixBytes), producer, requireEpoch());
  }

  /** Returns the target of a {@code move} event. */
  @Nullable URI getUrl() {
    return url == null ? null : URI.create(url);
  }

  /** Returns the error code of a {@code failure} event. */
  String getCode() {
    return code;
  }

  /** Passes the event to {@code listener}. As in a browser, an unknown {@code name} is ignored. */
  void dispatchEvent(String name, DeliveryListener listener) throws IOException {
    switch (name) {
      case "provisional" -> listener.onProvisional(producer, requireEpoch(), sequence, records);
      case "records" -> listener.onRecords(offset, producer, requireEpoch(), records);
      case "commit" -> listener.onCommit(producer, requireEpoch(), offset, recordCount);
      case "withdraw" -> listener.onWithdraw(producer, requireEpoch());
      case "reset" -> listener.onReset();
      case "caught-up" -> listener.onCaughtUp(offset);
      case "end" -> listener.onEnd(offset);
      default -> {}
    }
  }

  private Epoch requireEpoch() throws IOException {
    if (epoch == null) {
      throw new IOException("epoch is missing");
    }
    return epoch;
  }
}
