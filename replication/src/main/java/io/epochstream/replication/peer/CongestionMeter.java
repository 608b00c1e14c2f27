package io.epochstream.replication.peer;

import java.util.Collection;

/**
 * Measures whether this machine's packets wait in queues outside its loops, as they do when the
 * kernel, the hypervisor or the link is near its packet rate. That is so if most round trips to
 * every busy peer are late. See journal/packet-pressure.md. Owned by the shard loop.
 */
public final class CongestionMeter {
  private static final int MAX_LEVEL = 10;

  /** One late peer proves nothing about this machine. */
  private static final int MIN_PEER_COUNT = 2;

  private static final int MIN_SAMPLE_COUNT = 8;

  private volatile int level;

  /** Returns a value from 0, for no congestion, to 1. May be called on any thread. */
  public double getShare() {
    return (double) level / MAX_LEVEL;
  }

  void recordInterval(Collection<PeerLatency> latencies) {
    int peerCount = 0;
    int latePeerCount = 0;
    for (PeerLatency latency : latencies) {
      PeerLatency.RoundTripCounts counts = latency.getLatestCounts();
      if (counts.total() >= MIN_SAMPLE_COUNT) {
        peerCount++;
        latePeerCount += 2 * counts.queued() > counts.total() ? 1 : 0;
      }
    }
    boolean congested = peerCount >= MIN_PEER_COUNT && latePeerCount == peerCount;
    level = congested ? Math.min(MAX_LEVEL, level + 1) : Math.max(0, level - 1);
  }
}
