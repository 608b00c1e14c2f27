package io.epochstream.core;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response.Refused;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each record of a JSON stream is exactly one JSON value. Readers get records spliced
 * into arrays without parsing, so one invalid record would corrupt or forge its neighbors. The
 * records of a text stream must pass its {@link TextValidator}.
 *
 * <p>The check needs the stream's content type, so it runs at the leader, once, before the command
 * is logged.
 */
public final class RecordValidator {
  private RecordValidator() {}

  /**
   * Returns the refusal of the records of {@code command}, or null if they are valid or it has
   * none.
   */
  public static @Nullable Refused validate(Command command, StreamState stream) {
    if (command instanceof Command.Append append) {
      if (acceptsJson(stream)) {
        return validateJson(append.records());
      }
      TextValidator text = findTextValidator(stream);
      return text == null ? null : text.validateRecords(append.records());
    }
    if (command instanceof Command.PlainAppend append) {
      return validatePlainAppend(append, stream);
    }
    return command instanceof Command.Create create ? validateCreate(create, stream) : null;
  }

  private static @Nullable Refused validateCreate(Command.Create create, StreamState stream) {
    return stream.exists() && stream.header.acceptsAnyText
        ? null
        : validateRecords(create.contentType(), create.records());
  }

  private static @Nullable Refused validatePlainAppend(
      Command.PlainAppend append, StreamState stream) {
    // The state machine refuses another content type, and that refusal takes precedence.
    if (!stream.exists()
        || stream.isClosed()
        || stream.header.acceptsAnyText
        || !stream.header.matchesContentType(append.contentType())) {
      return null;
    }
    Refused refusal = validateRecords(stream.header.contentType, append.records());
    // The media types are equal, but the request may declare another charset.
    return refusal != null
            || stream.getContentKind() != ContentKind.TEXT
            || append.contentType().equals(stream.header.contentType)
        ? refusal
        : validateRecords(append.contentType(), append.records());
  }

  private static @Nullable Refused validateRecords(String contentType, RecordBatch records) {
    return switch (ContentKind.of(contentType)) {
      case JSON -> validateJson(records);
      case TEXT -> TextValidator.of(contentType).validateRecords(records);
      case BINARY -> null;
    };
  }

  /** Returns the check of the records appended to {@code stream}, or null if there is none. */
  public static @Nullable TextValidator findTextValidator(StreamState stream) {
    return stream.exists()
            && !stream.isClosed()
            && stream.getContentKind() == ContentKind.TEXT
            && !stream.header.acceptsAnyText
        ? TextValidator.of(stream.header.contentType)
        : null;
  }

  /** Returns whether the records appended to {@code stream} must pass {@link #validateJson}. */
  public static boolean acceptsJson(StreamState stream) {
    return stream.exists() && !stream.isClosed() && stream.getContentKind() == ContentKind.JSON;
  }

  /** Returns null if each record is one JSON value, and otherwise the refusal. */
  public static @Nullable Refused validateJson(RecordBatch records) {
    if (isJson(records)) {
      return null;
    }
    JsonVisitor visitor = new JsonVisitor();
    records.forEachRecord(visitor);
    return new Refused(
        ErrorCode.INVALID_REQUEST,
        "record "
            + visitor.recordIndex
            + " is not one UTF-8 JSON value nested at most "
            + JsonSyntax.MAX_DEPTH
            + " deep: error at byte "
            + visitor.errorOffset
            + " of "
            + visitor.recordBytes);
  }

  /** Returns whether {@link #validateJson} accepts {@code records}. */
  public static boolean isJson(RecordBatch records) {
    return records.allMatch(
        (array, offset, length) ->
            JsonSyntax.findError(array, offset, offset + length) == JsonSyntax.VALID);
  }

  /**
   * Returns the index after the JSON value at {@code start} and its whitespace, or a negative
   * number if {@code [start, end)} begins with none.
   */
  public static int findJsonValueEnd(byte[] bytes, int start, int end) {
    return JsonSyntax.skipElement(bytes, start, end, 0);
  }

  /** Describes the first invalid record. */
  private static final class JsonVisitor implements RecordBatch.RecordVisitor {
    private int recordIndex;
    private int recordBytes;
    private int errorOffset = JsonSyntax.VALID;

    @Override
    public void visitRecord(byte[] array, int offset, int length) {
      if (errorOffset != JsonSyntax.VALID) {
        return;
      }
      int errorIndex = JsonSyntax.findError(array, offset, offset + length);
      if (errorIndex == JsonSyntax.VALID) {
        recordIndex++;
      } else {
        errorOffset = errorIndex - offset;
        recordBytes = length;
      }
    }
  }
}
