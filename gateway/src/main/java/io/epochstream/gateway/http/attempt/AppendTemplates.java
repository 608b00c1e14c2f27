package io.epochstream.gateway.http.attempt;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import io.epochstream.core.RecordValidator;
import io.epochstream.gateway.http.request.JsonBody;
import io.epochstream.gateway.http.request.JsonFields;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.MemoryAccount;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Parses the names in an attempt's appends once per connection. It covers lines of the form {@code
 * {"op":"append",NAMES,"sequence":N,"records":[...]}} with JSON records, and leaves every other
 * line to {@link JsonBody}. See journal/writer-socket.md.
 */
final class AppendTemplates {
  private static final byte[] START = "{\"op\":\"append\",".getBytes(US_ASCII);
  private static final byte[] SEQUENCE = ",\"sequence\":".getBytes(US_ASCII);
  private static final byte[] RECORDS = ",\"records\":[".getBytes(US_ASCII);
  private static final byte[] EMPTY_REMAINDER =
      ",\"sequence\":0,\"records\":[]}".getBytes(US_ASCII);

  private static final int MAX_PREFIX_BYTES = 1024;
  private static final int MAX_SEQUENCE_DIGITS = 15;

  /** The estimated size of a template's objects, without the three bytes per byte of its text. */
  private static final int TEMPLATE_BYTES = 256;

  /** All templates are dropped at this interval, which frees those of ended attempts. */
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The part of an attempt's appends that precedes the sequence. */
  record Template(
      @SuppressWarnings("ArrayRecordComponent") byte[] prefix,
      AttemptId attempt,
      long routingHash) {

    /** Returns the append in a line that starts with the prefix, or null for any other form. */
    Command.@Nullable Append parseAppend(byte[] bytes, int start, int end) {
      int digitsStart = start + prefix.length + SEQUENCE.length;
      int index = digitsStart;
      long sequence = 0;
      for (; index < end && bytes[index] >= '0' && bytes[index] <= '9'; index++) {
        sequence = 10 * sequence + bytes[index] - '0';
      }
      int digitCount = index - digitsStart;
      if (digitCount == 0
          || digitCount > (bytes[digitsStart] == '0' ? 1 : MAX_SEQUENCE_DIGITS)
          || !hasBytesAt(bytes, index, end, RECORDS)
          || bytes[end - 2] != ']'
          || bytes[end - 1] != '}') {
        return null;
      }
      RecordBatch records = parseRecords(bytes, index + RECORDS.length, end - 2);
      return records == null ? null : new Command.Append(attempt, sequence, records);
    }
  }

  private final MemoryAccount account;
  private final CRC32C checksum = new CRC32C();
  private Int2ObjectOpenHashMap<Template> templatesByHash = new Int2ObjectOpenHashMap<>();
  private long chargedBytes;
  private long createdNanos;

  AppendTemplates(MemoryAccount account, long nowNanos) {
    this.account = account;
    createdNanos = nowNanos;
  }

  void removeIfExpired(long nowNanos) {
    if (nowNanos - createdNanos >= LIFETIME_NANOS) {
      account.releaseBytes(chargedBytes);
      templatesByHash = new Int2ObjectOpenHashMap<>();
      chargedBytes = 0;
      createdNanos = nowNanos;
    }
  }

  /** Returns the template of the line in {@code [start, end)}, if it can have one. */
  @Nullable Template findTemplate(byte[] bytes, int start, int end) {
    if (!hasBytesAt(bytes, start, end, START)) {
      return null;
    }
    int prefixEnd = findPrefixEnd(bytes, start, end);
    if (prefixEnd < 0) {
      return null;
    }
    checksum.reset();
    checksum.update(bytes, start, prefixEnd - start);
    int hash = (int) checksum.getValue();
    Template template = templatesByHash.get(hash);
    if (template == null) {
      return addTemplate(hash, Arrays.copyOfRange(bytes, start, prefixEnd));
    }
    byte[] prefix = template.prefix();
    return Arrays.equals(prefix, 0, prefix.length, bytes, start, prefixEnd) ? template : null;
  }

  private @Nullable Template addTemplate(int hash, byte[] prefix) {
    AttemptId attempt;
    try {
      // This fails unless the prefix ends between two fields of the outermost object.
      JsonFields fields =
          JsonBody.parseSmallObject(
              Bytes.concat(prefix, EMPTY_REMAINDER), AttemptCommandParser.FIELD_NAMES);
      attempt = AttemptCommandParser.parseCommand("append", fields).attempt();
      if (ContentKind.of(fields.getString("contentType")) != ContentKind.JSON) {
        return null;
      }
    } catch (RefusalException e) {
      return null;
    }
    Template template = new Template(prefix, attempt, StreamHash.hashName(attempt.stream()));
    int sizeBytes = TEMPLATE_BYTES + 3 * prefix.length;
    if (account.tryAddBytes(sizeBytes)) {
      chargedBytes += sizeBytes;
      templatesByHash.put(hash, template);
    }
    return template;
  }

  private static int findPrefixEnd(byte[] bytes, int start, int end) {
    int limit = Math.min(end - SEQUENCE.length, start + MAX_PREFIX_BYTES);
    for (int index = start; index < limit; index++) {
      if (bytes[index + 4] == 'q' && hasBytesAt(bytes, index, end, SEQUENCE)) {
        return index;
      }
    }
    return -1;
  }

  /** Splits {@code [start, end)} at its commas. Returns null for an error, and for whitespace. */
  private static @Nullable RecordBatch parseRecords(byte[] bytes, int start, int end) {
    RecordBatch.Builder records = new RecordBatch.Builder();
    for (int index = start; index < end; ) {
      int recordEnd = RecordValidator.findJsonValueEnd(bytes, index, end);
      if (recordEnd < 0 || bytes[index] <= ' ' || bytes[recordEnd - 1] <= ' ') {
        return null;
      }
      records.addRecord(bytes, index, recordEnd - index);
      if (recordEnd == end) {
        return records.build();
      }
      if (bytes[recordEnd] != ',') {
        return null;
      }
      index = recordEnd + 1;
    }
    return null;
  }

  private static boolean hasBytesAt(byte[] bytes, int index, int end, byte[] expected) {
    return end - index >= expected.length
        && Arrays.equals(bytes, index, index + expected.length, expected, 0, expected.length);
  }
}
