package io.epochstream.replication;

import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.wal.WriteAheadLog;

/** What all replicas of one node share. Owned by the shard loop. */
record NodeContext(
    int nodeId,
    EventLoop loop,
    WriteAheadLog wal,
    PeerTransport transport,
    CatchUpThrottle throttle,
    PressureExchange pressure,
    ReplicationSettings settings) {
  boolean isDiskStalled() {
    return wal.getSyncDelayNanos() > settings.diskStallTimeout().toNanos();
  }
}
