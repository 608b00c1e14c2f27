package io.epochstream.client.cluster;

import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.StreamInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One reader's subscriptions at the replicas that do not serve it. Their nodes renew the stream's
 * TTL if the serving node fails while a backlog keeps the client from resubscribing.
 */
final class StandbySubscriptions {
  /** A reader renews at least hourly, so only a backlog of over an hour outlasts a longer TTL. */
  private static final long MAX_TTL_MS = TimeUnit.HOURS.toMillis(2);

  private record Standby(NodeConnection connection, long id) {}

  private final String stream;
  private final List<Standby> standbys = new ArrayList<>(2);

  StandbySubscriptions(String stream) {
    this.stream = stream;
  }

  /** Returns whether the stream, which is absent if {@code info} is null, has or can get a TTL. */
  static boolean areNeededFor(@Nullable StreamInfo info) {
    if (info == null) {
      return true;
    }
    if (info.expiry().ttlMs() != Expiry.UNSET) {
      return info.expiry().ttlMs() <= MAX_TTL_MS;
    }
    // A create can still configure a stream that only an abort has created.
    return info.nextOffset() == 0
        && info.undecidedAttemptCount() == 0
        && !info.closed()
        && info.contentType().equals(ContentKind.DEFAULT_CONTENT_TYPE);
  }

  /** Subscribes on exactly {@code connections}, again where a node has refused. */
  void setConnections(List<NodeConnection> connections) {
    for (Standby standby : standbys) {
      if (!connections.contains(standby.connection())) {
        standby.connection().removeStandby(standby.id());
      }
    }
    standbys.removeIf(standby -> !standby.connection().hasStandby(standby.id()));
    for (NodeConnection connection : connections) {
      if (standbys.stream().noneMatch(standby -> standby.connection() == connection)) {
        standbys.add(new Standby(connection, connection.addStandby(stream)));
      }
    }
  }
}
