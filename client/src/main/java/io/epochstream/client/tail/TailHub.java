package io.epochstream.client.tail;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Query;
import io.epochstream.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;

/**
 * Opens cursors, and shares one subscription among all cursors of a stream and view.
 *
 * <p>All calls are on the channel's event loop, and no listener is called inline.
 */
@InternalApi
public final class TailHub {
  private record FeedKey(String stream, TailView view) {}

  private final EventLoop loop;
  private final ClusterChannel channel;
  private final PageScheduler pageScheduler;
  private final Map<FeedKey, StreamFeed> feeds = new HashMap<>();

  public TailHub(EventLoop loop, ClusterChannel channel) {
    this(loop, channel, new PageScheduler(loop, OutputMemory.UNLIMITED));
  }

  public TailHub(EventLoop loop, ClusterChannel channel, PageScheduler pageScheduler) {
    this.pageScheduler = pageScheduler;
    this.loop = loop;
    this.channel = channel;
  }

  /** Follows {@code stream} from {@code start}, and waits for it if it does not exist yet. */
  public TailCursor openCursor(
      String stream, TailView view, TailPosition start, TailListener listener) {
    return addCursor(
        new FeedKey(stream, view),
        start,
        /* resumed= */ false,
        Query.DescribeAwaited.ANY,
        listener);
  }

  /**
   * Like {@link #openCursor}, for a consumer that may hold provisional records from an earlier
   * cursor: in the provisional view the first event is a {@link TailEvent.Reset}. {@link
   * TailPosition#START} here means exactly offset 0 of the awaited stream.
   *
   * @param maxDeletedIncarnation the earlier cursor's {@link TailCursor#getMaxDeletedIncarnation}
   */
  public TailCursor resumeCursor(
      String stream,
      TailView view,
      TailPosition start,
      long maxDeletedIncarnation,
      TailListener listener) {
    return addCursor(
        new FeedKey(stream, view), start, /* resumed= */ true, maxDeletedIncarnation, listener);
  }

  public int getSubscriptionCount() {
    return feeds.size();
  }

  private TailCursor addCursor(
      FeedKey key,
      TailPosition start,
      boolean resumed,
      long maxDeletedIncarnation,
      TailListener listener) {
    StreamFeed feed =
        feeds.computeIfAbsent(
            key,
            unused ->
                new StreamFeed(
                    loop,
                    channel,
                    pageScheduler,
                    key.stream(),
                    key.view(),
                    () -> feeds.remove(key)));
    TailCursor cursor =
        new TailCursor(loop, feed, key.view(), start, resumed, maxDeletedIncarnation, listener);
    feed.addCursor(cursor);
    cursor.describeStream();
    return cursor;
  }
}
