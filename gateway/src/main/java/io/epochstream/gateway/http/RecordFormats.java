package io.epochstream.gateway.http;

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

  /** Returns the number of bytes that {@link #writeSingleLineArray} writes for text records. */
  static int computeTextArraySize(RecordBatch records) {
    int[] byteCount = {2 + Math.max(0, records.getRecordCount() - 1)};
    records.forEachRecord(
        (array, offset, length) ->
            byteCount[0] += JsonOutput.computeStringSize(array, offset, length));
    return byteCount[0];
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
            case TEXT -> output.writeString(array, offset, length);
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
