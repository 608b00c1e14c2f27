package io.epochstream.client.feed;

import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * A feed entry, with the records of a commit if the request includes them.
 *
 * @param contentType that of {@code records}, or empty without them
 * @param omission why a commit lacks the requested records, or null
 */
public record FeedItem(
    FeedEntry entry,
    @Nullable RecordBatch records,
    String contentType,
    @Nullable Omission omission) {
  /** The size above which a commit comes without its records. */
  public static final int MAX_RECORD_BYTES = 4 << 20;

  /** Why a commit comes without its records. */
  public enum Omission {
    /** At least one of them was trimmed, deleted or lost. */
    REMOVED,
    /** They exceed {@link #MAX_RECORD_BYTES}, and must be read from the stream. */
    TOO_LARGE
  }

  static FeedItem withoutRecords(FeedEntry entry, @Nullable Omission omission) {
    return new FeedItem(entry, null, "", omission);
  }
}
