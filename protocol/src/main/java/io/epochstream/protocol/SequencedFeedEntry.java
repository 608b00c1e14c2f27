package io.epochstream.protocol;

/** A feed entry with its sequence; see {@link FeedSegment}. */
@InternalApi
public record SequencedFeedEntry(long sequence, FeedEntry entry) {}
