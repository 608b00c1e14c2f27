package io.epochstream.gateway.session;

import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.Cancellable;
import io.epochstream.shard.ShardService;
import org.jspecify.annotations.Nullable;

/** Carries one stream's changes from the shard loop to a session on the I/O loop. */
final class SessionSubscription implements ShardService.Subscriber {
  private final SessionGroup group;
  private final ClientSession session;
  private final long id;

  /** Owned by the I/O loop. */
  private boolean cancelled;

  /** Owned by the shard loop. */
  private @Nullable Cancellable registration;

  SessionSubscription(SessionGroup group, ClientSession session, long id) {
    this.group = group;
    this.session = session;
    this.id = id;
  }

  /** Must be called on the I/O loop. */
  void start(String stream, boolean provisional) {
    long hash = StreamHash.hashName(stream);
    group.toShardLoop.execute(
        () -> {
          ShardService replica = group.directory.findReplica(hash);
          if (replica == null) {
            onNotLeader();
          } else {
            registration = replica.subscribe(stream, provisional, this);
          }
        });
  }

  /** Must be called on the I/O loop. */
  void cancel() {
    cancelled = true;
    group.toShardLoop.execute(
        () -> {
          if (registration != null) {
            registration.cancel();
          }
        });
  }

  @Override
  public void onChange(StreamChange change) {
    group.toIoLoop.execute(
        () -> {
          if (!cancelled) {
            session.pushChange(id, change);
          }
        });
  }

  @Override
  public void onNotLeader() {
    group.toIoLoop.execute(
        () -> {
          if (!cancelled) {
            session.endSubscription(id, ClientSession.NOT_LEADER);
          }
        });
  }
}
