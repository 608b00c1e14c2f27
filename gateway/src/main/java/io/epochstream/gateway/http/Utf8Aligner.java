package io.epochstream.gateway.http;

import com.google.common.primitives.Bytes;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves a character that is split between text records into the record where it ends, because an
 * event stream can carry only whole characters. The record count never changes.
 */
final class Utf8Aligner {
  static final Response.Refused CHARACTER_TRIMMED =
      new Response.Refused(
          ErrorCode.OFFSET_TRIMMED,
          "the offset is inside a UTF-8 character whose first byte is trimmed; read from offset -1");

  /** A resume drops the provisional records, and reads their committed copy. */
  private static final Response.Refused PREFIX_CHANGED =
      new Response.Refused(
          ErrorCode.UNAVAILABLE,
          "a UTF-8 character is split or incomplete between two attempts; resume from the last event id");

  private static final int MAX_INCOMPLETE_BYTES = 3;
  private static final int MAX_PAGE_BYTES = 16 << 10;

  private byte[] incomplete = {};
  private boolean splitFound;

  /** Whether the next byte may continue a character whose first byte is trimmed. */
  private boolean atTrimPoint;

  /** Whether the reader named its offset, so that a skipped character would be a gap. */
  private boolean hasExplicitOffset;

  /** Whether an attempt's aligner has received a record that is not empty. */
  private boolean hasText;

  /** The committed bytes that were prepended to an attempt's leading continuation bytes. */
  private byte[] assumedPrefix = incomplete;

  /**
   * Whether an attempt's leading continuation bytes were skipped as part of a trimmed character.
   */
  private boolean assumedTrimPoint;

  /** Returns whether this reader skips the continuation bytes at its position. */
  boolean skipsTrimmedCharacter() {
    return atTrimPoint && !hasExplicitOffset;
  }

  boolean hasText() {
    return hasText;
  }

  /** Returns whether the reader must get {@link #CHARACTER_TRIMMED} instead of {@code records}. */
  boolean isCharacterTrimmed(RecordBatch records) {
    return atTrimPoint && hasExplicitOffset && startsWithContinuation(records);
  }

  private static boolean startsWithContinuation(RecordBatch records) {
    return records.toList().stream()
        .filter(record -> record.length > 0)
        .limit(1)
        .anyMatch(record -> isContinuation(record[0]));
  }

  /**
   * Aligns an attempt's {@code records}, assuming that it commits directly after {@code committed}.
   */
  RecordBatch alignStagedRecords(RecordBatch records, Utf8Aligner committed) {
    if (!hasText && !records.allMatch((array, offset, length) -> length == 0)) {
      hasText = true;
      if (startsWithContinuation(records)) {
        assumedPrefix = committed.incomplete;
        incomplete = committed.incomplete;
        assumedTrimPoint = committed.atTrimPoint;
        atTrimPoint = committed.atTrimPoint;
      }
    }
    return alignRecords(records);
  }

  /**
   * Returns the refusal that replaces the commit of this aligner's attempt, or null if the
   * delivered records correctly continue {@code committed}.
   */
  Response.@Nullable Refused findCommitRefusal(Utf8Aligner committed) {
    if (!hasText) {
      return null;
    }
    if (assumedTrimPoint && !committed.skipsTrimmedCharacter()) {
      return committed.atTrimPoint ? CHARACTER_TRIMMED : PREFIX_CHANGED;
    }
    return Arrays.equals(assumedPrefix, committed.incomplete) ? null : PREFIX_CHANGED;
  }

  /** Returns {@code records} itself unless it starts or ends a record inside a character. */
  RecordBatch alignRecords(RecordBatch records) {
    splitFound = atTrimPoint || incomplete.length > 0;
    records.forEachRecord(
        (array, offset, length) -> splitFound |= countIncompleteBytes(array, offset, length) > 0);
    if (!splitFound) {
      return records;
    }
    RecordBatch.Builder aligned = new RecordBatch.Builder();
    for (byte[] record : records.toList()) {
      byte[] text = atTrimPoint ? skipTrimmedCharacter(record) : Bytes.concat(incomplete, record);
      keepIncompleteSuffix(text);
      aligned.addRecord(text, 0, text.length - incomplete.length);
    }
    return aligned.build();
  }

  private byte[] skipTrimmedCharacter(byte[] record) {
    int index = 0;
    while (index < record.length && isContinuation(record[index])) {
      index++;
    }
    atTrimPoint = index == record.length;
    return Arrays.copyOfRange(record, index, record.length);
  }

  /**
   * Reads the start of a character that is split at {@code offset}, and then runs {@code onReady}.
   *
   * @param start the requested position, which resolved to {@code offset}
   */
  void seekToOffset(
      HttpExchange exchange, StreamInfo stream, TailPosition start, long offset, Runnable onReady) {
    hasExplicitOffset = start.offset() > 0;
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
        || incomplete.length >= MAX_INCOMPLETE_BYTES
        || (incomplete.length > 0 && !isContinuation(incomplete[0]))) {
      keepIncompleteSuffix(incomplete);
      onReady.run();
      return;
    }
    if (offset <= stream.firstOffset()) {
      atTrimPoint =
          offset > 0 && Bytes.asList(incomplete).stream().allMatch(Utf8Aligner::isContinuation);
      keepIncompleteSuffix(incomplete);
      checkNextByte(exchange, stream, readerOffset, onReady);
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

  /** Applies {@link #isCharacterTrimmed} to the stored records, before the status is sent. */
  private void checkNextByte(
      HttpExchange exchange, StreamInfo stream, long offset, Runnable onReady) {
    if (!atTrimPoint || !hasExplicitOffset || offset >= stream.nextOffset()) {
      onReady.run();
      return;
    }
    exchange.forwardRequest(
        new Query.Read(stream.name(), stream.incarnation(), offset, MAX_PAGE_BYTES),
        response -> {
          if (response instanceof Response.Refused refusal) {
            exchange.abort(refusal);
            return;
          }
          Response.Records page = (Response.Records) response;
          long nextOffset = offset;
          for (CommittedRecords range : page.ranges()) {
            if (isCharacterTrimmed(range.records())) {
              exchange.abort(
                  new Response.Refused(
                      CHARACTER_TRIMMED.code(),
                      CHARACTER_TRIMMED.detail(),
                      List.of(),
                      page.stream(),
                      null));
              return;
            }
            atTrimPoint &= range.records().toList().stream().allMatch(record -> record.length == 0);
            nextOffset += range.records().getRecordCount();
          }
          checkNextByte(exchange, stream, nextOffset, onReady);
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
