package io.epochstream.testkit.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The record format of the simulated engine: {@code
 * {"w":"<writer>","s":<sequence>,"t":"<text>","c":"<checksum>"}}.
 *
 * <p>The writer id identifies the attempt. The checksum is the CRC-32C of all bytes before it, so a
 * reader verifies every byte without a copy of what was written.
 */
public final class Payloads {
  private static final byte[] WRITER_PREFIX = "{\"w\":\"".getBytes(UTF_8);
  private static final byte[] SEQUENCE_PREFIX = "\",\"s\":".getBytes(UTF_8);
  private static final byte[] TEXT_PREFIX = ",\"t\":\"".getBytes(UTF_8);
  private static final byte[] CHECKSUM_PREFIX = "\",\"c\":\"".getBytes(UTF_8);
  private static final byte[] SUFFIX = "\"}".getBytes(UTF_8);
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(UTF_8);
  private static final int WRITER_DIGITS = 16;
  private static final int CHECKSUM_DIGITS = 8;
  private static final int SEQUENCE_INDEX =
      WRITER_PREFIX.length + WRITER_DIGITS + SEQUENCE_PREFIX.length;
  private static final int TRAILER_BYTES = CHECKSUM_PREFIX.length + CHECKSUM_DIGITS + SUFFIX.length;
  private static final int FIXED_BYTES = SEQUENCE_INDEX + TEXT_PREFIX.length + TRAILER_BYTES;
  private static final Pattern RECORD_START =
      Pattern.compile("\\{\"w\":\"([0-9a-f]{16})\",\"s\":([0-9]{1,9}),");

  private Payloads() {}

  /** Returns {@code writer} as it appears in payloads and in an {@code AttemptId}. */
  public static String formatWriter(long writer) {
    return HexFormat.of().toHexDigits(writer);
  }

  public static long parseWriter(String writer) {
    return HexFormat.fromHexDigitsToLong(writer);
  }

  /** Finds the start of every record in {@code bytes}, which may also hold any other data. */
  static Stream<HistoryEvent.RecordStored> findRecords(byte[] bytes) {
    return RECORD_START
        .matcher(new String(bytes, ISO_8859_1))
        .results()
        .map(
            match ->
                new HistoryEvent.RecordStored(
                    parseWriter(match.group(1)), Integer.parseInt(match.group(2))));
  }

  /** Returns the size of a record with empty text. */
  public static int getOverheadBytes(int sequence) {
    return FIXED_BYTES + countDigits(sequence);
  }

  private static int countDigits(int value) {
    int digitCount = 1;
    for (int remaining = value / 10; remaining > 0; remaining /= 10) {
      digitCount++;
    }
    return digitCount;
  }

  /** Builds a record around {@code text}, which is UTF-8 that needs no JSON escapes. */
  public static byte[] encodeRecord(long writer, int sequence, byte[] text) {
    byte[] record = new byte[getOverheadBytes(sequence) + text.length];
    int index = putBytes(record, 0, WRITER_PREFIX);
    index = putHex(record, index, writer, WRITER_DIGITS);
    index = putBytes(record, index, SEQUENCE_PREFIX);
    index = putDecimal(record, index, sequence);
    index = putBytes(record, index, TEXT_PREFIX);
    index = putBytes(record, index, text);
    index = putBytes(record, index, CHECKSUM_PREFIX);
    index = putHex(record, index, computeChecksum(record, 0, index), CHECKSUM_DIGITS);
    putBytes(record, index, SUFFIX);
    return record;
  }

  /** Returns the text of {@code record}, or null if the record is not intact. */
  public static @Nullable String decodeText(byte[] record) {
    if (!isIntact(record, 0, record.length)) {
      return null;
    }
    int length = record.length - getOverheadBytes(decodeSequence(record, 0));
    return new String(record, record.length - TRAILER_BYTES - length, length, UTF_8);
  }

  static boolean isIntact(byte[] array, int offset, int length) {
    if (length <= FIXED_BYTES) {
      return false;
    }
    byte[] expected = new byte[CHECKSUM_DIGITS + SUFFIX.length];
    int coveredBytes = length - expected.length;
    long checksum = computeChecksum(array, offset, coveredBytes);
    putBytes(expected, putHex(expected, 0, checksum, CHECKSUM_DIGITS), SUFFIX);
    return Arrays.equals(
        array, offset + coveredBytes, offset + length, expected, 0, expected.length);
  }

  /** Returns the writer of the intact record at {@code offset}. */
  static long decodeWriter(byte[] array, int offset) {
    long writer = 0;
    for (int i = 0; i < WRITER_DIGITS; i++) {
      writer = (writer << 4) | HexFormat.fromHexDigit(array[offset + WRITER_PREFIX.length + i]);
    }
    return writer;
  }

  /** Returns the sequence of the intact record at {@code offset}. */
  static int decodeSequence(byte[] array, int offset) {
    int sequence = 0;
    for (int i = offset + SEQUENCE_INDEX; array[i] != TEXT_PREFIX[0]; i++) {
      sequence = sequence * 10 + array[i] - '0';
    }
    return sequence;
  }

  private static long computeChecksum(byte[] array, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, offset, length);
    return checksum.getValue();
  }

  private static int putBytes(byte[] target, int index, byte[] source) {
    System.arraycopy(source, 0, target, index, source.length);
    return index + source.length;
  }

  private static int putDecimal(byte[] target, int index, int value) {
    int endIndex = index + countDigits(value);
    for (int i = endIndex - 1, remaining = value; i >= index; i--, remaining /= 10) {
      target[i] = (byte) ('0' + remaining % 10);
    }
    return endIndex;
  }

  private static int putHex(byte[] target, int index, long value, int digitCount) {
    for (int i = 0; i < digitCount; i++) {
      target[index + i] = HEX_DIGITS[(int) (value >>> (4 * (digitCount - 1 - i))) & 0xF];
    }
    return index + digitCount;
  }
}
