package io.epochstream.gateway.http.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.runtime.EventLoop;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the {@code data} fields of {@code live=sse}, once for the readers on a loop that get the
 * same records in turn.
 */
public final class StreamDataEncoder {
  private static final byte[] NEXT_FIELD = "\ndata:".getBytes(UTF_8);
  private static final byte[] SPACE = {' '};

  private record Encoding(RecordBatch records, ContentKind kind, byte[] bytes) {}

  private final EventLoop loop;
  private @Nullable Encoding lastEncoding;

  public StreamDataEncoder(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns what follows the first {@code data:}. The caller must not modify the array. */
  public byte[] encodeRecords(RecordBatch records, ContentKind kind) {
    Encoding encoding = lastEncoding;
    if (encoding == null) {
      loop.execute(() -> lastEncoding = null);
    }
    if (encoding == null || encoding.kind() != kind || !encoding.records().equals(records)) {
      encoding = new Encoding(records, kind, createEncoding(records, kind));
      lastEncoding = encoding;
    }
    return encoding.bytes();
  }

  private static byte[] createEncoding(RecordBatch records, ContentKind kind) {
    return switch (kind) {
      case JSON -> {
        JsonOutput array = new JsonOutput(records.getSizeBytes() + 2);
        RecordFormats.writeSingleLineArray(array, records, kind);
        yield array.toByteArray();
      }
      case TEXT -> encodeLines(RecordFormats.concatenate(records));
      case BINARY -> Base64.getEncoder().encode(RecordFormats.concatenate(records));
    };
  }

  /** Allocates the result once, because line breaks multiply the size by up to 6. */
  private static byte[] encodeLines(byte[] text) {
    int[] byteCount = {0};
    writeLines(text, (array, offset, length) -> byteCount[0] += length);
    JsonOutput output = new JsonOutput(byteCount[0]);
    writeLines(text, output::writeRaw);
    return output.removeBytes();
  }

  /** Gives each line its own data field. A parser drops one leading space, so that is doubled. */
  private static void writeLines(byte[] text, RecordBatch.RecordVisitor output) {
    for (int start = 0; ; ) {
      int end = start;
      while (end < text.length && text[end] != '\r' && text[end] != '\n') {
        end++;
      }
      if (end > start && text[start] == ' ') {
        output.visitRecord(SPACE, 0, SPACE.length);
      }
      output.visitRecord(text, start, end - start);
      if (end == text.length) {
        return;
      }
      output.visitRecord(NEXT_FIELD, 0, NEXT_FIELD.length);
      boolean isCrLf = text[end] == '\r' && end + 1 < text.length && text[end + 1] == '\n';
      start = end + (isCrLf ? 2 : 1);
    }
  }
}
