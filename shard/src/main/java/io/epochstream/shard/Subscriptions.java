package io.epochstream.shard;

import io.epochstream.core.StreamState;
import io.epochstream.protocol.StreamChange;
import io.epochstream.runtime.Cancellable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The subscribers of a replica's streams, which stay through changes of leader. They are kept apart
 * from the stream cache, so a subscribed stream can be cold. Changes are queued while a command
 * runs and delivered afterwards, so that a subscriber may call back into the shard.
 */
final class Subscriptions {
  /** The largest attempt whose records accompany its commit notification. */
  static final int MAX_NOTIFICATION_BYTES = 256 << 10;

  private final Map<String, List<Subscription>> subscriptionsByStream = new LinkedHashMap<>();
  private final ArrayDeque<Notification> notifications = new ArrayDeque<>();

  private final StreamCache cache;

  /** For each subscribed stream that a subscriber found absent, the shard time of that snapshot. */
  private final Map<String, Long> absentSinceMs = new LinkedHashMap<>();

  /** Has the class of the other lists, so that the compiler inlines their iteration. */
  private final List<Subscription> noSubscriptions = new ArrayList<>(0);

  private record Notification(Subscription subscription, StreamChange change) {}

  /** One subscriber, which gets no change before {@link #start}. */
  final class Subscription implements Cancellable {
    private final String streamName;
    private final boolean provisional;
    private final ShardService.Subscriber subscriber;
    private boolean cancelled;

    Subscription(String streamName, boolean provisional, ShardService.Subscriber subscriber) {
      this.streamName = streamName;
      this.provisional = provisional;
      this.subscriber = subscriber;
    }

    void start(StreamState stream, long nowMs) {
      if (!cancelled) {
        subscriptionsByStream.computeIfAbsent(streamName, name -> new ArrayList<>(1)).add(this);
        invalidateCachedList(streamName);
        if (!stream.exists()) {
          absentSinceMs.putIfAbsent(streamName, nowMs);
        }
        queueSnapshot(stream, nowMs);
        deliverChanges();
      }
    }

    void endWithNotLeader() {
      if (!cancelled) {
        cancel();
        subscriber.onNotLeader();
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      List<Subscription> siblings = subscriptionsByStream.get(streamName);
      if (siblings != null && siblings.remove(this) && siblings.isEmpty()) {
        subscriptionsByStream.remove(streamName);
        absentSinceMs.remove(streamName);
      }
    }

    boolean isProvisional() {
      return provisional;
    }

    void queueChange(StreamChange change) {
      notifications.add(new Notification(this, change));
    }

    private void queueSnapshot(StreamState stream, long nowMs) {
      queueChange(
          stream.exists()
              ? new StreamChange.Snapshot(
                  stream.getInfo(nowMs), provisional ? stream.listVisibleAttempts() : List.of())
              : new StreamChange.Snapshot(null, List.of()));
    }
  }

  Subscriptions(StreamCache cache) {
    this.cache = cache;
  }

  List<Subscription> getSubscriptions(CachedStream stream) {
    // A follower has no subscriber, and need not touch the stream to find that out.
    if (subscriptionsByStream.isEmpty()) {
      return noSubscriptions;
    }
    if (stream.subscriptions == null) {
      stream.subscriptions = subscriptionsByStream.getOrDefault(stream.name, noSubscriptions);
    }
    return stream.subscriptions;
  }

  /** Only a new list needs this, because a list is empty when it leaves the map. */
  private void invalidateCachedList(String streamName) {
    CachedStream stream = cache.findStream(streamName);
    if (stream != null) {
      stream.subscriptions = null;
    }
  }

  boolean hasSubscriber(CachedStream stream, boolean provisional) {
    List<Subscription> subscriptions = getSubscriptions(stream);
    // Each append asks, and the compiler does not remove an iterator here.
    for (int i = 0; i < subscriptions.size(); i++) {
      if (subscriptions.get(i).provisional == provisional) {
        return true;
      }
    }
    return false;
  }

  /** Returns a view of the names that have a subscriber. */
  Set<String> getStreamNames() {
    return subscriptionsByStream.keySet();
  }

  /** The caller removes the streams that have been created since. */
  Map<String, Long> getAbsentSinceMs() {
    return absentSinceMs;
  }

  void deliverChanges() {
    for (Notification next = notifications.poll(); next != null; next = notifications.poll()) {
      if (!next.subscription().cancelled) {
        next.subscription().subscriber.onChange(next.change());
      }
    }
  }

  void endAllWithNotLeader() {
    List<Subscription> ended = new ArrayList<>();
    for (List<Subscription> siblings : subscriptionsByStream.values()) {
      ended.addAll(siblings);
      siblings.clear();
    }
    subscriptionsByStream.clear();
    absentSinceMs.clear();
    ended.forEach(Subscription::endWithNotLeader);
  }
}
