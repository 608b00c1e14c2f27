package io.epochstream.cli;

import com.google.common.net.HostAndPort;
import io.epochstream.server.node.ClusterRelocation;
import io.epochstream.server.node.NodeIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prepares one data directory of a stopped cluster for a start at other addresses. */
@Command(
    name = "relocate",
    description =
        "Change the addresses in a stopped node's data directory, or in a restored backup. Run it on every node with the same --address values.")
final class ClusterRelocateCommand implements Callable<Integer> {
  @Option(names = "--data-dir", description = "Directory with the node's data.")
  Path dataDirectory = Path.of("epochstream-data");

  @Option(
      names = "--address",
      required = true,
      split = ",",
      paramLabel = "OLD=NEW",
      description = "A node's advertised HOST:PORT, and its replacement.")
  Map<HostAndPort, HostAndPort> newAddresses = new LinkedHashMap<>();

  @Option(
      names = "--allow-unknown-addresses",
      description = "Accept an OLD address of a node that joined while this node was down.")
  boolean allowsUnknownAddresses;

  @Override
  public Integer call() throws IOException {
    NodeIdentity identity =
        ClusterRelocation.relocateDirectory(dataDirectory, newAddresses, allowsUnknownAddresses);
    System.out.printf(
        "%s is now node %d of cluster %s. Start it with --advertise=%s --machine=%s%n",
        dataDirectory,
        identity.nodeId(),
        identity.clusterId(),
        identity.node().address(),
        identity.node().machine());
    return 0;
  }
}
