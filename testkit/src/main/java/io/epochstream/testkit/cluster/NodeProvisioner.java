package io.epochstream.testkit.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.server.node.InitialPlacement;
import io.epochstream.server.node.LoopbackNodes;
import io.epochstream.server.node.NodeIdentity;
import io.epochstream.storage.FileDisk;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prepares the data directories and command lines of a {@link LocalCluster}. */
final class NodeProvisioner {
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+IgnoreUnrecognizedVMOptions",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:MaxGCPauseMillis=10",
          "-Dio.netty.leakDetection.level=disabled");

  private NodeProvisioner() {}

  static List<NodeProcess> provisionNodes(LocalClusterSettings settings) {
    RoutingTable table = readRoutingTable(settings);
    if (table == null) {
      table = initializeCluster(settings);
    }
    int firstPort = table.nodes().get(0).address().getPort();
    checkArgument(
        table.nodes().size() == settings.nodeCount()
            && (settings.firstPort() == 0 || settings.firstPort() == firstPort),
        "%s holds a cluster of %s nodes from port %s; use those values or another data directory",
        settings.dataDirectory(),
        table.nodes().size(),
        firstPort);
    requireFreePorts(table.nodes());
    List<NodeProcess> nodes = new ArrayList<>();
    for (NodeInfo node : table.nodes()) {
      nodes.add(
          new NodeProcess(
              node, getNodeDirectory(settings, node.id()), createCommand(settings, table, node)));
    }
    return List.copyOf(nodes);
  }

  private static void requireFreePorts(List<NodeInfo> nodes) {
    for (NodeInfo node : nodes) {
      checkState(
          LoopbackNodes.isPortFree(node.address().getPort()),
          "%s is already in use",
          node.address());
    }
  }

  private static @Nullable RoutingTable readRoutingTable(LocalClusterSettings settings) {
    for (int nodeId = 1; nodeId <= settings.nodeCount(); nodeId++) {
      NodeIdentity identity =
          NodeIdentity.readFrom(new FileDisk(getNodeDirectory(settings, nodeId)));
      if (identity != null) {
        return identity.routingTable();
      }
    }
    return null;
  }

  private static RoutingTable initializeCluster(LocalClusterSettings settings) {
    List<NodeInfo> nodes =
        LoopbackNodes.createNodes(
            settings.nodeCount(), settings.machineCount(), settings.firstPort());
    requireFreePorts(nodes);
    RoutingTable table =
        InitialPlacement.createRoutingTable(
            UUID.randomUUID().toString(),
            nodes,
            settings.replicationFactor(),
            nodes.size() * InitialPlacement.DEFAULT_SHARDS_PER_NODE);
    for (NodeInfo node : nodes) {
      new NodeIdentity(node.id(), table, true)
          .writeTo(new FileDisk(getNodeDirectory(settings, node.id())));
    }
    return table;
  }

  private static Path getNodeDirectory(LocalClusterSettings settings, int nodeId) {
    return settings.dataDirectory().resolve("node-" + nodeId);
  }

  private static List<String> createCommand(
      LocalClusterSettings settings, RoutingTable table, NodeInfo node) {
    String classPath =
        Splitter.on(File.pathSeparator)
            .omitEmptyStrings()
            .splitToStream(System.getProperty("java.class.path"))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator));
    String seeds =
        table.nodes().stream()
            .limit(5)
            .map(seed -> seed.address().toString())
            .collect(Collectors.joining(","));
    List<String> command =
        new ArrayList<>(settings.commandPrefix().apply((node.id() - 1) % settings.machineCount()));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    command.add("-XX:MaxRAMPercentage=" + 50.0 / Math.max(2, settings.nodeCount()));
    command.addAll(settings.jvmOptions());
    command.addAll(List.of("-cp", classPath, settings.mainClass()));
    command.add("--data-dir=" + getNodeDirectory(settings, node.id()));
    command.add("--port=" + node.address().getPort());
    command.add("--machine=" + node.machine());
    command.add("--join=" + seeds);
    command.addAll(settings.serverOptions());
    return command;
  }
}
