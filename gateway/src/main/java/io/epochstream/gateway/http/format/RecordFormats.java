package io.epochstream.gateway.http.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.epochstream.gateway.http.output.OutputBudget;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.RecordBatch;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Base64;

/** Presents a batch of records as a response body or as the data of an event. */
public final class RecordFormats {
  private static final byte[] RECORDS_FIELD = ",\"records\":".getBytes(UTF_8);
  private static final byte[] ENCODING_FIELD = ",\"encoding\":\"base64\"".getBytes(UTF_8);

  private RecordFormats() {}

  /**
   * Writes the member {@code records} of an object. If a record of a text stream is not UTF-8 by
   * itself, all are written as base64, and the member {@code encoding} says so.
   */
  public static void writeRecordsField(JsonOutput output, RecordBatch records, ContentKind kind) {
    ContentKind writtenKind = kind;
    if (kind == ContentKind.TEXT && !records.allMatch(Utf8::isWellFormed)) {
      output.writeRaw(ENCODING_FIELD);
      writtenKind = ContentKind.BINARY;
    }
    output.writeRaw(RECORDS_FIELD);
    if (writtenKind == ContentKind.TEXT && records.getSizeBytes() >= OutputBudget.EXEMPT_BYTES) {
      // Escapes multiply the size by up to 6, so the array must be neither doubled nor copied.
      output.reserveBytes(computeTextArraySize(records) + "}\n".length());
    }
    writeSingleLineArray(output, records, writtenKind);
  }

  public static byte[] concatenate(RecordBatch records) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(records.getSizeBytes());
    records.forEachRecord(output::write);
    return output.toByteArray();
  }

  /** Returns an array of JSON records, with the text of each unchanged. */
  public static byte[] joinAsJsonArray(RecordBatch records) {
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

  /** Returns about as many bytes as {@link #writeRecordsField} writes. */
  public static long estimateArraySize(RecordBatch records, ContentKind kind) {
    if (kind == ContentKind.JSON) {
      return records.getSizeBytes();
    }
    return kind == ContentKind.TEXT && records.allMatch(Utf8::isWellFormed)
        ? computeTextArraySize(records)
        : records.getSizeBytes() * 4L / 3 + 5L * records.getRecordCount();
  }

  /** Returns the number of bytes that {@link #writeSingleLineArray} writes for text records. */
  private static int computeTextArraySize(RecordBatch records) {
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
