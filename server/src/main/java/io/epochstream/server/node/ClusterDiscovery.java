package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.epochstream.controller.ClusterFounder;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.network.ControlSession;
import io.epochstream.controller.network.JoinClient;
import io.epochstream.controller.placement.InitialPlacement;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyNetwork;
import io.epochstream.runtime.netty.PortListener.Endpoint;
import io.epochstream.runtime.netty.TransportSecurity;
import io.epochstream.storage.Disk;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a starting node's identity: on its disk, by joining a cluster, or by founding one at an
 * operator's request.
 */
final class ClusterDiscovery {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterDiscovery.class);

  private final Disk disk;
  private final ServerOptions options;
  private final TransportSecurity security;
  private final NodePort port;

  ClusterDiscovery(Disk disk, ServerOptions options, TransportSecurity security, NodePort port) {
    this.port = port;
    this.security = security;
    this.disk = disk;
    this.options = options;
  }

  /** Blocks until the node belongs to a cluster. */
  NodeIdentity loadIdentity() {
    NodeIdentity identity = NodeIdentity.readFrom(disk);
    if (identity == null) {
      FoundingRequest request = FoundingRequest.readFrom(disk);
      identity = request != null ? foundCluster(request) : joinCluster();
    }
    FoundingRequest.deleteFrom(disk);
    NodeInfo node = identity.node();
    checkState(
        node.address().equals(options.getAdvertisedAddress())
            && (options.machine == null || options.machine.equals(node.machine()))
            && (options.zone.isEmpty() || options.zone.equals(node.zone())),
        "%s belongs to the node with --advertise=%s --machine=%s --zone=%s",
        options.dataDirectory,
        node.address(),
        node.machine(),
        node.zone());
    return identity;
  }

  private NodeIdentity joinCluster() {
    checkState(
        !options.seeds.isEmpty(),
        "%s belongs to no cluster; create one with 'epochstream cluster init', or name its nodes with --join",
        options.dataDirectory);
    LOG.info("The data directory is empty; asking {} to join their cluster", options.seeds);
    port.setProgress(() -> "the node is waiting for the nodes in --join to admit it to a cluster");
    CompletableFuture<JoinClient.Result> reply = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop("join", reply::completeExceptionally)) {
      JoinClient.joinCluster(
          loop, new NettyNetwork(loop, security), describeNode(), options.seeds, reply::complete);
      return NodeIdentity.storeJoinReply(disk, reply.join());
    }
  }

  private NodeIdentity foundCluster(FoundingRequest request) {
    LOG.info(
        "Founding a cluster once it has {} nodes on {} machines; start the others with --join={}",
        request.nodeCount(),
        request.replicationFactor(),
        options.getAdvertisedAddress());
    List<NodeInfo> nodes = collectNodes(request);
    ClusterMap map =
        InitialPlacement.createClusterMap(
            nodes, request.replicationFactor(), options.getInitialShardCount(nodes.size()));
    return new NodeIdentity(UUID.randomUUID().toString(), nodes.get(0), true)
        .initializeDisk(disk, map.listRecords());
  }

  private List<NodeInfo> collectNodes(FoundingRequest request) {
    CompletableFuture<List<NodeInfo>> nodes = new CompletableFuture<>();
    ClusterFounder founder =
        new ClusterFounder(
            describeNode(), request.nodeCount(), request.replicationFactor(), nodes::complete);
    NettyEventLoop loop = port.getLoop();
    port.setProgress(founder::describeProgress);
    port.startFounding(
        Endpoint.ofFramed(
            loop, connection -> new ControlSession(loop, connection, "", founder, null)));
    try {
      return nodes.join();
    } finally {
      port.finishFounding();
    }
  }

  private NodeInfo describeNode() {
    HostAndPort address = options.getAdvertisedAddress();
    checkArgument(
        !InetAddresses.isInetAddress(address.getHost())
            || !InetAddresses.forString(address.getHost()).isAnyLocalAddress(),
        "other nodes cannot reach %s; set --advertise",
        address);
    return new NodeInfo(
        0, address, options.machine != null ? options.machine : address.getHost(), options.zone);
  }
}
