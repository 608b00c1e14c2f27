package io.epochstream.shard;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * The streams for which a live client has a compact standby on this node. The node's leaders
 * restart the TTL of such a stream when it ends. A collision of two fingerprints can only postpone
 * an expiry. Thread-safe.
 */
public final class StandbyIndex {
  private final Long2IntOpenHashMap countsByFingerprint = new Long2IntOpenHashMap();

  public static long computeFingerprint(String stream) {
    return Hashing.sipHash24().hashUnencodedChars(stream).asLong();
  }

  public synchronized void addStandby(long fingerprint) {
    countsByFingerprint.addTo(fingerprint, 1);
  }

  public synchronized void removeStandby(long fingerprint) {
    if (countsByFingerprint.addTo(fingerprint, -1) == 1) {
      countsByFingerprint.remove(fingerprint);
    }
  }

  public synchronized boolean containsStream(String stream) {
    return !countsByFingerprint.isEmpty()
        && countsByFingerprint.containsKey(computeFingerprint(stream));
  }
}
