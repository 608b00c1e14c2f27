package io.epochstream.tools;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.server.node.OptionRanges.checkAtLeast;
import static io.epochstream.server.node.OptionRanges.checkBetween;
import static io.epochstream.server.option.OptionPaths.checkWritableDirectory;

import com.google.common.collect.ImmutableList;
import io.epochstream.cli.ExternalCommand;
import io.epochstream.client.cluster.NodeUrl;
import io.epochstream.server.node.CopyDetector;
import io.epochstream.server.node.RestoreOptions;
import io.epochstream.server.node.RestoreRequest;
import io.epochstream.server.node.RestoredState;
import io.epochstream.storage.FileDisk;
import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.LocalClusterSettings;
import io.epochstream.testkit.cluster.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a loopback cluster in the foreground. */
@Command(name = "dev", description = ExternalCommand.Dev.DESCRIPTION)
final class DevCommand implements Callable<Integer> {
  private static final String READY_MESSAGE = "The cluster is ready. Press Ctrl-C to stop it.";

  @Option(names = "--nodes", description = "Number of nodes.")
  int nodeCount = 3;

  @Option(
      names = "--machines",
      description =
          "Number of machines that the nodes are spread over. Default: 3, or the number of nodes if lower.")
  @Nullable Integer machineCount;

  @Option(
      names = "--replication-factor",
      description = "Replicas per shard. Default: 3, or 1 with fewer than 3 machines.")
  @Nullable Integer replicationFactor;

  @Option(
      names = "--port",
      description = "Port of the first node; the others follow it. 0 selects free ports.")
  int port = NodeUrl.DEFAULT_PORT;

  @Option(
      names = "--data-dir",
      description = "Directory for the nodes' data, their logs and cluster.json.")
  Path dataDirectory = Path.of("epochstream-data");

  @Option(
      names = "--temporal-address",
      paramLabel = "HOST:PORT",
      description = "Also run a resolver for the Temporal server at this address.")
  @Nullable String temporalAddress;

  @Option(
      names = "--namespace",
      paramLabel = "NAME",
      description = "The resolver's Temporal namespace. Default: default.")
  @Nullable String namespace;

  @Option(
      names = "--stream-prefix",
      paramLabel = "PREFIX",
      description = "The resolver's stream prefix, which the workers put before a workflow id.")
  @Nullable String streamPrefix;

  @Option(
      names = "--restore-from",
      paramLabel = "URL",
      description = "Found the cluster from the continuous backup at this URL.")
  @Nullable String backupUrl;

  @Option(
      names = "--no-object-store",
      description = "Do not back up to the directory 'objects' in --data-dir.")
  boolean omitsObjectStore;

  @Mixin RestoreOptions restore = new RestoreOptions();

  @Parameters(paramLabel = "SERVER_OPTIONS", description = "Options for every node, after '--'.")
  List<String> serverOptions = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkArgument(
        serverOptions.stream().noneMatch(option -> option.startsWith("--tls-")),
        "dev does not support TLS; start the nodes with 'epochstream server'");
    int machines = machineCount != null ? machineCount : Math.min(3, nodeCount);
    int replicas = replicationFactor != null ? replicationFactor : (machines < 3 ? 1 : 3);
    checkAtLeast("--nodes", nodeCount, 1);
    checkArgument(
        machines >= 1 && machines <= nodeCount,
        "--machines is %s, but must be between 1 and --nodes, %s",
        machines,
        nodeCount);
    checkArgument(
        replicas >= 1 && replicas <= machines,
        "--replication-factor is %s, but must be between 1 and --machines, %s",
        replicas,
        machines);
    checkBetween("--port", port, 0, 65_536L - nodeCount);
    checkArgument(
        temporalAddress != null || (namespace == null && streamPrefix == null),
        "--namespace and --stream-prefix need --temporal-address");
    restore.checkValues("--restore-from", backupUrl);
    checkWritableDirectory("--data-dir", dataDirectory);
    RestoredState state = backupUrl == null ? RestoredState.EMPTY : restore.planRestore(backupUrl);
    checkNotUnmarkedCopy();
    LocalClusterSettings settings =
        LocalClusterSettings.of(dataDirectory)
            .withTopology(nodeCount, machines, replicas)
            .withFirstPort(port)
            .withOptions(List.of(), addEmbeddedStore(serverOptions));
    try (LocalCluster cluster = LocalCluster.start(settings, state)) {
      for (NodeProcess node : cluster.getNodes()) {
        System.out.printf(
            "node %d  %s  pid %d  log %s%n",
            node.getInfo().id(), node.getUrl(), node.getProcess().pid(), node.getLogFile());
      }
      if (temporalAddress != null) {
        runResolver(cluster);
      } else {
        System.out.println(READY_MESSAGE);
      }
      Thread.currentThread().join();
    }
    return 0;
  }

  /** Nodes that all run on copies would wait for {@code cluster restore} until the timeout. */
  private void checkNotUnmarkedCopy() throws IOException {
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      Path directory = dataDirectory.resolve("node-" + nodeId);
      if (!CopyDetector.isCopy(directory) || RestoreRequest.existsOn(new FileDisk(directory))) {
        return;
      }
    }
    throw new IllegalArgumentException(
        "--data-dir %s is a copy, which may lack later writes. Run 'epochstream cluster restore --data-dir %s' for each node N, with --move if the copy is current"
            .formatted(dataDirectory, dataDirectory.resolve("node-N")));
  }

  /** Supplies a directory as the object store, unless {@code options} may name another one. */
  private List<String> addEmbeddedStore(List<String> options) throws IOException {
    if (omitsObjectStore
        || options.stream().anyMatch(option -> option.matches("--(object-store|config)(=.*)?"))
        || Stream.of("EPOCHSTREAM_OBJECT_STORE", "EPOCHSTREAM_CONFIG")
            .anyMatch(System.getenv()::containsKey)) {
      return options;
    }
    EmbeddedObjectStore store = EmbeddedObjectStore.selectIn(dataDirectory, nodeCount);
    System.out.println("object store  " + store.url());
    return ImmutableList.<String>builder()
        .addAll(options)
        .addAll(store.listServerOptions())
        .build();
  }

  private void runResolver(LocalCluster cluster) throws IOException, InterruptedException {
    String urls =
        cluster.getNodes().stream()
            .map(node -> node.getUrl().toString())
            .collect(Collectors.joining(","));
    List<String> options =
        new ArrayList<>(List.of("--url=" + urls, "--temporal-address=" + temporalAddress));
    if (namespace != null) {
      options.add("--namespace=" + namespace);
    }
    if (streamPrefix != null) {
      options.add("--stream-prefix=" + streamPrefix);
    }
    Path logFile = dataDirectory.resolve("resolver.log");
    try (ResolverProcess resolver = new ResolverProcess(options, logFile)) {
      System.out.printf(
          "resolver  %s  pid %d  log %s%n", temporalAddress, resolver.getPid(), logFile);
      System.out.println(READY_MESSAGE);
      resolver.awaitExit();
    }
  }
}
