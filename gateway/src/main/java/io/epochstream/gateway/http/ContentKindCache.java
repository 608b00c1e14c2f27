package io.epochstream.gateway.http;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the content kind of the streams that attempts append to, which decides whether a JSON
 * string in {@code records} is a value, text or base64.
 *
 * <p>The key is the attempt, not the name: an attempt with its random writer id belongs to one
 * incarnation, whose content type never changes.
 */
final class ContentKindCache {
  private static final int MAX_ENTRY_COUNT = 16_384;

  private final ClusterChannel channel;
  private final Cache<AttemptId, ContentKind> kinds;

  ContentKindCache(EventLoop loop, ClusterChannel channel) {
    this.channel = channel;
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return loop.nanoTime();
          }
        };
    this.kinds =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .ticker(ticker)
            .maximumSize(MAX_ENTRY_COUNT)
            .expireAfterWrite(Duration.ofSeconds(2))
            .build();
  }

  @Nullable ContentKind findKind(AttemptId attempt) {
    return kinds.getIfPresent(attempt);
  }

  /** Records the kind of an attempt whose append the cluster has accepted. */
  void putKind(AttemptId attempt, ContentKind kind) {
    kinds.put(attempt, kind);
  }

  void removeKind(AttemptId attempt) {
    kinds.invalidate(attempt);
  }

  /** Asks the cluster on behalf of a writer, which needs no read access. */
  void describeStream(String stream, Consumer<Response> callback) {
    channel.send(new Query.Describe(stream), callback);
  }
}
