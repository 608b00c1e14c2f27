package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.controller.ClusterFounder;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.network.ControlClient;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.ControlSession;
import io.epochstream.controller.network.JoinClient;
import io.epochstream.controller.network.SeedQueryResult;
import io.epochstream.controller.placement.InitialPlacement;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.replication.ForcedRecovery;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyNetwork;
import io.epochstream.runtime.netty.PortListener.Endpoint;
import io.epochstream.runtime.netty.TransportSecurity;
import io.epochstream.storage.Disk;
import io.epochstream.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a starting node's identity: on its disk, by joining a cluster, or by founding one at an
 * operator's request.
 */
final class ClusterDiscovery {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterDiscovery.class);

  private static final Duration SEED_QUERY_INTERVAL = Duration.ofMillis(200);
  private static final Duration MAP_REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final Disk disk;
  private final ServerOptions options;
  private final Network network;
  private final NodePort port;

  ClusterDiscovery(Disk disk, ServerOptions options, TransportSecurity security, NodePort port) {
    this.port = port;
    network = new NettyNetwork(port.getLoop(), security);
    this.disk = disk;
    this.options = options;
  }

  /** Blocks until the node belongs to a cluster. The result has the zone of the options. */
  NodeIdentity loadIdentity() {
    checkAddressIsUnused();
    NodeIdentity identity = NodeIdentity.readFrom(disk);
    ClusterMapFile.Contents mapFile = ClusterMapFile.Contents.readFrom(disk);
    if (identity != null) {
      checkOptions(identity.node());
      if (mapFile == null) {
        checkState(
            hasOtherSeeds(),
            "%s in %s is missing or damaged; restore it from a backup, or name other nodes with --join",
            ClusterMapFile.FILE_NAME,
            options.dataDirectory);
        NodeIdentity.upgradeFile(disk);
        identity = joinCluster(identity.clusterId(), identity.node());
      } else {
        identity.checkMapFile(mapFile);
        NodeIdentity.upgradeFile(disk);
      }
    } else if (mapFile != null && hasLog()) {
      identity = restoreIdentity(mapFile);
    } else {
      FoundingRequest request = FoundingRequest.readFrom(disk);
      identity = request == null || hasLog() ? null : foundCluster(request);
      if (identity == null) {
        identity = joinCluster("", describeNode());
      }
    }
    port.finishFounding();
    FoundingRequest.deleteFrom(disk);
    return identity.withZone(options.zone);
  }

  /**
   * Stores the map of the peer with the latest forced recovery that the local map lacks, if one
   * answers. A backup precedes both that history and the lost one, and the node joins the history
   * whose map or logs it receives first. Blocks for at most {@link #MAP_REQUEST_TIMEOUT}.
   */
  void mergeForcedMap(NodeIdentity identity) {
    ClusterMap map = ClusterMapFile.readMap(disk);
    List<MetadataRecord> forcedRecords =
        fetchPeerMaps(identity, map).stream()
            .filter(records -> records.stream().noneMatch(map::hasDivergedFrom))
            .max(Comparator.comparingLong(ClusterDiscovery::getLatestRecoveryTimeMs))
            .orElse(List.of());
    if (getLatestRecoveryTimeMs(forcedRecords) > getLatestRecoveryTimeMs(map.listRecords())) {
      LOG.info("Joining the history of a forced recovery that followed this node's backup");
      forcedRecords.forEach(map::mergeRecord);
      new ClusterMapFile.Contents(identity.clusterId(), identity.nodeId(), map.listRecords())
          .writeTo(disk);
    }
  }

  /** Returns 0 if {@code records} have no forced recovery. */
  private static long getLatestRecoveryTimeMs(List<MetadataRecord> records) {
    return records.stream()
        .filter(ShardDescriptor.class::isInstance)
        .flatMap(record -> ((ShardDescriptor) record).recoveries().stream())
        .mapToLong(ForcedRecovery::timeMs)
        .reduce(0, Math::max);
  }

  /** Asks the members that share a group with this node in {@code map}. */
  private List<List<MetadataRecord>> fetchPeerMaps(NodeIdentity identity, ClusterMap map) {
    Set<Integer> peerIds =
        map.getShards().stream()
            .map(ShardDescriptor::membership)
            .filter(membership -> membership.contains(identity.nodeId()))
            .flatMap(membership -> membership.without(identity.nodeId()).voters().stream())
            .collect(Collectors.toSet());
    List<NodeInfo> peers =
        map.streamMembers()
            .map(NodeRecord::info)
            .filter(node -> peerIds.contains(node.id()))
            .toList();
    ControlClient client = new ControlClient(port.getLoop(), network, identity.clusterId());
    Queue<ControlMessage> replies = new ConcurrentLinkedQueue<>();
    CountDownLatch pendingReplies = new CountDownLatch(peers.size());
    for (NodeInfo peer : peers) {
      // A join of the recipient's own address returns its map, and never adds a node.
      port.getLoop()
          .execute(
              () ->
                  client.sendRequest(
                      peer.address(),
                      new ControlMessage.Join(peer),
                      reply -> {
                        replies.add(reply);
                        pendingReplies.countDown();
                      }));
    }
    var unused = Uninterruptibles.awaitUninterruptibly(pendingReplies, MAP_REQUEST_TIMEOUT);
    return replies.stream()
        .filter(ControlMessage.Joined.class::isInstance)
        .map(reply -> MetadataCodec.decodeRecords(((ControlMessage.Joined) reply).encodedRecords()))
        .toList();
  }

  /**
   * The address determines the node id, and two processes with one id could vote twice. This
   * process answers no control request yet.
   */
  private void checkAddressIsUnused() {
    HostAndPort address = describeNode().address();
    checkState(
        queryNodes(List.of(address)).unreachableAddresses().contains(address),
        "another node already runs at %s; give each node its own --advertise",
        address);
  }

  private boolean hasLog() {
    return !WriteAheadLog.listFileNames(disk).isEmpty();
  }

  private boolean hasOtherSeeds() {
    return !listOtherSeeds().isEmpty();
  }

  private List<HostAndPort> listOtherSeeds() {
    return options.seeds.stream()
        .filter(seed -> !seed.equals(options.getAdvertisedAddress()))
        .toList();
  }

  private void checkOptions(NodeInfo node) {
    checkState(
        node.address().equals(options.getAdvertisedAddress())
            && (options.machine == null || NodeIdentity.matchesMachine(node, options.machine)),
        "%s belongs to the node with --advertise=%s --machine=%s. Use those values, or move the whole cluster to other addresses with 'epochstream cluster relocate'",
        options.dataDirectory,
        node.address(),
        node.machine());
  }

  /** Replaces a missing or damaged identity file with the identity that wrote {@code mapFile}. */
  private NodeIdentity restoreIdentity(ClusterMapFile.Contents mapFile) {
    checkState(
        !mapFile.clusterId().isEmpty(),
        "node.json in %s is missing or damaged, and the other files of release 0.1.0 do not name their cluster. Restore node.json, or start the node with an empty --data-dir and --join",
        options.dataDirectory);
    NodeInfo node = requireNonNull(ClusterMapFile.readMap(disk).findNode(mapFile.nodeId())).info();
    checkOptions(node);
    Map<String, List<HostAndPort>> clusters = queryNodes(listOtherSeeds()).addressesByClusterId();
    checkState(
        clusters.keySet().stream().allMatch(mapFile.clusterId()::equals),
        "%s holds data of cluster %s, but --join names nodes of %s. Restore this node's own directory, or start it with an empty --data-dir",
        options.dataDirectory,
        mapFile.clusterId(),
        clusters);
    LOG.error("node.json was missing or damaged; restoring it from {}", ClusterMapFile.FILE_NAME);
    NodeIdentity identity = new NodeIdentity(mapFile.clusterId(), node, false);
    identity.writeTo(disk);
    return identity;
  }

  private NodeIdentity joinCluster(String clusterId, NodeInfo node) {
    checkState(
        !options.seeds.isEmpty(),
        "%s belongs to no cluster; create one with 'epochstream cluster init', or name its nodes with --join",
        options.dataDirectory);
    LOG.info("Asking {} to join their cluster", options.seeds);
    CompletableFuture<JoinClient.Result> reply = new CompletableFuture<>();
    JoinClient client =
        new JoinClient(port.getLoop(), network, node, clusterId, options.seeds, reply::complete);
    ControlMessage unavailable =
        new ControlMessage.Unavailable(
            node.address()
                + " is waiting to join too; --join must name a member, or the node prepared with 'cluster init'");
    port.setProgress(client::describeProgress);
    serveControlRequests(
        clusterId,
        (request, callback) ->
            callback.accept(
                request instanceof ControlMessage.ConfirmEnlistment && client.isEnlisted()
                    ? new ControlMessage.Accepted()
                    : unavailable));
    client.start();
    return NodeIdentity.storeJoinReply(disk, reply.join());
  }

  /**
   * Founds a cluster, or returns null if a seed belongs to one. {@code request} may have been
   * restored from a backup, so it does not prove that no cluster exists.
   */
  private @Nullable NodeIdentity foundCluster(FoundingRequest request) {
    LOG.info(
        "Founding a cluster once it has {} nodes on {} machines; start the others with --join={}",
        request.nodeCount(),
        request.replicationFactor(),
        options.getAdvertisedAddress());
    List<NodeInfo> nodes = collectNodes(request);
    if (nodes == null) {
      LOG.warn("Ignoring 'cluster init', because --join names a node of an existing cluster");
      return null;
    }
    ClusterMap map =
        InitialPlacement.createClusterMap(
            nodes, request.replicationFactor(), options.getInitialShardCount(nodes.size()));
    return new NodeIdentity(UUID.randomUUID().toString(), nodes.get(0), true)
        .initializeDisk(disk, map.listRecords());
  }

  private @Nullable List<NodeInfo> collectNodes(FoundingRequest request) {
    ClusterFounder founder =
        new ClusterFounder(describeNode(), request.nodeCount(), request.replicationFactor());
    port.setProgress(founder::describeProgress);
    serveControlRequests("", founder);
    for (SeedQueryResult queryResult = queryNodes(listOtherSeeds());
        queryResult.addressesByClusterId().isEmpty();
        queryResult = queryNodes(listOtherSeeds())) {
      List<NodeInfo> nodes = queryResult.permitsFounding() ? confirmNodes(founder) : List.of();
      if (!nodes.isEmpty()) {
        return nodes;
      }
      String seedProgress =
          queryResult.permitsFounding() ? "" : "; " + queryResult.describeUnreachableSeeds();
      port.setProgress(() -> founder.describeProgress() + seedProgress);
      Uninterruptibles.sleepUninterruptibly(SEED_QUERY_INTERVAL);
    }
    return null;
  }

  private List<NodeInfo> confirmNodes(ClusterFounder founder) {
    CompletableFuture<List<NodeInfo>> nodes = new CompletableFuture<>();
    ControlClient client = new ControlClient(port.getLoop(), network, "");
    port.getLoop().execute(() -> founder.confirmNodes(client, nodes::complete));
    return nodes.join();
  }

  private void serveControlRequests(String clusterId, ControlSession.RequestHandler handler) {
    NettyEventLoop loop = port.getLoop();
    port.startFounding(
        Endpoint.ofFramed(
            loop, connection -> new ControlSession(loop, connection, clusterId, handler, null)));
  }

  private SeedQueryResult queryNodes(List<HostAndPort> addresses) {
    CompletableFuture<SeedQueryResult> queryResult = new CompletableFuture<>();
    port.getLoop()
        .execute(
            () ->
                SeedQueryResult.querySeeds(
                    port.getLoop(), network, addresses, queryResult::complete));
    return queryResult.join();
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
