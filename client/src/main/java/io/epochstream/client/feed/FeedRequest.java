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
 * @param partitionIndex selects one of {@code partitionCount} disjoint sets of names. With a count
 *     of 1, a cursor keeps its own partition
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

  public static final int MAX_LIMIT = 1000;
  public static final int MAX_PARTITION_COUNT = 65_536;

  public FeedRequest {
    Fields.checkUnicode("prefix", requireNonNull(prefix, "prefix"));
    requireNonNull(cursor, "cursor");
    checkArgument(
        limit >= 1 && limit <= MAX_LIMIT, "limit is %s, expected 1 to %s", limit, MAX_LIMIT);
    checkArgument(
        partitionCount >= 1 && partitionCount <= MAX_PARTITION_COUNT,
        "partitionCount is %s, expected 1 to %s",
        partitionCount,
        MAX_PARTITION_COUNT);
    checkArgument(
        partitionIndex >= 0 && partitionIndex < partitionCount,
        "partitionIndex is %s, expected 0 to %s",
        partitionIndex,
        partitionCount - 1);
  }

  /** Selects the earliest entries of all streams whose names start with {@code prefix}. */
  public static FeedRequest ofPrefix(String prefix) {
    return new FeedRequest(prefix, EARLIEST, MAX_LIMIT, false, 0, 1);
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
    return new FeedRequest(prefix, cursor, limit, includesRecords, index, count);
  }

  long getStartHash() {
    return StreamHash.END * partitionIndex / partitionCount;
  }

  long getEndHash() {
    return StreamHash.END * (partitionIndex + 1) / partitionCount;
  }
}
