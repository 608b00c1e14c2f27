package io.epochstream.gateway.session;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.MemoryAccount;
import io.epochstream.shard.StandbyIndex;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * The standbys of one connection for which no {@link StandbySubscription} fits. Each is only an
 * entry in the {@link StandbyIndex} while the client is live, so it takes effect only if this node
 * leads the stream's shard. Owned by the I/O loop.
 */
final class CompactStandbys {
  /** One entry in each of two open hash maps. */
  private static final int STANDBY_BYTES = 64;

  private static final int MAX_STANDBYS = 1 << 19;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final StandbyIndex index;
  private final MemoryAccount account;
  private final BooleanSupplier isClientSilent;
  private final Long2LongMap fingerprintsById = new Long2LongOpenHashMap(0);
  private Cancellable timer = () -> {};
  private boolean indexed;

  CompactStandbys(
      EventLoop loop, StandbyIndex index, MemoryAccount account, BooleanSupplier isClientSilent) {
    this.loop = loop;
    this.index = index;
    this.account = account;
    this.isClientSilent = isClientSilent;
  }

  boolean containsId(long subscriptionId) {
    return fingerprintsById.containsKey(subscriptionId);
  }

  boolean tryAddStandby(long subscriptionId, String stream) {
    if (fingerprintsById.size() >= MAX_STANDBYS
        || !account.tryAddCompactStandbyBytes(STANDBY_BYTES)) {
      return false;
    }
    if (fingerprintsById.isEmpty()) {
      pollClient();
    }
    long fingerprint = StandbyIndex.computeFingerprint(stream);
    fingerprintsById.put(subscriptionId, fingerprint);
    if (indexed) {
      index.addStandby(fingerprint);
    }
    return true;
  }

  /** Does nothing for an unknown {@code subscriptionId}. */
  void removeStandby(long subscriptionId) {
    if (!containsId(subscriptionId)) {
      return;
    }
    long fingerprint = fingerprintsById.remove(subscriptionId);
    if (indexed) {
      index.removeStandby(fingerprint);
    }
    boolean unused = account.tryAddCompactStandbyBytes(-STANDBY_BYTES);
    if (fingerprintsById.isEmpty()) {
      timer.cancel();
    }
  }

  void removeAll() {
    for (long subscriptionId : fingerprintsById.keySet().toLongArray()) {
      removeStandby(subscriptionId);
    }
  }

  private void pollClient() {
    timer = loop.schedule(POLL_INTERVAL_NANOS, this::pollClient);
    boolean isLive = !isClientSilent.getAsBoolean();
    if (isLive != indexed) {
      indexed = isLive;
      LongConsumer update = isLive ? index::addStandby : index::removeStandby;
      fingerprintsById.values().forEach(update);
    }
  }
}
