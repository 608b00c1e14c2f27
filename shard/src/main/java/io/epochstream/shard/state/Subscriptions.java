package io.epochstream.shard.state;

import static java.util.Objects.requireNonNull;

import io.epochstream.core.Attempt;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamNames;
import io.epochstream.runtime.Cancellable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The subscribers of a replica's streams, which stay through changes of leader. They are kept apart
 * from the stream cache, so a subscribed stream can be cold.
 *
 * <p>A stream's subscriptions form a linked list whose head the cached stream remembers, so that an
 * append reaches its usual single subscriber with one cache miss.
 */
public final class Subscriptions {
  /** The largest attempt whose records accompany its commit notification. */
  static final int MAX_NOTIFICATION_BYTES = 256 << 10;

  private final Map<String, Subscription> firstSubscriptionByStream = new LinkedHashMap<>();
  private final Map<String, TailedStream> absentStreams = new LinkedHashMap<>();
  private final StreamCache cache;
  private int conversationSubscriptionCount;

  /** One subscriber, which gets no change before {@link #start}. */
  public final class Subscription implements Cancellable {
    private final String streamName;
    final boolean provisional;
    final ShardService.Subscriber subscriber;
    @Nullable Subscription next;
    private @Nullable Subscription previous;

    /** The subscribed stream, or null until the subscription starts. */
    private @Nullable TailedStream tailedStream;

    private boolean cancelled;

    /** Whether the subscriber's last snapshot had no stream. */
    boolean awaitsStream;

    public Subscription(
        String streamName, boolean provisional, ShardService.Subscriber subscriber) {
      this.streamName = streamName;
      this.provisional = provisional;
      this.subscriber = subscriber;
    }

    public void start(StreamState stream, long nowMs) {
      if (cancelled) {
        return;
      }
      tailedStream =
          new TailedStream(
              streamName,
              StreamHash.hashName(streamName),
              stream.exists() ? TailedStream.EXISTS : nowMs);
      awaitsStream = !stream.exists();
      conversationSubscriptionCount += StreamNames.isConversation(streamName) ? 1 : 0;
      next = firstSubscriptionByStream.put(streamName, this);
      if (next != null) {
        next.previous = this;
        if (!stream.exists() && requireNonNull(next.tailedStream).isAbsent()) {
          tailedStream = next.tailedStream;
        }
      }
      if (tailedStream.isAbsent()) {
        absentStreams.put(streamName, tailedStream);
      }
      invalidateCachedHead(streamName);
      if (provisional) {
        markAttemptsSubscribed(stream);
      }
      subscriber.onChange(
          createSnapshot(stream, nowMs, provisional ? stream.listVisibleAttempts() : List.of()));
    }

    public void endWithRefusal(Response.Refused refusal) {
      if (!cancelled) {
        cancel();
        subscriber.onRefused(refusal);
      }
    }

    public void endWithNotLeader() {
      if (!cancelled) {
        cancel();
        subscriber.onNotLeader();
      }
    }

    @Override
    public void cancel() {
      if (tailedStream != null && !cancelled) {
        unlink();
      }
      cancelled = true;
    }

    private void unlink() {
      conversationSubscriptionCount -= StreamNames.isConversation(streamName) ? 1 : 0;
      if (next != null) {
        next.previous = previous;
      }
      if (previous != null) {
        previous.next = next;
      } else {
        firstSubscriptionByStream.compute(streamName, (name, first) -> next);
        if (next == null) {
          absentStreams.remove(streamName);
        }
        invalidateCachedHead(streamName);
      }
      next = null;
      previous = null;
    }
  }

  Subscriptions(StreamCache cache) {
    this.cache = cache;
  }

  /** A generation counts as absent until its seed is complete. */
  static StreamChange.Snapshot createSnapshot(
      StreamState stream, long nowMs, List<StreamChange.StagedAttempt> attempts) {
    return stream.exists() && stream.getSeedPlan() == null
        ? new StreamChange.Snapshot(stream.getInfo(nowMs), attempts, stream.getDeletedIncarnation())
        : new StreamChange.Snapshot(null, List.of());
  }

