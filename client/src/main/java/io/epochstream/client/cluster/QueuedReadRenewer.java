package io.epochstream.client.cluster;

import io.epochstream.protocol.Command;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Renews the TTL of each stream whose page read waits in a client's send queue, where no node can
 * measure its delay. Renewals bypass that queue.
 */
final class QueuedReadRenewer {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Leaves most of a connection's window for renewals to the tails. */
  private static final int MAX_UNANSWERED_RENEWALS = 1024;

  private final Topology topology;
  private final RequestTracker requests;
  private final Set<String> renewingStreams = new HashSet<>(0);
  private long lastPassNanos;

  QueuedReadRenewer(Topology topology, RequestTracker requests, long nowNanos) {
    this.topology = topology;
    this.requests = requests;
    lastPassNanos = nowNanos;
  }

  void sendDueRenewals(long nowNanos) {
    // The leaders' grace period covers the send queues of a node.
    if (requests.ownedByNode || nowNanos - lastPassNanos < INTERVAL_NANOS) {
      return;
    }
    lastPassNanos = nowNanos;
    List<String> streams =
        topology
            .findQueuedReadStreams(nowNanos - INTERVAL_NANOS)
            .filter(stream -> !renewingStreams.contains(stream))
            .distinct()
            .limit(MAX_UNANSWERED_RENEWALS - renewingStreams.size())
            .toList();
    for (String stream : streams) {
      renewingStreams.add(stream);
      requests.addRequest(
          new Command.RenewTtl(stream),
          BindingGuard.NONE,
          response -> renewingStreams.remove(stream));
    }
  }
}
