package io.epochstream.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochstream.protocol.StreamHash;
import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.LocalClusterSettings;
import io.epochstream.testkit.cluster.NodeProcess;
import io.epochstream.testkit.cluster.ShardLeaders;
import io.epochstream.testkit.fault.FaultInjectingNode;
import io.epochstream.testkit.fault.FaultInjector;
import io.epochstream.testkit.fault.FaultInjector.Fault;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Node processes, and the faults that the audit applies to them. Compression would hide payloads
 * from {@link #searchDisks}, so it is off unless the system property {@code audit.compression} is
 * true.
 */
final class AuditCluster implements AutoCloseable {
  /** Matches the payloads that no node may store. */
  static final Pattern REFUSED_PAYLOAD = Pattern.compile("refused-payload-[0-9a-f-]{36}");

  /** Turns on compression and record packing, for a test that searches no disk. */
  static final String COMPRESSION_OPTION = "--compression=true";

  private final LocalCluster cluster;
  private final HttpApi api;
  private final FaultInjector injector;

  AuditCluster(Path directory, int nodeCount, String... serverOptions) throws IOException {
    this(
        LocalClusterSettings.of(directory).withTopology(nodeCount, nodeCount, nodeCount),
        serverOptions);
  }

  AuditCluster(LocalClusterSettings settings, String... serverOptions) throws IOException {
    List<String> options = new ArrayList<>(List.of(serverOptions));
    if (!options.contains(COMPRESSION_OPTION)) {
      options.add("--compression=" + Boolean.getBoolean("audit.compression"));
    }
    cluster =
        LocalCluster.start(
            settings
                .withLauncher(FaultInjectingNode.class.getName(), machineIndex -> List.of())
                .withOptions(List.of("-Xmx384m", "-XX:TieredStopAtLevel=1"), options));
    injector = new FaultInjector(cluster);
    api = new HttpApi(Lists.transform(cluster.getNodes(), NodeProcess::getUrl));
  }

  /** Returns a unique payload that matches {@link #REFUSED_PAYLOAD}. */
  static String createRefusedPayload() {
    return "refused-payload-" + UUID.randomUUID();
  }

  HttpApi getApi() {
    return api;
  }

  List<NodeProcess> getNodes() {
    return cluster.getNodes();
  }

  List<URI> getUrls() {
    return cluster.getUrls();
  }

  FaultInjector getInjector() {
    return injector;
  }

  NodeProcess addNode(String machine) throws IOException {
    return cluster.addNode(machine);
  }

  /** Returns a client for an attempt of the default producer in run 0 that starts now. */
  AttemptClient createAttempt(String stream, int task, int number) {
    return new AttemptClient(
        api,
        new Transcript(),
        new Attempt(stream, "workflow", 0, task, number, UUID.randomUUID().toString()));
  }

  NodeProcess findLeader(String stream) {
    return await()
        .atMost(HttpApi.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(() -> ShardLeaders.findLeader(cluster, stream), Optional::isPresent)
        .orElseThrow();
  }

  /** Returns the node to which the leadership of the shard of {@code stream} always returns. */
  NodeProcess findPreferredLeader(String stream) {
    int nodeId =
        api.get("/v1/cluster")
            .getField("shards")
            .valueStream()
            .filter(shard -> StreamHash.hashName(stream) < shard.path("endHash").asLong())
            .findFirst()
            .orElseThrow()
            .path("voters")
            .path(0)
            .asInt();
    return getNodes().stream()
        .filter(node -> node.getInfo().id() == nodeId)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the number of lines with {@code text} in the logs of all nodes. */
  long countLogLines(String text) throws IOException {
    long count = 0;
    for (NodeProcess node : getNodes()) {
      count +=
          Files.readAllLines(node.getLogFile()).stream()
              .filter(line -> line.contains(text))
              .count();
    }
    return count;
  }

  /** Starts the dead nodes, and waits until all nodes are ready. */
  void startDeadNodes() {
    getNodes().stream().filter(node -> !node.isAlive()).forEach(NodeProcess::start);
    getNodes().forEach(LocalCluster::waitUntilReady);
  }

  void killAllNodes() {
    getNodes().forEach(node -> node.getProcess().destroyForcibly());
    getNodes().forEach(NodeProcess::kill);
  }

  Fault pauseNodes(List<NodeProcess> nodes) throws IOException {
    return injector.pauseMachines(getMachines(nodes));
  }

  /** Blocks the traffic between each of {@code nodes} and all other nodes, but not clients. */
  Fault isolateNodes(List<NodeProcess> nodes) {
    return injector.partitionMachines(getMachines(nodes), /* dropsInbound= */ true);
  }

  private static List<String> getMachines(List<NodeProcess> nodes) {
    return nodes.stream().map(node -> node.getInfo().machine()).toList();
  }

  /** Copies the data directory of a running node during a pause, like a volume snapshot. */
  void backUpDisk(NodeProcess node) throws IOException {
    Fault pause = pauseNodes(List.of(node));
    copyDirectory(node.getDataDirectory(), getBackupDirectory(node));
    pause.close();
  }

  /** Kills {@code node} and empties its data directory. */
  static void eraseDisk(NodeProcess node) throws IOException {
    node.kill();
    MoreFiles.deleteDirectoryContents(
        node.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Kills {@code node} and restores the copy that {@link #backUpDisk} made. */
  static void rollBackDisk(NodeProcess node) throws IOException {
    eraseDisk(node);
    Files.delete(node.getDataDirectory());
    Files.move(getBackupDirectory(node), node.getDataDirectory());
  }

  /** Damages the records of a stopped node, and returns whether any file had {@code text}. */
  static boolean replaceInChunkFiles(NodeProcess node, String text, String replacement)
      throws IOException {
    boolean found = false;
    for (Path path : listPaths(node.getDataDirectory())) {
      if (path.toString().endsWith(".chunks")) {
        String contents = Files.readString(path, ISO_8859_1);
        found |= contents.contains(text);
        Files.writeString(path, contents.replace(text, replacement), ISO_8859_1);
      }
    }
    return found;
  }

  private static Path getBackupDirectory(NodeProcess node) {
    return Path.of(node.getDataDirectory() + ".backup");
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    for (Path path : listPaths(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }

  static List<Path> listPaths(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.toList();
    }
  }

  /**
   * Returns each match of {@code pattern}, once per node whose data directory contains it. All
   * nodes must be running; they are paused meanwhile so that no data moves between files.
   */
  Multiset<String> searchDisks(Pattern pattern) throws IOException {
    Multiset<String> matches = HashMultiset.create();
    Fault pause = pauseNodes(getNodes());
    for (NodeProcess node : getNodes()) {
      Set<String> nodeMatches = new HashSet<>();
      for (Path path : listPaths(node.getDataDirectory())) {
        if (Files.isRegularFile(path)) {
          pattern
              .matcher(Files.readString(path, ISO_8859_1))
              .results()
              .forEach(match -> nodeMatches.add(match.group()));
        }
      }
      matches.addAll(nodeMatches);
    }
    pause.close();
    return matches;
  }

  @Override
  public void close() {
    killAllNodes();
  }
}
