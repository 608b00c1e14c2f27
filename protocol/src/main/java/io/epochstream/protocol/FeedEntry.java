package io.epochstream.protocol;

import org.jspecify.annotations.Nullable;

/**
 * One change in the feed of commits.
 *
 * @param stream the full name, which includes the generation
 * @param incarnation 0 only if a stream is superseded that was never created
 * @param offset a commit's first offset, or the offset of the end marker. It is 0 for other types
 * @param recordCount positive for a commit, and otherwise 0
 * @param producer empty unless an attempt has committed
 * @param committedAtMs the shard's wall clock at the change
 * @param reason the reason of the end marker, and empty for other types
 * @param next the stream that continues an ended or superseded one, or null
 */
public record FeedEntry(
    Type type,
    String stream,
    long incarnation,
    long offset,
    long recordCount,
    String producer,
    Epoch epoch,
    long committedAtMs,
    String reason,
    @Nullable String next) {
  private static final Epoch NO_EPOCH = new Epoch(0, 0, 0);

  /** What happened to the stream. */
  public enum Type {
    COMMIT,
    END,
    DELETE,
    SUPERSEDED
  }

  @InternalApi
  public static FeedEntry createCommit(
      String stream,
      long incarnation,
      long offset,
      long recordCount,
      String producer,
      Epoch epoch,
      long timeMs) {
    return new FeedEntry(
        Type.COMMIT, stream, incarnation, offset, recordCount, producer, epoch, timeMs, "", null);
  }

  @InternalApi
  public static FeedEntry createEnd(
      String stream,
      long incarnation,
      long offset,
      String reason,
      @Nullable String next,
      long timeMs) {
    return new FeedEntry(
        Type.END, stream, incarnation, offset, 0, "", NO_EPOCH, timeMs, reason, next);
  }

  @InternalApi
  public static FeedEntry createDelete(String stream, long incarnation, long timeMs) {
    return new FeedEntry(Type.DELETE, stream, incarnation, 0, 0, "", NO_EPOCH, timeMs, "", null);
  }

  @InternalApi
  public static FeedEntry createSuperseded(
      String stream, long incarnation, String next, long timeMs) {
    return new FeedEntry(
        Type.SUPERSEDED, stream, incarnation, 0, 0, "", NO_EPOCH, timeMs, "", next);
  }
}
