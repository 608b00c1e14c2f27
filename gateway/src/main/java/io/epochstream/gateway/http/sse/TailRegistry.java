package io.epochstream.gateway.http.sse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstream.client.cluster.Caller;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.tail.PageScheduler;
import io.epochstream.client.tail.TailCursor;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailHub;
import io.epochstream.client.tail.TailListener;
import io.epochstream.client.tail.TailView;
import io.epochstream.gateway.http.connection.AbandonedRequests;
import io.epochstream.gateway.http.connection.HttpConnection;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.MemoryAccount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the cursors of one gateway, and bounds the memory that belongs to no single connection:
 * shared feeds, and cancelled cursors with an unanswered request. Owned by one loop.
 */
public final class TailRegistry {
  /** The estimated size of a feed and its subscription, without the stream's name. */
  private static final int FEED_BYTES = 1536;

  /** The estimated size of a cancelled cursor, its feed and its request, without the name. */
  private static final int ABANDONED_CURSOR_BYTES = 2 << 10;

  /** A name is held as a string of up to two bytes per character, here and at the replica. */
  private static final int BYTES_PER_NAME_CHARACTER = 4;

  /** Fits one attempt with a short producer name, and a short content type. */
  private static final int UNCHARGED_BYTES_PER_STREAM = 256;

  private static final int UNCHARGED_BYTES_PER_CONNECTION = 3 << 10;

  private record FeedKey(String stream, TailView view) {}

  private final TailHub hub;
  private final AbandonedRequests abandonedCursors;
  private final Multiset<FeedKey> chargedFeeds = HashMultiset.create();

  /** By routing hash, the charges that the response to the newest request releases. */
  private final Map<Long, List<Cancellable>> pendingCharges = new HashMap<>();

  public TailRegistry(
      EventLoop loop, ClusterChannel channel, PageScheduler scheduler, long maxAbandonedBytes) {
    hub = new TailHub(loop, new TrackingChannel(channel), scheduler);
    abandonedCursors = new AbandonedRequests(maxAbandonedBytes, channel);
  }

  /** Refuses a new tail of {@code streams} while cancelled cursors fill their memory. */
  public void checkCapacity(List<String> streams) {
    abandonedCursors.checkCapacity(
        ABANDONED_CURSOR_BYTES, () -> streams.stream().mapToLong(StreamHash::hashName));
  }

  /**
   * Charges each feed of {@code streams} that no other reader has charged, or refuses the request.
   * The last reader of a feed releases its charge when it finishes.
   */
  public void reserveFeeds(HttpExchange exchange, List<String> streams, TailView view) {
    MemoryAccount account = exchange.getAccount();
    long addedBytes =
        streams.stream()
            .filter(stream -> !chargedFeeds.contains(new FeedKey(stream, view)))
            .mapToLong(TailRegistry::estimateFeedBytes)
            .sum();
    if (addedBytes > 0 && !account.tryAddSharedBytes(addedBytes)) {
      throw new RefusalException(HttpConnection.MEMORY_EXHAUSTED);
    }
    streams.forEach(stream -> chargedFeeds.add(new FeedKey(stream, view)));
    exchange.cancelOnFinish(
        () -> {
          long releasedBytes = 0;
          for (String stream : streams) {
            if (chargedFeeds.remove(new FeedKey(stream, view), 1) == 1) {
              releasedBytes += estimateFeedBytes(stream);
            }
          }
          boolean unused = account.tryAddSharedBytes(-releasedBytes);
        });
  }

  /**
   * Returns the size of the attempts and strings that count as part of the fixed size of a feed or
   * a cursor, so that a full pool ends no ordinary tail.
   */
  public static int computeUnchargedBytes(int streamCount) {
    return UNCHARGED_BYTES_PER_STREAM + UNCHARGED_BYTES_PER_CONNECTION / streamCount;
  }

  private static long estimateFeedBytes(String stream) {
    return FEED_BYTES + (long) BYTES_PER_NAME_CHARACTER * stream.length();
  }

