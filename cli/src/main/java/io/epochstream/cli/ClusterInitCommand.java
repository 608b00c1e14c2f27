package io.epochstream.cli;

import static com.google.common.base.Preconditions.checkState;
import static io.epochstream.server.option.OptionPaths.checkWritableDirectory;

import io.epochstream.server.node.FoundingRequest;
import io.epochstream.server.node.RestoreOptions;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FileDisk;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Marks one data directory as the founder of a new cluster. */
@Command(
    name = "init",
    description =
        "Prepare the empty data directory of a new cluster's first node. Run it on one node only; the others start with --join.")
final class ClusterInitCommand implements Runnable {
  @Option(names = "--data-dir", description = "Directory for the node's data.")
  Path dataDirectory = Path.of("epochstream-data");

  @Option(names = "--replication-factor", description = "Replicas per shard: 1, 3 or 5.")
  int replicationFactor = 3;

  @Option(
      names = "--nodes",
      description = "Nodes to wait for before the cluster forms. Default: the replication factor.")
  @Nullable Integer nodeCount;

  @Option(
      names = "--from",
      paramLabel = "URL",
      description =
          "Restore the continuous backup at this URL, which all first nodes must be able to read.")
  @Nullable String backupUrl;

  @Mixin RestoreOptions restore = new RestoreOptions();

  @Override
  public void run() {
    FoundingRequest request =
        new FoundingRequest(nodeCount != null ? nodeCount : replicationFactor, replicationFactor);
    restore.checkValues("--from", backupUrl);
    checkWritableDirectory("--data-dir", dataDirectory);
    Disk disk = new FileDisk(dataDirectory);
    checkState(
        disk.listFiles().stream().allMatch("lock"::equals),
        "--data-dir %s is not empty; use an empty directory, or start its node with 'epochstream server'",
        dataDirectory);
    if (backupUrl != null) {
      request = request.withState(restore.planRestore(backupUrl));
    }
    request.writeTo(disk);
    System.out.printf(
        "Initialized %s. Start its server; the cluster forms once it has %d nodes on %d machines.%n",
        dataDirectory, request.nodeCount(), replicationFactor);
  }
}
