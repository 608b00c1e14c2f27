package io.epochstream.server.node;

import io.epochstream.storage.Scrubber.DamagedRow;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** The damaged rows that one source has not supplied. Owned by the shard loop. */
final class RepairFailures {
  /** A retry copies a whole shard. */
  private static final long RETRY_DELAY_NANOS = 20_000_000_000L;

  private final LongSupplier nanoClock;
  private final Set<ByteBuffer> lostKeys = new HashSet<>();
  private final Map<ByteBuffer, Long> retryNanosByKey = new HashMap<>();

  RepairFailures(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Records that the source lacks the row {@code key}. */
  void markLost(byte[] key) {
    retryNanosByKey.remove(ByteBuffer.wrap(key));
    lostKeys.add(ByteBuffer.wrap(key));
  }

  /** Records a failure that proves nothing about the row {@code key}, such as a lack of space. */
  void deferRepair(byte[] key) {
    retryNanosByKey.put(ByteBuffer.wrap(key), nanoClock.getAsLong() + RETRY_DELAY_NANOS);
  }

  boolean isDeferred(DamagedRow row) {
    return retryNanosByKey.containsKey(ByteBuffer.wrap(row.key()));
  }

  /** A row that blocks a copy gets no retry, because only a rebuild bounds that outage. */
  boolean isRepairDue(DamagedRow row) {
    ByteBuffer key = ByteBuffer.wrap(row.key());
    Long retryNanos = retryNanosByKey.get(key);
    return !lostKeys.contains(key)
        && (retryNanos == null || (!row.blocksCopy() && nanoClock.getAsLong() - retryNanos >= 0));
  }
}
