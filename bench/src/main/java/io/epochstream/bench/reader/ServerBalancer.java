package io.epochstream.bench.reader;

import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Spreads one partition's reader connections over the servers, like a load balancer with passive
 * health checks: a server whose last connection failed gets one probe per interval until one
 * succeeds.
 */
final class ServerBalancer {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final List<URI> servers;
  private final Map<URI, Long> nextProbeNanos = new HashMap<>();
  private int index;

  ServerBalancer(List<URI> servers, int firstIndex) {
    this.servers = servers;
    index = firstIndex;
  }

  /** Returns the next server, other than {@code failedServer} if there is a choice. */
  URI selectServer(long nowNanos, @Nullable URI failedServer) {
    for (int i = 0; i < servers.size(); i++) {
      URI server = advanceIndex();
      Long probeNanos = nextProbeNanos.get(server);
      if (server.equals(failedServer)) {
        continue;
      }
      if (probeNanos == null) {
        return server;
      }
      if (failedServer == null && nowNanos >= probeNanos) {
        reportFailure(server, nowNanos);
        return server;
      }
    }
    URI server = advanceIndex();
    return server.equals(failedServer) ? advanceIndex() : server;
  }

  boolean hasServer(URI server) {
    return servers.contains(server);
  }

  void reportFailure(URI server, long nowNanos) {
    nextProbeNanos.put(server, nowNanos + PROBE_INTERVAL_NANOS);
  }

  void reportSuccess(URI server) {
    nextProbeNanos.remove(server);
  }

  private URI advanceIndex() {
    index = (index + 1) % servers.size();
    return servers.get(index);
  }
}
