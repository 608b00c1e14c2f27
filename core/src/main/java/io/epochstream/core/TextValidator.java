package io.epochstream.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response.Refused;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the records of a {@code text/*} stream have the same text in every read mode. A page
 * has their bytes and the declared charset, whereas an event stream decodes them as UTF-8.
 */
public final class TextValidator {
  private static final Pattern CHARSET_PARAMETER =
      Pattern.compile(";\\s*charset\\s*=\\s*\"?([^\";\\s]+)", Pattern.CASE_INSENSITIVE);
  private static final int MAX_CONTINUATION_BYTES = 3;
  private static final TextValidator UTF_8_VALIDATOR = new TextValidator(UTF_8);

  private final Charset charset;

  private TextValidator(Charset charset) {
    this.charset = charset;
  }

  /** Treats an absent or unknown charset, and its subset US-ASCII, as UTF-8. */
  static TextValidator of(String contentType) {
    Matcher parameter = CHARSET_PARAMETER.matcher(contentType);
    if (!parameter.find()) {
      return UTF_8_VALIDATOR;
    }
    try {
      Charset charset = Charset.forName(parameter.group(1));
      return charset.equals(StandardCharsets.US_ASCII)
          ? UTF_8_VALIDATOR
          : new TextValidator(charset);
    } catch (IllegalArgumentException unknownCharset) {
      return UTF_8_VALIDATOR;
    }
  }

  /**
   * Returns the refusal of {@code records}, or null if they are valid.
   *
   * @param suffix the {@link Utf8Suffix} of the preceding text
   * @param endsStream whether no later record can complete the last character
   */
  @Nullable Refused validateRecords(int suffix, RecordBatch records, boolean endsStream) {
    if (!records.allMatch(this::isValidRecord)) {
      return createRefusal(
          charset.equals(UTF_8)
              ? "a record is not valid UTF-8"
              : "a record has different text in UTF-8 and in the declared charset " + charset);
    }
    if (!charset.equals(UTF_8)) {
      // The records have whole characters, and suffix may be unvalidated text in that charset.
      return null;
    }
    BoundaryVisitor boundaries = new BoundaryVisitor(suffix);
    records.forEachRecord(boundaries);
    if (!boundaries.isValid) {
      return createRefusal("a record does not continue the preceding bytes as valid UTF-8");
    }
    return endsStream && Utf8Suffix.isIncomplete(boundaries.suffix)
        ? createRefusal("the stream would end inside a UTF-8 character")
        : null;
  }

  /**
   * Returns the refusal of {@code append} to {@code attempt}, or null if its new records are valid.
   * The committed text is no constraint, because any other attempt, even one that has not opened
   * yet, may commit first.
   */
  public @Nullable Refused validateAppend(Command.Append append, @Nullable Attempt attempt) {
    RecordBatch records = append.records();
    if (attempt == null || append.sequence() > attempt.recordCount) {
      return validateRecords(Utf8Suffix.UNKNOWN, records, /* endsStream= */ false);
    }
    if (append.sequence() <= attempt.recordCount - records.getRecordCount()) {
      // A resend stores nothing, and may repeat unvalidated text.
      return null;
    }
    int storedCount = (int) (attempt.recordCount - append.sequence());
    return validateRecords(
        attempt.textSuffix,
        records.slice(storedCount, records.getRecordCount()),
        /* endsStream= */ false);
  }

  /** Checks the characters that are split between records. */
  private static final class BoundaryVisitor implements RecordBatch.RecordVisitor {
    private int suffix;
    private boolean isValid = true;

    BoundaryVisitor(int suffix) {
      this.suffix = suffix;
    }

    @Override
    public void visitRecord(byte[] array, int offset, int length) {
      for (int i = 0; i < length; i++) {
        if (i == Integer.BYTES && length > 2 * Integer.BYTES) {
          // isValidRecord has checked all but the first and the last character.
          i = length - Integer.BYTES;
          suffix = Utf8Suffix.UNKNOWN;
        }
        isValid &= Utf8Suffix.acceptsByte(suffix, array[offset + i]);
        suffix = Utf8Suffix.appendByte(suffix, array[offset + i]);
      }
    }
  }

  private static Refused createRefusal(String cause) {
    return new Refused(
        ErrorCode.INVALID_REQUEST,
        cause + "; send text/* as UTF-8, or use the content type application/octet-stream");
  }

  /** A UTF-8 record may begin and end inside a character. */
  private boolean isValidRecord(byte[] array, int offset, int length) {
    int endIndex = offset + length;
    if (!charset.equals(UTF_8)) {
      return Arrays.equals(
          new String(array, offset, length, charset).getBytes(UTF_8),
          Arrays.copyOfRange(array, offset, endIndex));
    }
    int startIndex = offset;
    while (startIndex < Math.min(endIndex, offset + MAX_CONTINUATION_BYTES)
        && isContinuation(array[startIndex])) {
      startIndex++;
    }
    endIndex -= countIncompleteBytes(array, startIndex, endIndex);
    return Utf8.isWellFormed(array, startIndex, endIndex - startIndex);
  }

  private static int countIncompleteBytes(byte[] array, int startIndex, int endIndex) {
    for (int count = 1; count <= Math.min(MAX_CONTINUATION_BYTES, endIndex - startIndex); count++) {
      int value = Byte.toUnsignedInt(array[endIndex - count]);
      if (!isContinuation((byte) value)) {
        return Utf8Suffix.getCharacterBytes(value) > count ? count : 0;
      }
    }
    return 0;
  }

  private static boolean isContinuation(byte value) {
    return (value & 0xC0) == 0x80;
  }
}
