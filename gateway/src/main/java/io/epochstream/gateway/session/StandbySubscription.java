package io.epochstream.gateway.session;

import io.epochstream.protocol.StreamChange;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.MemoryAccount;
import java.util.concurrent.TimeUnit;

/**
 * Renews a stream's TTL for a reader that another node serves. It follows only the local replica,
 * because the reader also subscribes at the leader's node. Owned by the I/O loop.
 */
final class StandbySubscription extends ReplicaSubscription {
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final SessionGroup group;
  private final String stream;
  private final SubscriptionTtlRenewer renewer;
  private final MemoryAccount account;
  private Cancellable retryTimer = () -> {};

  /** Takes over a standby charge of {@link #estimateBytes} in {@code account}. */
  StandbySubscription(
      SessionGroup group, String stream, SubscriptionTtlRenewer renewer, MemoryAccount account) {
    super(group);
    this.group = group;
    this.stream = stream;
    this.renewer = renewer;
    this.account = account;
  }

  void subscribeToReplica() {
    start(stream, /* provisional= */ false);
  }

  @Override
  void deliverChange(StreamChange change) {
    renewer.onChange(change);
  }

  @Override
  void onReplicaLost() {
    long delayNanos =
        group.ioLoop.getRandom().nextLong(MAX_RETRY_DELAY_NANOS / 2, MAX_RETRY_DELAY_NANOS);
    retryTimer = group.ioLoop.schedule(delayNanos, this::subscribeToReplica);
  }

  /** The standby charge covers the queue, because {@link #cancel} waits for the shard loop. */
  @Override
  void addQueuedBytes(int sizeBytes) {}

  @Override
  public void cancel() {
    super.cancel();
    retryTimer.cancel();
    renewer.cancel();
    group.toShardLoop.execute(() -> group.toIoLoop.execute(this::releaseCharge));
  }

  private void releaseCharge() {
    boolean unused = account.tryAddStandbyBytes(-estimateBytes(stream));
  }
}
