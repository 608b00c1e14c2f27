package io.epochstream.client.tail;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Query;
import io.epochstream.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
        Map.of(),
        Query.DescribeAwaited.ANY,
        listener);
  }

  /**
   * Like {@link #openCursor}, for the consumer of an earlier cursor. {@link TailPosition#START}
   * here means exactly offset 0 of the awaited stream.
   *
   * @param provisionalCounts the earlier cursor's {@link TailCursor#getProvisionalCounts}. If it is
   *     null, the first event of the provisional view is a {@link TailEvent.Reset}
   * @param maxDeletedIncarnation the earlier cursor's {@link TailCursor#getMaxDeletedIncarnation}
   */
  public TailCursor resumeCursor(
      String stream,
      TailView view,
      TailPosition start,
      @Nullable Map<AttemptKey, HeldRecords> provisionalCounts,
      long maxDeletedIncarnation,
      TailListener listener) {
    return addCursor(
        new FeedKey(stream, view),
        start,
        /* resumed= */ true,
        provisionalCounts,
        maxDeletedIncarnation,
        listener);
  }

  public int getSubscriptionCount() {
    return feeds.size();
  }

  private TailCursor addCursor(
      FeedKey key,
      TailPosition start,
      boolean resumed,
      @Nullable Map<AttemptKey, HeldRecords> provisionalCounts,
      long maxDeletedIncarnation,
      TailListener listener) {

    TailCursor cursor =
        new TailCursor(
            loop,
            stream -> getFeed(new FeedKey(stream, key.view())),
            key.stream(),
            key.view(),
            start,
            resumed,
            provisionalCounts,
            maxDeletedIncarnation,
            listener);
    cursor.joinFeed();
    cursor.describeStream();
    return cursor;
  }

  private StreamFeed getFeed(FeedKey key) {
    return feeds.computeIfAbsent(
        key,
        unused ->
            new StreamFeed(
                loop, channel, pageScheduler, key.stream(), key.view(), () -> feeds.remove(key)));
  }
}
