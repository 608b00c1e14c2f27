package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.RecordBatch;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Base64;

/** Presents a batch of records as a response body or as the data of an event. */
final class RecordFormats {
  private RecordFormats() {}

  static byte[] concatenate(RecordBatch records) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(records.getSizeBytes());
    records.forEachRecord(output::write);
    return output.toByteArray();
  }

  /** Returns an array of JSON records, with the text of each unchanged. */
  static byte[] joinAsJsonArray(RecordBatch records) {
    JsonOutput output = new JsonOutput(records.getSizeBytes() + 2);
    writeArray(output, records, ContentKind.JSON);
    return output.toByteArray();
  }

  /**
   * Writes a JSON array without line breaks: of values, strings or base64 strings, by {@code kind}.
   */
  static void writeSingleLineArray(JsonOutput output, RecordBatch records, ContentKind kind) {
    int startIndex = output.getSize();
    writeArray(output, records, kind);
    output.replaceLineBreaks(startIndex);
  }

  private static void writeArray(JsonOutput output, RecordBatch records, ContentKind kind) {
    int firstElementIndex = output.writeAscii('[').getSize();
    records.forEachRecord(
        (array, offset, length) -> {
          if (output.getSize() > firstElementIndex) {
            output.writeAscii(',');
          }
          switch (kind) {
            case JSON -> output.writeRaw(array, offset, length);
            case TEXT -> output.writeString(new String(array, offset, length, UTF_8));
            case BINARY ->
                output
                    .writeAscii('"')
                    .writeRaw(
                        Base64.getEncoder()
                            .encode(Arrays.copyOfRange(array, offset, offset + length)))
                    .writeAscii('"');
          }
        });
    output.writeAscii(']');
  }
}
