package io.epochstream.protocol;

/**
 * The sequences {@code [firstSequence, endSequence)} of the feed log at {@code hash}.
 *
 * <p>Each shard numbers its feed entries consecutively, and stores them in a log at its start hash.
 * Both halves of a split continue the numbering, and the log stays with the lower half. A sequence
 * is therefore a position for every hash range, and the segments say which shard stores it.
 *
 * @param historyId changes with each restore or lossy rebuild of the log's shard
 */
@InternalApi
public record FeedSegment(long hash, int historyId, long firstSequence, long endSequence) {}
