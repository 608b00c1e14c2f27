package io.epochstream.testkit.cluster;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.server.node.LoopbackNodes;
import io.epochstream.server.node.LoopbackPorts;
import io.epochstream.server.node.RestoredState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A cluster on the loopback interface, with one process per node. It reuses the data in its
 * directory, never restarts a node by itself, and stops its nodes when this JVM exits.
 */
public final class LocalCluster implements AutoCloseable {
  private static final int DESCRIPTION_VERSION = 1;
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
  private static final int PROBE_TIMEOUT_MS = 2000;

  private final Path descriptionFile;
  private final List<NodeProcess> nodes;

  private final LocalClusterSettings settings;
  private final AtomicBoolean holdsPorts = new AtomicBoolean(true);

  private LocalCluster(LocalClusterSettings settings, RestoredState state) {
    this.settings = settings;
    descriptionFile = settings.dataDirectory().resolve("cluster.json");
    nodes = new CopyOnWriteArrayList<>(NodeProvisioner.provisionNodes(settings, state));
  }

  /** Starts the nodes, waits until they serve, and writes {@code cluster.json}. */
  public static LocalCluster start(LocalClusterSettings settings) throws IOException {
    return start(settings, RestoredState.EMPTY);
  }

  /** Like {@link #start(LocalClusterSettings)}, and restores {@code state}. */
  public static LocalCluster start(LocalClusterSettings settings, RestoredState state)
      throws IOException {
    LocalCluster cluster = new LocalCluster(settings, state);
    Files.deleteIfExists(cluster.descriptionFile);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close, "stop-local-cluster"));
    try {
      cluster.nodes.forEach(NodeProcess::start);
      cluster.nodes.forEach(LocalCluster::waitUntilReady);
      cluster.writeDescription();
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /**
   * Starts a node with an empty disk on {@code machine}, and waits until it has joined. Shards move
   * onto it afterwards.
   */
  public synchronized NodeProcess addNode(String machine) throws IOException {
    // The controller assigns ids in the order of joining, and joins here do not overlap.
    NodeInfo info =
        new NodeInfo(
            nodes.get(nodes.size() - 1).getInfo().id() + 1,
            LoopbackNodes.createNodes(1, 1, 0).get(0).address(),
            machine,
            "");
    NodeProcess node =
        NodeProvisioner.createProcess(
            settings,
            Stream.concat(nodes.stream().map(NodeProcess::getInfo), Stream.of(info)).toList(),
            info);
    node.start();
    nodes.add(node);
    waitUntilReady(node);
    writeDescription();
    return node;
  }

  /** Returns a view that includes nodes added later. */
  public List<NodeProcess> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  public List<URI> getUrls() {
    return nodes.stream().map(NodeProcess::getUrl).toList();
  }

  public List<HostAndPort> getAddresses() {
    return nodes.stream().map(node -> node.getInfo().address()).toList();
  }

  /** Waits until {@code node} has recovered its replicas and knows the leader of each. */
  public static void waitUntilReady(NodeProcess node) {
    waitUntilReady(node, () -> !node.isAlive());
  }

  /** Like {@link #waitUntilReady(NodeProcess)}, and fails once {@code hasCrashed} returns true. */
  public static void waitUntilReady(NodeProcess node, BooleanSupplier hasCrashed) {
    long deadline = System.nanoTime() + READY_TIMEOUT.toNanos();
    while (!isReady(node)) {
      if (hasCrashed.getAsBoolean()) {
        throw new IllegalStateException(describeExit(node));
      }
      checkState(
          System.nanoTime() - deadline < 0,
          "node %s is not ready after %s s; see %s",
          node.getInfo().id(),
          READY_TIMEOUT.toSeconds(),
          node.getLogFile());
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
  }

  /** Quotes the last line of the node's log if that line is the error of a refused start. */
  private static String describeExit(NodeProcess node) {
    String message = "node %s has exited; see %s".formatted(node.getInfo().id(), node.getLogFile());
    try (Stream<String> lines = Files.lines(node.getLogFile())) {
      return Streams.findLast(lines)
          .filter(line -> line.startsWith("error: "))
          .map(line -> message + "\n" + line)
          .orElse(message);
    } catch (IOException | UncheckedIOException e) {
      return message;
    }
  }

  private static boolean isReady(NodeProcess node) {
    try {
      HttpURLConnection connection =
          (HttpURLConnection)
              node.getUrl().resolve("/readyz").toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(PROBE_TIMEOUT_MS);
      connection.setReadTimeout(PROBE_TIMEOUT_MS);
      try {
        return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
      } finally {
        connection.disconnect();
      }
    } catch (IOException e) {
      return false;
    }
  }

  private void writeDescription() throws IOException {
    ObjectNode description =
        JsonNodeFactory.instance.objectNode().put("formatVersion", DESCRIPTION_VERSION);
    ArrayNode entries = description.putArray("nodes");
    for (NodeProcess node : nodes) {
      ObjectNode entry =
          entries
              .addObject()
              .put("id", node.getInfo().id())
              .put("machine", node.getInfo().machine())
              .put("pid", node.getProcess().pid())
              .put("httpUrl", node.getUrl().toString())
              .put("dataDir", node.getDataDirectory().toString());
      node.getCommand().forEach(entry.putArray("command")::add);
    }
    Path temporaryFile = descriptionFile.resolveSibling("cluster.json.tmp");
    Files.writeString(temporaryFile, description.toPrettyString() + "\n");
    Files.move(temporaryFile, descriptionFile, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Stops the nodes and keeps their data. */
  @Override
  public void close() {
    nodes.forEach(NodeProcess::requestStop);
    nodes.forEach(NodeProcess::stop);
    if (holdsPorts.getAndSet(false)) {
      getAddresses().forEach(address -> LoopbackPorts.releasePort(address.getPort()));
    }
  }
}
