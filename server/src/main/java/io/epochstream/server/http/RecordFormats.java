package io.epochstream.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.RecordBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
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
    ByteBuf output = Unpooled.buffer(records.getSizeBytes() + 2);
    writeArray(output, records, output::writeBytes);
    return ByteBufUtil.getBytes(output);
  }

  /**
   * Writes a JSON array without line breaks: of values, strings or base64 strings, by {@code kind}.
   */
  static void writeSingleLineArray(ByteBuf output, RecordBatch records, ContentKind kind) {
    writeArray(
        output,
        records,
        (array, offset, length) -> {
          switch (kind) {
            case JSON -> writeSingleLineJson(output, array, offset, length);
            case TEXT -> writeJsonString(output, new String(array, offset, length, UTF_8));
            case BINARY ->
                output
                    .writeByte('"')
                    .writeBytes(Base64.getEncoder().encode(ByteBuffer.wrap(array, offset, length)))
                    .writeByte('"');
          }
        });
  }

  static void writeJsonString(ByteBuf output, String text) {
    output
        .writeByte('"')
        .writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(text))
        .writeByte('"');
  }

  private static void writeArray(
      ByteBuf output, RecordBatch records, RecordBatch.RecordVisitor elementWriter) {
    int firstElementIndex = output.writeByte('[').writerIndex();
    records.forEachRecord(
        (array, offset, length) -> {
          if (output.writerIndex() > firstElementIndex) {
            output.writeByte(',');
          }
          elementWriter.visitRecord(array, offset, length);
        });
    output.writeByte(']');
  }

  /** Valid JSON has a raw line break only as whitespace, so a space means the same. */
  private static void writeSingleLineJson(ByteBuf output, byte[] array, int offset, int length) {
    int start = output.writerIndex();
    output.writeBytes(array, offset, length);
    for (int i = 0; i < length; i++) {
      if (array[offset + i] == '\n' || array[offset + i] == '\r') {
        output.setByte(start + i, ' ');
      }
    }
  }
}
