package io.epochstream.gateway.http.request;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.core.json.UTF8StreamJsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.util.RawValue;
import io.epochstream.protocol.RecordBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Parses a JSON request body in one pass. Records are copied as byte ranges and never become trees,
 * so their text is preserved and memory stays proportional to the body's size.
 */
public final class JsonBody {
  private static final int MAX_NESTING_DEPTH = 1000;
  private static final int MAX_OPERATION_COUNT = 10_000;

  /** Bounds the values outside records, each of which becomes an object. */
  private static final int MAX_VALUE_COUNT = 1 << 18;

  /** The estimated size of an object or array, or of a scalar with its name and map entry. */
  private static final int VALUE_BYTES = 160;

  /** A small charge would evict connections that are smaller than the whole request. */
  private static final int VALUES_PER_RESERVATION = 4096;

  /** The values of a longer text must have a reservation. */
  private static final int MAX_UNRESERVED_TEXT_BYTES = 64 << 10;

  /** The fields of the objects in each array of objects. No array can contain itself. */
  private static final Map<String, List<String>> ELEMENT_FIELD_NAMES =
      Map.of(
          "ranges", List.of("stream", "incarnation", "fromOffset", "toOffset"),
          "streams", List.of("stream", "name", "lastEventId", "offset", "provisional"),
          "provisional", List.of("producer", "epoch", "recordCount", "rollbackCount"));

  private static final int MAX_LONG_DIGITS = 18;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  public static final JsonFactory FACTORY = new UncachedNameFactory();

  /**
   * Creates parsers that keep no field name. By default, Jackson adds every name to a table that
   * all parsers share. Without that table it would choose a parser that reports no byte offsets.
   */
  private static final class UncachedNameFactory extends JsonFactory {
    private static final long serialVersionUID = 1;

    UncachedNameFactory() {
      super(
          new JsonFactoryBuilder()
              .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNestingDepth(MAX_NESTING_DEPTH)
                      .maxNumberLength(Integer.MAX_VALUE)
                      .maxNameLength(Integer.MAX_VALUE)
                      .build()));
    }

