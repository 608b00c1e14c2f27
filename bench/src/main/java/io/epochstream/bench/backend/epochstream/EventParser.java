package io.epochstream.bench.backend.epochstream;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.epochstream.bench.backend.DeliveredRecords;
import io.epochstream.bench.backend.DeliveryListener;
import io.epochstream.protocol.Epoch;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The fields of one event of {@code /v1/events}. Records are verified in place. */
final class EventParser {
  private static final JsonFactory JSON = new JsonFactory();

  private final DeliveredRecords records = new DeliveredRecords();
  private String stream = "";
  private String producer = "";
  private String code = "";
  private @Nullable Epoch epoch;
  private long offset = -1;
  private long sequence = -1;
  private long recordCount = -1;

  /**
   * Parses the JSON object in {@code data} from {@code start} to {@code end}.
   *
   * @throws IOException if it is malformed or names a stream other than {@code expectedStream}
   */
  EventParser(byte[] data, int start, int end, String expectedStream) throws IOException {
    try (JsonParser parser = JSON.createParser(data, start, end - start)) {
      parser.nextToken();
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        parser.nextToken();
        switch (field) {
          case "stream" -> stream = parser.getText();
          case "producer" -> producer = parser.getText();
          case "code" -> code = parser.getText();
          case "offset" -> offset = parser.getLongValue();
          case "sequence" -> sequence = parser.getLongValue();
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