  /** Returns the head of the stream's list of subscriptions, or null if it has none. */
  @Nullable Subscription findFirst(CachedStream stream) {
    // A replica without subscribers need not touch the stream.
    if (firstSubscriptionByStream.isEmpty()) {
      return null;
    }
    if (!stream.firstSubscriptionKnown) {
      stream.firstSubscriptionKnown = true;
      stream.firstSubscription = firstSubscriptionByStream.get(stream.name);
    }
    return stream.firstSubscription;
  }

  /**
   * Returns the head of the subscriptions of the conversation that {@code stream} belongs to, or
   * null.
   */
  @Nullable Subscription findFirstOfConversation(String stream) {
    return conversationSubscriptionCount == 0
        ? null
        : firstSubscriptionByStream.get(StreamNames.getConversation(stream));
  }

  /**
   * Makes the readers that wait for {@code plainName} describe it again, because it has a new
   * alias.
   */
  void wakeAliasReaders(String plainName) {
    for (var subscription = firstSubscriptionByStream.get(plainName);
        subscription != null;
        subscription = subscription.next) {
      if (subscription.awaitsStream) {
        subscription.subscriber.onChange(new StreamChange.Snapshot(null, List.of()));
      }
    }
  }

  void markDeleted(CachedStream stream) {
    for (var subscription = findFirst(stream);
        subscription != null;
        subscription = subscription.next) {
      subscription.awaitsStream = true;
      subscription.subscriber.onChange(new StreamChange.Snapshot(null, List.of()));
    }
  }

  void markCreated(CachedStream stream) {
    absentStreams.remove(stream.name);
    for (var subscription = findFirst(stream);
        subscription != null;
        subscription = subscription.next) {
      subscription.awaitsStream = false;
      subscription.tailedStream =
          new TailedStream(stream.name, stream.getHash(), TailedStream.EXISTS);
    }
  }

  /** Returns a new, mutable list. */
  public List<TailedStream> listStreams() {
    List<TailedStream> streams = new ArrayList<>(firstSubscriptionByStream.size());
    firstSubscriptionByStream
        .values()
        .forEach(first -> streams.add(requireNonNull(first.tailedStream)));
    return streams;
  }

  /** Returns a new, mutable list of the streams that a subscriber waits for. */
  public List<TailedStream> listAbsentStreams() {
    return new ArrayList<>(absentStreams.values());
  }

  public boolean containsStream(String name) {
    return firstSubscriptionByStream.containsKey(name);
  }

  public boolean isEmpty() {
    return firstSubscriptionByStream.isEmpty();
  }

  private void invalidateCachedHead(String streamName) {
    CachedStream stream = cache.findStream(streamName);
    if (stream != null) {
      stream.firstSubscriptionKnown = false;
      stream.firstSubscription = null;
    }
  }

  private void markAttemptsSubscribed(StreamState stream) {
    for (Attempt attempt : stream.listAttempts()) {
      requireNonNull(cache.findAttempt(attempt.getNumber())).mayHaveSubscriber = true;
    }
  }

  /** Returns the first provisional subscription to the stream of {@code attempt}, or null. */
  @Nullable Subscription findFirstProvisional(ActiveAttempt attempt) {
    Subscription first =
        attempt.mayHaveSubscriber ? findFirst(attempt.stream, /* provisional= */ true) : null;
    attempt.mayHaveSubscriber = first != null;
    return first;
  }

  boolean hasSubscriber(CachedStream stream, boolean provisional) {
    return findFirst(stream, provisional) != null;
  }

  @Nullable Subscription findFirst(CachedStream stream, boolean provisional) {
    for (var subscription = findFirst(stream);
        subscription != null;
        subscription = subscription.next) {
      if (subscription.provisional == provisional) {
        return subscription;
      }
    }
    return null;
  }

  public void endAllWithNotLeader() {
    List<Subscription> ended = new ArrayList<>();
    for (Subscription first : firstSubscriptionByStream.values()) {
      for (Subscription subscription = first;
          subscription != null;
          subscription = subscription.next) {
        ended.add(subscription);
      }
    }
    ended.forEach(Subscription::endWithNotLeader);
  }
}
