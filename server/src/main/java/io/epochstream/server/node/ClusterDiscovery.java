package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.controller.ClusterFounder;
import io.epochstream.controller.RestoreFounder;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.FeatureLevelRecord;
import io.epochstream.controller.network.ControlClient;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.ControlSession;
import io.epochstream.controller.network.Enlistment;
import io.epochstream.controller.network.JoinClient;
import io.epochstream.controller.network.SeedQueryResult;
import io.epochstream.controller.placement.InitialPlacement;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyNetwork;
import io.epochstream.runtime.netty.PortListener.Endpoint;
import io.epochstream.runtime.netty.TransportSecurity;
import io.epochstream.storage.Disk;
import io.epochstream.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a starting node's identity: on its disk, by joining a cluster, or by founding or restoring
 * one at an operator's request.
 */
final class ClusterDiscovery {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterDiscovery.class);

  private static final Duration SEED_QUERY_INTERVAL = Duration.ofMillis(200);

  private final DataDirectory directory;
  private final Disk disk;
  private final ServerOptions options;
  private final Network network;
  private final NodePort port;
  private final CompletableFuture<Throwable> loopFailure;

  /** {@code loopFailure} gets the first exception that a task on the port's loop throws. */
  ClusterDiscovery(
      DataDirectory directory,
      ServerOptions options,
      TransportSecurity security,
      NodePort port,
      CompletableFuture<Throwable> loopFailure) {
    this.loopFailure = loopFailure;
    this.port = port;
    network = new NettyNetwork(port.getLoop(), security);
    this.directory = directory;
    disk = directory.getDisk();
    this.options = options;
  }

  /** Blocks until the node belongs to a cluster. The result has the zone of the options. */
  NodeIdentity loadIdentity() {
    checkAddressIsUnused();
    RestoreRequest request = RestoreRequest.recoverFrom(disk);
    NodeIdentity identity = request != null ? restoreCluster(request) : discoverIdentity();
    port.finishFounding();
    FoundingRequest.deleteFrom(disk);
    EnlistmentFile.deleteFrom(disk);
    return identity.withZone(options.zone);
  }

  private NodeIdentity discoverIdentity() {
    NodeIdentity identity = NodeIdentity.readFrom(disk);
    ClusterMapFile.Contents mapFile = ClusterMapFile.Contents.readFrom(disk);
    if (identity != null) {
      checkOptions(identity.node());
      if (mapFile == null) {
        checkMapIsFetchable();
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
        if (options.backup.url != null) {
          // An absent directory is then a missing volume, because the members have created it.
          StoreClaim.recordStore(options.backup.url, identity.clusterId(), disk);
        }
      }
    }
    return identity;
  }

  /** Blocks until this node has founded or joined the cluster of {@code request}. */
  private NodeIdentity restoreCluster(RestoreRequest request) {
    checkOptions(request.readNode(disk));
    RestoreFounder.MarkedNode markedNode = request.readMarkedNode(disk);
    if (markedNode.records().isEmpty()) {
      checkMapIsFetchable();
    }
    LOG.info("Restoring {}", request.plan());
    CompletableFuture<ControlMessage> result = new CompletableFuture<>();
    RestoreFounder founder =
        new RestoreFounder(
            port.getLoop(),
            network,
            markedNode,
            listOtherSeeds(),
            new EnlistmentFile(disk, () -> {}),
            result::complete);
    port.setProgress(founder::describeProgress);
    serveControlRequests("", founder);
    port.getLoop().execute(founder::start);
    ControlMessage reply = awaitResult(result);
    if (reply instanceof ControlMessage.Joined) {
      // The files are this cluster's originals. The mark stays until the restore has recorded that.
      directory.markOriginal();
    }
    return RestoreRequest.completeRestore(disk, reply);
  }

  private void checkMapIsFetchable() {
    checkState(
        !listOtherSeeds().isEmpty(),
        "%s in %s is missing or damaged; restore it from a backup, or name other nodes with --join",
        ClusterMapFile.FILE_NAME,
        options.dataDirectory);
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

  private List<HostAndPort> listOtherSeeds() {
    return options.seeds.stream()
        .filter(seed -> !seed.equals(options.getAdvertisedAddress()))
        .toList();
  }

  private void checkOptions(NodeInfo node) {
    checkState(
        node.address().equals(options.getAdvertisedAddress())
            && (options.machine == null || NodeIdentity.matchesMachine(node, options.machine)),
        "%s belongs to the node with --advertise=%s --machine=%s. Use those values, or move the whole cluster to other addresses with 'epochstream cluster restore --move'",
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
    NodeIdentity identity = NodeIdentity.fromMapFile(mapFile);
    checkOptions(identity.node());
    Map<String, List<HostAndPort>> clusters = queryNodes(listOtherSeeds()).addressesByClusterId();
    checkState(
        clusters.keySet().stream().allMatch(mapFile.clusterId()::equals),
        "%s holds data of cluster %s, but --join names nodes of %s. Restore this node's own directory, or start it with an empty --data-dir",
        options.dataDirectory,
        mapFile.clusterId(),
        clusters);
    LOG.error("node.json was missing or damaged; restoring it from {}", ClusterMapFile.FILE_NAME);
    identity.writeTo(disk);
    return identity;
  }

  private NodeIdentity joinCluster(String clusterId, NodeInfo node) {
    checkState(
        !options.seeds.isEmpty(),
        "%s belongs to no cluster; create one with 'epochstream cluster init', or name its nodes with --join",
        options.dataDirectory);
    LOG.info("Asking {} to join their cluster", options.seeds);
    CompletableFuture<ControlMessage> reply = new CompletableFuture<>();
    // An enlistment permits the creation of shards, so a restored copy of it must be recognized.
    Enlistment enlistment = new EnlistmentFile(disk, directory::markOriginal);
    JoinClient client =
        new JoinClient(
            port.getLoop(), network, node, clusterId, options.seeds, enlistment, reply::complete);
    ControlMessage unavailable =
        new ControlMessage.Unavailable(
            node.address()
                + " is waiting to join too; --join must name a member, or the node prepared with 'cluster init'");
    port.setProgress(client::describeProgress);
    serveControlRequests(clusterId, (request, callback) -> callback.accept(unavailable));
    client.setFeatureLevels(options.getFeatureLevels());
    client.start();
    return NodeIdentity.storeJoinReply(disk, awaitResult(reply));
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
    String clusterId = UUID.randomUUID().toString();
    List<NodeInfo> nodes = collectNodes(clusterId, request);
    if (nodes == null) {
      LOG.warn("Ignoring 'cluster init', because --join names a node of an existing cluster");
      return null;
    }
    ClusterMap map =
        FoundingRequest.createClusterMap(
            new RestoredState(request.sources(), request.highestNameLimit()),
            options.getInitialShardCount(nodes.size()),
            shardCount ->
                InitialPlacement.createClusterMap(
                    nodes, request.replicationFactor(), shardCount, options.maxFeatureLevel));
    return new NodeIdentity(clusterId, nodes.get(0), true).initializeDisk(disk, map.listRecords());
  }

  private @Nullable List<NodeInfo> collectNodes(String clusterId, FoundingRequest request) {
    ClusterFounder founder =
        new ClusterFounder(
            new ControlClient(port.getLoop(), network, ""),
            clusterId,
            describeNode(),
            request.nodeCount(),
            request.replicationFactor());
    port.setProgress(founder::describeProgress);
    serveControlRequests(
        "",
        FeatureLevelGuard.guardJoins(
            () -> FeatureLevelRecord.of(options.maxFeatureLevel), founder));
    for (SeedQueryResult queryResult = queryNodes(listOtherSeeds());
        queryResult.addressesByClusterId().isEmpty();
        queryResult = queryNodes(listOtherSeeds())) {
      List<NodeInfo> nodes =
          queryResult.permitsFounding()
              ? awaitResult(CompletableFuture.supplyAsync(founder::listMembers, port.getLoop()))
              : List.of();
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
    return awaitResult(queryResult);
  }

  /** Throws if a task on the loop fails, because that task schedules no further attempt. */
  private <T> T awaitResult(CompletableFuture<T> result) {
    CompletableFuture.anyOf(result, loopFailure).join();
    if (loopFailure.isDone()) {
      throw new CompletionException(loopFailure.join());
    }
    return result.join();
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
