package io.epochstream.client.tail;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A position in the committed records of a stream.
 *
 * @param incarnation the incarnation that {@code offset} belongs to, or 0 for the current one
 * @param offset the offset of the next record to deliver, or a negative value from {@link #last}
 * @param attemptCount the argument of {@link #lastAttempts}, and otherwise 0
 */
public record TailPosition(long incarnation, long offset, long attemptCount) {
  /** The earliest retained record. */
  public static final TailPosition START = new TailPosition(0, 0);

  /** The tail when the cursor opens, or {@link #START} if the stream does not exist yet. */
  public static final TailPosition NOW = new TailPosition(0, -1);

  public TailPosition {
    checkArgument(
        incarnation >= 0 && (offset >= 0 || incarnation == 0),
        "incarnation %s and offset %s must not be negative",
        incarnation,
        offset);
    checkArgument(
        attemptCount == 0 || (attemptCount > 0 && offset == -1),
        "attemptCount is %s with offset %s, expected 0, or a positive count with offset -1",
        attemptCount,
        offset);
  }

  public TailPosition(long incarnation, long offset) {
    this(incarnation, offset, /* attemptCount= */ 0);
  }

  /**
   * Returns the position of the last {@code recordCount} committed records when a read starts, or
   * of the earliest retained record if there are fewer.
   */
  public static TailPosition last(long recordCount) {
    checkArgument(recordCount >= 0, "recordCount is %s, but must not be negative", recordCount);
    return new TailPosition(0, NOW.offset - recordCount);
  }

  /**
   * Returns the position of the first record of the last {@code attemptCount} committed attempts
   * when a read starts, or of the earliest retained record if there are fewer. A plain append
   * counts as an attempt, and an attempt without records does not.
   */
  public static TailPosition lastAttempts(long attemptCount) {
    checkArgument(attemptCount >= 0, "attemptCount is %s, but must not be negative", attemptCount);
    return new TailPosition(0, NOW.offset, attemptCount);
  }

  /**
   * Returns whether this is {@link #NOW}, or a result of {@link #last} or {@link #lastAttempts}.
   */
  @InternalApi
  public boolean isRelativeToTail() {
    return offset < 0;
  }

  /**
   * Returns the offset that this position denotes in {@code stream}. {@link #lastAttempts} needs a
   * {@link StartLocator} instead.
   */
  @InternalApi
  public long resolveOffset(StreamInfo stream) {
    return resolveOffset(stream, stream.nextOffset());
  }

  long resolveOffset(StreamInfo stream, long tailOffset) {
    checkState(attemptCount == 0, "attemptCount is %s, expected 0", attemptCount);
    if (equals(START)) {
      return stream.firstOffset();
    }
    return isRelativeToTail()
        ? Math.max(stream.firstOffset(), tailOffset - (NOW.offset - offset))
        : offset;
  }

  /** Returns why {@code stream} cannot be read from this position, or null if it can. */
  @InternalApi
  public Response.@Nullable Refused findRefusal(StreamInfo stream) {
    long resolvedOffset = resolveOffset(stream);
    ErrorCode code;
    String detail;
    if (incarnation != 0 && incarnation != stream.incarnation()) {
      code = ErrorCode.STREAM_REPLACED;
      detail =
          "the offset belongs to incarnation %d, but the stream is at incarnation %d"
              .formatted(incarnation, stream.incarnation());
    } else if (resolvedOffset < stream.firstOffset()) {
      code = ErrorCode.OFFSET_TRIMMED;
      detail =
          "offset %d is trimmed; the earliest offset is %d".formatted(offset, stream.firstOffset());
    } else if (resolvedOffset > stream.nextOffset()) {
      code = stream.getCodeBeyondTail();
      detail = "offset %d is beyond the tail offset %d".formatted(offset, stream.nextOffset());
    } else {
      return null;
    }
    return new Response.Refused(code, detail, List.of(), stream, null);
  }
}
