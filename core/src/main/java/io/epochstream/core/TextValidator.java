package io.epochstream.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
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
   * @param endsStream whether no later record can complete the last character
   */
  public @Nullable Refused validateRecords(RecordBatch records, boolean endsStream) {
    if (!records.allMatch(this::isValidRecord)) {
      return createRefusal(
          charset.equals(UTF_8)
              ? "a record is not valid UTF-8"
              : "a record has different text in UTF-8 and in the declared charset " + charset);
    }
    int recordCount = records.getRecordCount();
    if (endsStream && recordCount > 0) {
      byte[] lastRecord = records.slice(recordCount - 1, recordCount).toList().get(0);
      if (countIncompleteBytes(lastRecord, 0, lastRecord.length) > 0) {
        return createRefusal("the stream would end inside a UTF-8 character");
      }
    }
    return null;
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
        int characterBytes =
            value < 0xC2 || value > 0xF4 ? 1 : value < 0xE0 ? 2 : value < 0xF0 ? 3 : 4;
        return characterBytes > count ? count : 0;
      }
    }
    return 0;
  }

  private static boolean isContinuation(byte value) {
    return (value & 0xC0) == 0x80;
  }
}
