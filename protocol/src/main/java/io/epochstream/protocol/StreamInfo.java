package io.epochstream.protocol;

import org.jspecify.annotations.Nullable;

/**
 * A stream's metadata.
 *
 * @param incarnation a number, from 1, that differs each time the name is reused
 * @param firstOffset the trim point
 * @param nextOffset the offset after the last committed record
 * @param closed whether writes are refused; prepared attempts may still commit
 * @param endReason the end marker's reason, or null while records may still commit
 * @param reference the latest reference of the owning producer, or empty
 * @param idleMs the time since the last accepted write
 * @param next the stream that continues this one, or null
 * @param redirection how attempts map into {@code next}, if a {@link Command.Redirect} created the
 *     stream
 */
public record StreamInfo(
    String name,
    long incarnation,
    String contentType,
    long firstOffset,
    long nextOffset,
    boolean closed,
    @Nullable String endReason,
    Expiry expiry,
    String reference,
    int undecidedAttemptCount,
    long idleMs,
    @Nullable String next,
    @Nullable Redirection redirection) {
  /** The end marker's reason of a stream that may lack commits after a restore or a rebuild. */
  public static final String REASON_DATA_LOST = "data-lost";

  /** The end marker's reason of a stream whose readers continue with {@link #next}. */
  public static final String REASON_SUPERSEDED = "superseded";

  /** The end marker's reason of a stream that has dropped an attempt whose outcome is unknown. */
  public static final String REASON_OUTCOME_LOST = "outcome-lost";

  /** Describes a stream without a successor. */
  public StreamInfo(
      String name,
      long incarnation,
      String contentType,
      long firstOffset,
      long nextOffset,
      boolean closed,
      @Nullable String endReason,
      Expiry expiry,
      String reference,
      int undecidedAttemptCount,
      long idleMs) {
    this(
        name,
        incarnation,
        contentType,
        firstOffset,
        nextOffset,
        closed,
        endReason,
        expiry,
        reference,
        undecidedAttemptCount,
        idleMs,
        null,
        null);
  }

  /** Returns the id of the generation, or an empty string for a stream under a plain name. */
  public String getGeneration() {
    return StreamNames.getGeneration(name);
  }

  /**
   * Returns the stream that replaces this one for a reader at its end, or null. A stream that had
   * closed before its fork keeps its readers.
   */
  public @Nullable String getNextToRead() {
    return REASON_SUPERSEDED.equals(endReason) ? next : null;
  }

  /** Returns whether the stream's writers continue in {@link #next} after a data loss. */
  @InternalApi
  public boolean hasContinuation() {
    return redirection == null && StreamNames.isContinuationOf(next, name);
  }

  public boolean hasEnded() {
    return endReason != null;
  }

  /** Returns the refusal of an offset beyond {@link #nextOffset}, which a loss can have caused. */
  @InternalApi
  public ErrorCode getCodeBeyondTail() {
    return REASON_DATA_LOST.equals(endReason)
        ? ErrorCode.STREAM_REPLACED
        : ErrorCode.INVALID_REQUEST;
  }
}