    @Override
    protected JsonParser _createParser(byte[] input, int offset, int length, IOContext context) {
      return new UTF8StreamJsonParser(
          context,
          _parserFeatures,
          null,
          null,
          _byteSymbolCanonicalizer.makeChildOrPlaceholder(_factoryFeatures),
          input,
          offset,
          offset + length,
          /* bytesPreProcessed= */ 0,
          /* bufferRecyclable= */ false);
    }
  }

  private interface ValueReader<T> {
    T readValue(JsonBody body) throws IOException;
  }

  private final byte[] bytes;
  private final JsonParser parser;
  private final LongConsumer reservation;
  private int valueCount;

  private JsonBody(byte[] bytes, JsonParser parser, LongConsumer reservation) {
    this.bytes = bytes;
    this.parser = parser;
    this.reservation = reservation;
  }

  /**
   * Parses an object, whose fields must be among {@code fieldNames}. {@code reservation} gets the
   * size of the values as they are created, and throws to refuse them.
   */
  public static JsonFields parseObject(
      byte[] body, List<String> fieldNames, LongConsumer reservation) {
    return parseBody(body, reservation, json -> json.readObject(fieldNames, true));
  }

  /** Like {@link #parseObject}, for at most 64 KiB whose values the caller does not retain. */
  public static JsonFields parseSmallObject(byte[] text, List<String> fieldNames) {
    checkArgument(
        text.length <= MAX_UNRESERVED_TEXT_BYTES,
        "text has %s bytes, the limit is %s",
        text.length,
        MAX_UNRESERVED_TEXT_BYTES);
    return parseObject(text, fieldNames, byteCount -> {});
  }

  /** Like {@link #parseObject}, for an array of objects. */
  public static List<JsonFields> parseObjects(
      byte[] body, List<String> fieldNames, LongConsumer reservation) {
    return parseBody(
        body,
        reservation,
        json -> {
          if (!json.parser.isExpectedStartArrayToken()) {
            throw RefusalException.invalidRequest(
                "expected an array of objects with %s", fieldNames);
          }
          return json.readArray(
              "the array", MAX_OPERATION_COUNT, element -> element.readObject(fieldNames, false));
        });
  }

  /** Returns the elements of an array as records, or any other value as one record. */
  public static RecordBatch parseRecords(byte[] body) {
    return parseBody(body, byteCount -> {}, JsonBody::readRecords);
  }

  private static <T> T parseBody(byte[] body, LongConsumer reservation, ValueReader<T> reader) {
    boolean hasMark = Arrays.equals(body, 0, Math.min(3, body.length), BYTE_ORDER_MARK, 0, 3);
    byte[] bytes = hasMark ? Arrays.copyOfRange(body, 3, body.length) : body;
    if (bytes.length >= 2 && (bytes[0] == 0 || bytes[1] == 0 || (bytes[0] & 0xFE) == 0xFE)) {
      throw RefusalException.invalidRequest(
          "the body starts with a zero byte or a UTF-16 byte order mark, expected JSON in UTF-8");
    }
    try (JsonParser parser = FACTORY.createParser(bytes)) {
      if (parser.nextToken() == null) {
        throw RefusalException.invalidRequest("the body is empty, expected JSON");
      }
      T value = reader.readValue(new JsonBody(bytes, parser, reservation));
      if (parser.nextToken() != null) {
        throw RefusalException.invalidRequest(
            "the body has a second JSON value at byte %d",
            parser.currentTokenLocation().getByteOffset());
      }
      return value;
    } catch (StreamConstraintsException e) {
      throw RefusalException.limitExceeded(
          "the JSON body exceeds a limit: %s", e.getOriginalMessage());
    } catch (JsonProcessingException e) {
      throw RefusalException.invalidRequest(
          "the body is not valid JSON at byte %d: %s",
          e.getLocation().getByteOffset(), e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JsonFields readObject(List<String> fieldNames, boolean isRoot) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      throw RefusalException.invalidRequest("expected a JSON object at byte %d", getTokenOffset());
    }
    countValue();
    Map<String, JsonNode> values = new HashMap<>();
    RecordBatch records = null;
    List<JsonFields> operations = null;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (!fieldNames.contains(name)) {
        throw RefusalException.invalidRequest(
            "field \"%s\" is unknown, expected one of %s", name, fieldNames);
      }
      JsonNode value = NODES.nullNode();
      if (parser.nextToken() != JsonToken.START_ARRAY) {
        value = readScalar();
      } else if (name.equals("records")) {
        countValue();
        records = readRecords();
      } else if (name.equals("operations") && isRoot) {
        operations =
            readArray(name, MAX_OPERATION_COUNT, json -> json.readObject(fieldNames, false));
      } else if (ELEMENT_FIELD_NAMES.containsKey(name)) {
        List<String> elementFieldNames = ELEMENT_FIELD_NAMES.get(name);
        operations =
            readArray(name, MAX_VALUE_COUNT, json -> json.readObject(elementFieldNames, false));
      } else {
        value = new ArrayNode(NODES, readArray(name, MAX_VALUE_COUNT, JsonBody::readScalar));
      }
      if (values.put(name, value) != null) {
        throw RefusalException.invalidRequest("field %s appears twice", name);
      }
    }
    return new JsonFields(values, records, operations);
  }

  private <T> List<T> readArray(String name, int maxLength, ValueReader<T> reader)
      throws IOException {
    countValue();
    List<T> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (elements.size() == maxLength) {
        throw RefusalException.limitExceeded("%s has more than %d elements", name, maxLength);
      }
      elements.add(reader.readValue(this));
    }
    return elements;
  }

  private void countValue() {
    if (++valueCount > MAX_VALUE_COUNT) {
      throw RefusalException.limitExceeded(
          "the body has more than %d values outside its records", MAX_VALUE_COUNT);
    }
    if (valueCount % VALUES_PER_RESERVATION == 0) {
      reservation.accept(VALUES_PER_RESERVATION * VALUE_BYTES);
    }
  }

  /** Reads a value. No field accepts a container here, so its content is skipped. */
  private JsonNode readScalar() throws IOException {
    countValue();
    JsonToken token = parser.currentToken();
    parser.skipChildren();
    if (token == JsonToken.VALUE_NUMBER_INT && parser.getTextLength() <= MAX_LONG_DIGITS) {
      return NODES.numberNode(parser.getLongValue());
    }
    return switch (token) {
      case VALUE_STRING -> NODES.textNode(parser.getText());
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
      case VALUE_NULL -> NODES.nullNode();
      case START_ARRAY, START_OBJECT -> NODES.missingNode();
      default -> NODES.rawValueNode(new RawValue(parser.getText()));
    };
  }

  private RecordBatch readRecords() throws IOException {
    RecordBatch.Builder records = new RecordBatch.Builder();
    if (!parser.isExpectedStartArrayToken()) {
      addRecord(records, getTokenOffset(), bytes.length);
      parser.skipChildren();
      return records.build();
    }
    parser.nextToken();
    while (parser.currentToken() != JsonToken.END_ARRAY) {
      int start = getTokenOffset();
      parser.skipChildren().nextToken();
      addRecord(records, start, getTokenOffset());
    }
    return records.build();
  }

  /**
   * Adds the value at {@code start}, without the whitespace and comma that precede the next token.
   */
  private void addRecord(RecordBatch.Builder records, int start, int nextTokenOffset) {
    int end = nextTokenOffset;
    while (bytes[end - 1] == ',' || Character.isWhitespace(bytes[end - 1])) {
      end--;
    }
    records.addRecord(bytes, start, end - start);
  }

  private int getTokenOffset() {
    return (int) parser.currentTokenLocation().getByteOffset();
  }
}
