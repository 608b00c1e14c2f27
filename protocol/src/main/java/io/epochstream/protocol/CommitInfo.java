package io.epochstream.protocol;

/**
 * One commit, without its records. A plain append has an empty producer and epoch [0, 0, 0].
 *
 * @param committedAtMs the shard's wall clock at the commit, or 0 if the row has no time
 * @param conversationOffset the first record's offset in the conversation of the stream's name, or
 *     {@link #NO_OFFSET}
 */
public record CommitInfo(
    long offset,
    long recordCount,
    String producer,
    Epoch epoch,
    long committedAtMs,
    long conversationOffset) {
  public static final long NO_OFFSET = -1;

  /** Returns the part of this commit in {@code [fromOffset, toOffset)}, which must overlap it. */
  public CommitInfo slice(long fromOffset, long toOffset) {
    long skippedCount = Math.max(0, fromOffset - offset);
    return new CommitInfo(
        offset + skippedCount,
        Math.min(toOffset, getEndOffset()) - offset - skippedCount,
        producer,
        epoch,
        committedAtMs,
        conversationOffset == NO_OFFSET ? NO_OFFSET : conversationOffset + skippedCount);
  }

  /**
   * Returns whether this commit and the adjacent {@code other} of the same stream are parts of one
   * attempt, which a fork has divided.
   */
  @InternalApi
  public boolean isSameAttempt(CommitInfo other) {
    return !producer.isEmpty()
        && producer.equals(other.producer)
        && epoch.equals(other.epoch)
        && committedAtMs == other.committedAtMs;
  }

  public long getEndOffset() {
    return offset + recordCount;
  }
}
