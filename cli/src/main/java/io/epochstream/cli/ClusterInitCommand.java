package io.epochstream.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.server.node.CommandLines;
import io.epochstream.server.node.InitialPlacement;
import io.epochstream.server.node.NodeIdentity;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FileDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prepares the data directory of one founding node. */
@Command(
    name = "init",
    description =
        "Prepare an empty data directory for a new cluster. Run it once for each node, with the same --cluster-id and --member list.")
final class ClusterInitCommand implements Runnable {
  @Option(names = "--data-dir", description = "Directory for the node's data.")
  Path dataDirectory = Path.of("epochstream-data");

  @Option(
      names = "--cluster-id",
      required = true,
      description = "A name that no other cluster has.")
  String clusterId = "";

  @Option(
      names = "--member",
      required = true,
      paramLabel = "HOST:PORT[,MACHINE[,ZONE]]",
      description = "A node. MACHINE defaults to HOST.")
  List<String> members = new ArrayList<>();

  @Option(
      names = "--node-id",
      required = true,
      description = "This node's position among the members, from 1.")
  int nodeId;

  @Option(names = "--replication-factor", description = "Replicas per shard.")
  int replicationFactor = 3;

  @Override
  public void run() {
    checkArgument(
        nodeId >= 1 && nodeId <= members.size(),
        "--node-id is %s, but must be between 1 and %s",
        nodeId,
        members.size());
    List<NodeInfo> nodes = new ArrayList<>();
    for (String member : members) {
      List<String> parts = Splitter.on(',').limit(3).splitToList(member);
      HostAndPort address = CommandLines.parseAddress(parts.get(0));
      nodes.add(
          new NodeInfo(
              nodes.size() + 1,
              address,
              parts.size() > 1 ? parts.get(1) : address.getHost(),
              parts.size() > 2 ? parts.get(2) : ""));
    }
    RoutingTable table =
        InitialPlacement.createRoutingTable(
            clusterId,
            nodes,
            replicationFactor,
            nodes.size() * InitialPlacement.DEFAULT_SHARDS_PER_NODE);
    Disk disk = new FileDisk(dataDirectory);
    checkState(
        disk.listFiles().stream().allMatch("lock"::equals), "%s is not empty", dataDirectory);
    new NodeIdentity(nodeId, table, true).writeTo(disk);
    System.out.printf(
        "Initialized node %d (%s) of cluster %s in %s%n",
        nodeId, nodes.get(nodeId - 1).address(), clusterId, dataDirectory);
  }
}
