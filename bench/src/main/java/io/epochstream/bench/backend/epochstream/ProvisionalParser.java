package io.epochstream.bench.backend.epochstream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.bench.backend.DeliveredRecords;
import io.epochstream.protocol.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * Parses the further provisional events of one attempt without a JSON parser. Such an event repeats
 * the bytes of the first one up to its sequence, and has only its records after that.
 *
 * @param prefix the bytes before the sequence, which name the stream, the producer and the epoch
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
record ProvisionalParser(byte[] prefix, String producer, Epoch epoch) {
  private static final byte[] RECORDS_FIELD = ",\"records\":[".getBytes(UTF_8);
  private static final int MAX_SEQUENCE_DIGITS = 9;

  /** Returns null if the event has any other form. {@link EventParser} must then parse it. */
  @Nullable EventParser tryParseEvent(byte[] data, int start, int end) {
    if (!ByteRanges.hasPrefix(data, start, end, prefix)) {
      return null;
    }
    int sequenceStart = start + prefix.length;
    int index = sequenceStart;
    long sequence = 0;
    while (index < end && data[index] >= '0' && data[index] <= '9') {
      sequence = 10 * sequence + data[index++] - '0';
    }
    if (index == sequenceStart
        || index - sequenceStart > MAX_SEQUENCE_DIGITS
        || data[sequenceStart] == '0'
        || !ByteRanges.hasPrefix(data, index, end, RECORDS_FIELD)) {
      return null;
    }
    DeliveredRecords records = tryParseRecords(data, index + RECORDS_FIELD.length, end);
    return records == null ? null : new EventParser(producer, epoch, sequence, records);
  }

  /** A generated record has no brace in its text, and its checksum covers its JSON syntax. */
  private static @Nullable DeliveredRecords tryParseRecords(byte[] data, int start, int end) {
    DeliveredRecords records = new DeliveredRecords();
    int index = start;
    do {
      int recordEnd = ByteRanges.findByte(data, index, end, (byte) '}') + 1;
      if (recordEnd + 2 > end) {
        return null;
      }
      records.visitRecord(data, index, recordEnd - index);
      index = recordEnd + 1;
    } while (data[index - 1] == ',');
    return data[index - 1] == ']' && data[index] == '}' && index + 1 == end ? records : null;
  }
}
