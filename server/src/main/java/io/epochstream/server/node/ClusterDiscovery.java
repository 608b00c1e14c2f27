package io.epochstream.server.node;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.datatype.guava.GuavaModule;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.RoutingTable;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the identity of a node that has lost its disk, by asking the other nodes. */
final class ClusterDiscovery {
  static final String ROUTING_PATH = "/v1/cluster/routing";
  static final ObjectMapper MAPPER = new ObjectMapper().registerModule(new GuavaModule());

  private static final Logger LOG = LoggerFactory.getLogger(ClusterDiscovery.class);
  private static final int TIMEOUT_MS = 2000;

  private ClusterDiscovery() {}

  /**
   * Blocks until one of {@code seeds} answers, and returns the identity of the node at {@code
   * address}.
   */
  static NodeIdentity discoverIdentity(HostAndPort address, List<HostAndPort> seeds) {
    LOG.info("The data directory is empty; asking {} for the cluster's membership", seeds);
    while (true) {
      for (HostAndPort seed : seeds) {
        try {
          RoutingTable table = fetchRoutingTable(seed);
          NodeInfo node =
              table.nodes().stream()
                  .filter(member -> member.address().equals(address))
                  .findAny()
                  .orElseThrow(
                      () ->
                          new IllegalStateException(
                              "no node of cluster "
                                  + table.clusterId()
                                  + " has the address "
                                  + address));
          return new NodeIdentity(node.id(), table, false);
        } catch (IOException e) {
          LOG.debug("Seed {} did not answer", seed, e);
        }
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(250));
    }
  }

  private static RoutingTable fetchRoutingTable(HostAndPort seed) throws IOException {
    URLConnection connection =
        URI.create("http://" + seed + ROUTING_PATH).toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MS);
    connection.setReadTimeout(TIMEOUT_MS);
    try (InputStream body = connection.getInputStream()) {
      return MAPPER.readValue(body, RoutingTable.class);
    }
  }
}
