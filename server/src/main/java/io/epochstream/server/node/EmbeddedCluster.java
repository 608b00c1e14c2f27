package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.placement.InitialPlacement;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A new cluster inside this JVM, on free loopback ports, for tests. Node indexes start at 0. */
public final class EmbeddedCluster implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EmbeddedCluster.class);
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(1);

  private final List<ServerOptions> nodeOptions = new ArrayList<>();
  private final Map<Integer, NodeServer> servers = new TreeMap<>();
  private final CompletableFuture<Throwable> firstFailure = new CompletableFuture<>();

  private EmbeddedCluster() {}

  /**
   * Starts {@code nodeCount} nodes in an empty {@code dataDirectory}, and waits until they serve.
   * Shards have three replicas, or one with fewer than three nodes.
   *
   * @param serverOptions options of the {@code server} command
   */
  public static EmbeddedCluster start(Path dataDirectory, int nodeCount, String... serverOptions)
      throws IOException {
    List<NodeInfo> nodes = LoopbackNodes.createNodes(nodeCount, nodeCount, 0);
    String clusterId = UUID.randomUUID().toString();
    ServerOptions options = ServerOptions.parse(List.of(serverOptions));
    ClusterMap map =
        InitialPlacement.createClusterMap(
            nodes,
            nodeCount < 3 ? 1 : 3,
            options.getInitialShardCount(nodeCount),
            options.maxFeatureLevel);
    List<Path> nodeDirectories = new ArrayList<>();
    for (NodeInfo node : nodes) {
      Path nodeDirectory = dataDirectory.resolve("node-" + node.id());
      checkArgument(!Files.exists(nodeDirectory), "%s already exists", nodeDirectory);
      new NodeIdentity(clusterId, node, true)
          .initializeDisk(new FileDisk(nodeDirectory), map.listRecords());
      nodeDirectories.add(nodeDirectory);
    }
    return startNodes(nodeDirectories, serverOptions);
  }

  /** Starts a node in each of {@code nodeDirectories}, on the port that the directory names. */
  public static EmbeddedCluster startNodes(List<Path> nodeDirectories, String... serverOptions)
      throws IOException {
    EmbeddedCluster cluster = new EmbeddedCluster();
    try {
      for (Path nodeDirectory : nodeDirectories) {
        FileDisk disk = new FileDisk(nodeDirectory);
        RestoreRequest request = RestoreRequest.recoverFrom(disk);
        NodeInfo node =
            request != null
                ? request.readNode(disk)
                : requireNonNull(NodeIdentity.readFrom(disk)).node();
        List<String> arguments =
            new ArrayList<>(
                List.of("--data-dir=" + nodeDirectory, "--port=" + node.address().getPort()));
        arguments.addAll(List.of(serverOptions));
        cluster.nodeOptions.add(ServerOptions.parse(arguments));
        if (request == null) {
          cluster.startNode(cluster.nodeOptions.size() - 1);
        }
      }
      cluster.startMarkedNodes();
      cluster.waitUntilReady();
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.stopNodes();
      throw e;
    }
  }

  /** The start of a marked node returns only once all of them run. */
  private void startMarkedNodes() {
    Map<Integer, Future<NodeServer>> starts = new TreeMap<>();
    for (int index = 0; index < nodeOptions.size(); index++) {
      if (!servers.containsKey(index)) {
        int nodeIndex = index;
        FutureTask<NodeServer> start =
            new FutureTask<>(() -> startServer(nodeIndex, RuntimeDecorator.NONE));
        starts.put(index, start);
        new Thread(start, "restore-" + index).start();
      }
    }
    starts.forEach((index, start) -> servers.put(index, Futures.getUnchecked(start)));
  }

  public List<HostAndPort> getAddresses() {
    return nodeOptions.stream().map(ServerOptions::getAdvertisedAddress).toList();
  }

  public List<URI> getUrls() {
    return nodeOptions.stream()
        .map(
            options ->
                URI.create(
                    (options.security.hasTls() ? "https://" : "http://")
                        + options.getAdvertisedAddress()))
        .toList();
  }

  /** Starts a stopped node, without waiting until it serves. */
  public void startNode(int index) throws IOException {
    startNode(index, RuntimeDecorator.NONE);
  }

  public void startNode(int index, RuntimeDecorator decorator) throws IOException {
    checkState(!servers.containsKey(index), "node %s is already running", index);
    servers.put(index, startServer(index, decorator));
  }

  private NodeServer startServer(int index, RuntimeDecorator decorator) throws IOException {
    return NodeServer.start(
        nodeOptions.get(index),
        decorator,
        failure -> {
          LOG.error("Node {} failed", index, failure);
          firstFailure.complete(failure);
        });
  }

  /** Shuts a node down gracefully. */
  public void stopNode(int index) {
    requireNonNull(servers.remove(index), "the node is not running").close();
  }

  /** Waits until every running node has recovered its replicas and knows their leaders. */
  public void waitUntilReady() {
    long deadline = System.nanoTime() + READY_TIMEOUT.toNanos();
    while (!servers.values().stream().allMatch(NodeServer::isReady)) {
      throwIfFailed();
      checkState(
          System.nanoTime() - deadline < 0,
          "the cluster is not ready after %s s",
          READY_TIMEOUT.toSeconds());
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  private void throwIfFailed() {
    if (firstFailure.isDone()) {
      throw new IllegalStateException("a node failed", firstFailure.join());
    }
  }

  private void stopNodes() {
    List.copyOf(servers.keySet()).forEach(this::stopNode);
    getAddresses().forEach(address -> LoopbackPorts.releasePort(address.getPort()));
  }

  /** Stops all nodes, and throws if one of them had an unrecoverable failure. */
  @Override
  public void close() {
    stopNodes();
    throwIfFailed();
  }
}
