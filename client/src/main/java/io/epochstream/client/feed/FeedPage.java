package io.epochstream.client.feed;

import java.util.List;

/**
 * One page of the feed of commits. The entries of one stream are in their order.
 *
 * @param nextCursor continues after {@code items}, on any node
 * @param upToDate whether the page reaches every change that was acknowledged before its request
 */
public record FeedPage(List<FeedItem> items, String nextCursor, boolean upToDate) {}