  /** Opens a cursor of {@code stream} with {@code factory}, until {@code exchange} finishes. */
  public TailCursor openCursor(
      HttpExchange exchange,
      String stream,
      TailListener listener,
      BiFunction<TailHub, TailListener, TailCursor> factory) {
    return openCursor(exchange, stream, /* streamCount= */ 1, listener, factory);
  }

  /** Opens the cursor of one of the {@code streamCount} streams of {@code exchange}. */
  public TailCursor openCursor(
      HttpExchange exchange,
      String stream,
      int streamCount,
      TailListener listener,
      BiFunction<TailHub, TailListener, TailCursor> factory) {
    DetachableListener detachable =
        new DetachableListener(listener, exchange.getAccount(), computeUnchargedBytes(streamCount));
    TailCursor cursor = factory.apply(hub, detachable);
    exchange.cancelOnFinish(
        () -> {
          cursor.cancel();
          detachable.delegate = null;
          detachable.account = null;
          chargeCancelledCursor(stream);
        });
    return cursor;
  }

  /** Any unanswered request of {@code stream} may retain the cursor, so the newest one counts. */
  private void chargeCancelledCursor(String stream) {
    long hash = StreamHash.hashName(stream);
    List<Cancellable> charges = pendingCharges.get(hash);
    if (charges != null) {
      charges.add(
          abandonedCursors.addRequest(
              ABANDONED_CURSOR_BYTES + (long) BYTES_PER_NAME_CHARACTER * stream.length(),
              LongStream.of(hash)));
    }
  }

  /** Keeps a cancelled cursor from retaining its response, and thereby its closed channel. */
  private static final class DetachableListener implements TailListener {
    @Nullable TailListener delegate;
    @Nullable MemoryAccount account;
    private final int unchargedFeedBytes;

    DetachableListener(TailListener delegate, MemoryAccount account, int unchargedFeedBytes) {
      this.delegate = delegate;
      this.account = account;
      this.unchargedFeedBytes = unchargedFeedBytes;
    }

    @Override
    public long getUnchargedFeedBytes() {
      return unchargedFeedBytes;
    }

    @Override
    public long getCredentialHash() {
      return account == null ? 0 : account.getCredentialHash();
    }

    @Override
    public boolean tryAddFeedBytes(long byteCount) {
      return account != null && account.tryAddSharedBytes(byteCount);
    }

    @Override
    public void onStart(@Nullable StreamInfo stream) {
      if (delegate != null) {
        delegate.onStart(stream);
      }
    }

    @Override
    public void onCreated(StreamInfo stream) {
      if (delegate != null) {
        delegate.onCreated(stream);
      }
    }

    @Override
    public void onEvent(TailEvent event) {
      if (delegate != null) {
        delegate.onEvent(event);
      }
    }

    @Override
    public void listWorkingSet(List<Object> objects) {
      if (delegate != null) {
        objects.add(this);
        delegate.listWorkingSet(objects);
      }
    }

    @Override
    public void onFailure(Response.Refused refusal) {
      if (delegate != null) {
        delegate.onFailure(refusal);
      }
    }
  }

  private final class TrackingChannel implements ClusterChannel {
    private final ClusterChannel delegate;

    TrackingChannel(ClusterChannel delegate) {
      this.delegate = delegate;
    }

    @Override
    public void send(Request request, Consumer<Response> callback) {
      send(request, Caller.DEFAULT, callback);
    }

    @Override
    public Caller createCaller() {
      return delegate.createCaller();
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void send(Request request, Caller caller, Consumer<Response> callback) {
      Long hash = request.getRoutingHash();
      List<Cancellable> charges = new ArrayList<>(0);
      pendingCharges.put(hash, charges);
      delegate.send(
          request,
          caller,
          response -> {
            pendingCharges.computeIfPresent(
                hash, (unused, newest) -> newest == charges ? null : newest);
            charges.forEach(Cancellable::cancel);
            callback.accept(response);
          });
    }

    @Override
    public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
      return delegate.subscribe(stream, provisional, subscriber);
    }

    @Override
    public OptionalLong findShardEnd(long hash) {
      return delegate.findShardEnd(hash);
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
