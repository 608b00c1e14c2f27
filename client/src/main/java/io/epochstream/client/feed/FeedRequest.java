package io.epochstream.client.feed;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.Fields;
import io.epochstream.protocol.StreamHash;

/**
 * Selects one page of the feed of commits.
 *
 * @param cursor {@link #EARLIEST}, {@link #NOW}, or the next cursor of a page with the same prefix
 * @param limit the most entries in the page
 * @param partitionIndex selects one of {@code partitionCount} disjoint sets of names, which the
 *     cursor must contain
 * @param partitionCount may be {@link #UNPARTITIONED}
 */
public record FeedRequest(
    String prefix,
    String cursor,
    int limit,
    boolean includesRecords,
    int partitionIndex,
    int partitionCount) {
  /** Starts at the oldest entry within the feed's retention. */
  public static final String EARLIEST = "";

  /** Starts after every change that was acknowledged before the request. */
  public static final String NOW = "now";

  /** As the partition count, selects the cursor's own partition, or all names without a cursor. */
  public static final int UNPARTITIONED = 0;

  public static final int MAX_LIMIT = 1000;
  public static final int MAX_PARTITION_COUNT = 65_536;

  public FeedRequest {
    Fields.checkUnicode("prefix", requireNonNull(prefix, "prefix"));
    requireNonNull(cursor, "cursor");
    checkArgument(
        limit >= 1 && limit <= MAX_LIMIT, "limit is %s, expected 1 to %s", limit, MAX_LIMIT);
    checkArgument(
        partitionCount >= UNPARTITIONED && partitionCount <= MAX_PARTITION_COUNT,
        "partitionCount is %s, expected 0 to %s",
        partitionCount,
        MAX_PARTITION_COUNT);
    int maxPartitionIndex = Math.max(0, partitionCount - 1);
    checkArgument(
        partitionIndex >= 0 && partitionIndex <= maxPartitionIndex,
        "partitionIndex is %s, expected 0 to %s",
        partitionIndex,
        maxPartitionIndex);
  }

  /** Selects the earliest entries of all streams whose names start with {@code prefix}. */
  public static FeedRequest ofPrefix(String prefix) {
    return new FeedRequest(prefix, EARLIEST, MAX_LIMIT, false, 0, UNPARTITIONED);
  }

  public FeedRequest withCursor(String newCursor) {
    return new FeedRequest(
        prefix, newCursor, limit, includesRecords, partitionIndex, partitionCount);
  }

  public FeedRequest withLimit(int newLimit) {
    return new FeedRequest(
        prefix, cursor, newLimit, includesRecords, partitionIndex, partitionCount);
  }

  public FeedRequest withRecords() {
    return new FeedRequest(prefix, cursor, limit, true, partitionIndex, partitionCount);
  }

  public FeedRequest withPartition(int index, int count) {
    checkArgument(count >= 1, "count is %s, expected at least 1", count);
    return new FeedRequest(prefix, cursor, limit, includesRecords, index, count);
  }

  long getStartHash() {
    return StreamHash.END * partitionIndex / Math.max(1, partitionCount);
  }

  long getEndHash() {
    return StreamHash.END * (partitionIndex + 1) / Math.max(1, partitionCount);
  }
}
