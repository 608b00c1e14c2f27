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

  /** Returns the refusal of {@code records}, or null if each is text by itself. */
  public @Nullable Refused validateRecords(RecordBatch records) {
    if (records.allMatch(this::isValidRecord)) {
      return null;
    }
    String cause =
        charset.equals(UTF_8)
            ? "a record is not valid UTF-8, or starts or ends inside a character"
            : "a record has different text in UTF-8 and in the declared charset " + charset;
    return new Refused(
        ErrorCode.INVALID_REQUEST,
        cause
            + "; send text/* as whole UTF-8 characters, or use the content type application/octet-stream");
  }

  private boolean isValidRecord(byte[] array, int offset, int length) {
    return charset.equals(UTF_8)
        ? Utf8.isWellFormed(array, offset, length)
        : Arrays.equals(
            new String(array, offset, length, charset).getBytes(UTF_8),
            Arrays.copyOfRange(array, offset, offset + length));
  }
}
