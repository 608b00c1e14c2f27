package io.epochstream.gateway.http;

import com.google.common.primitives.Bytes;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Moves a character that is split between text records into the record where it ends, because an
 * event stream can carry only whole characters. The record count never changes.
 */
final class Utf8Aligner {
  private static final int MAX_INCOMPLETE_BYTES = 3;
  private static final int MAX_PAGE_BYTES = 16 << 10;

  private byte[] incomplete = {};
  private boolean splitFound;

  /** Returns {@code records} itself unless it starts or ends a record inside a character. */
  RecordBatch alignRecords(RecordBatch records) {
    splitFound = incomplete.length > 0;
    records.forEachRecord(
        (array, offset, length) -> splitFound |= countIncompleteBytes(array, offset, length) > 0);
    if (!splitFound) {
      return records;
    }
    RecordBatch.Builder aligned = new RecordBatch.Builder();
    for (byte[] record : records.toList()) {
      byte[] text = Bytes.concat(incomplete, record);
      keepIncompleteSuffix(text);
      aligned.addRecord(text, 0, text.length - incomplete.length);
    }
    return aligned.build();
  }

  /**
   * Reads the start of a character that is split at {@code offset}, and then runs {@code onReady}.
   */
  void seekToOffset(HttpExchange exchange, StreamInfo stream, long offset, Runnable onReady) {
    readPrecedingRecords(exchange, stream, offset, offset, 1, onReady);
  }

  /** Doubles {@code recordCount} with each read, because any number of records may be empty. */
  private void readPrecedingRecords(
      HttpExchange exchange,
      StreamInfo stream,
      long readerOffset,
      long offset,
      int recordCount,
      Runnable onReady) {
    if (ContentKind.of(stream.contentType()) != ContentKind.TEXT
        || offset <= stream.firstOffset()
        || incomplete.length >= MAX_INCOMPLETE_BYTES
        || (incomplete.length > 0 && !isContinuation(incomplete[0]))) {
      keepIncompleteSuffix(incomplete);
      onReady.run();
      return;
    }
    int count = (int) Math.min(recordCount, offset - stream.firstOffset());
    exchange.forwardRequest(
        new Query.Read(
            stream.name(), stream.incarnation(), offset - count, count == 1 ? 1 : MAX_PAGE_BYTES),
        response -> {
          if (response instanceof Response.Refused refusal) {
            StreamInfo trimmed = refusal.stream();
            if (refusal.code() == ErrorCode.OFFSET_TRIMMED
                && trimmed != null
                && trimmed.firstOffset() <= readerOffset) {
              readPrecedingRecords(exchange, trimmed, readerOffset, offset, 1, onReady);
            } else {
              exchange.abort(refusal);
            }
            return;
          }
          Response.Records page = (Response.Records) response;
          List<byte[]> records = new ArrayList<>();
          page.ranges().forEach(range -> records.addAll(range.records().toList()));
          if (count > 1 && records.size() < count) {
            readPrecedingRecords(exchange, stream, readerOffset, offset, count / 2, onReady);
            return;
          }
          byte[] text =
              Bytes.concat(
                  Bytes.concat(records.subList(0, count).toArray(byte[][]::new)), incomplete);
          incomplete =
              Arrays.copyOfRange(
                  text, Math.max(0, text.length - MAX_INCOMPLETE_BYTES), text.length);
          readPrecedingRecords(
              exchange,
              stream,
              readerOffset,
              offset - count,
              Math.min(2 * count, MAX_PAGE_BYTES / 2),
              onReady);
        });
  }

  private void keepIncompleteSuffix(byte[] text) {
    incomplete =
        Arrays.copyOfRange(
            text, text.length - countIncompleteBytes(text, 0, text.length), text.length);
  }

  private static int countIncompleteBytes(byte[] array, int offset, int length) {
    for (int count = 1; count <= Math.min(MAX_INCOMPLETE_BYTES, length); count++) {
      byte value = array[offset + length - count];
      if (!isContinuation(value)) {
        int leadingOneCount = Integer.numberOfLeadingZeros(~(value << 24));
        return leadingOneCount > count && leadingOneCount <= 4 ? count : 0;
      }
    }
    return 0;
  }

  private static boolean isContinuation(byte value) {
    return (value & 0xC0) == 0x80;
  }
}
