package io.epochstream.server.node;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.ControllerSettings;
import io.epochstream.controller.placement.PlannerSettings;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/**
 * The placement settings of one node. All nodes should have the same values, because any may lead
 * the controller.
 */
final class ClusterOptions {
  @Option(
      names = "--repair-delay-seconds",
      description = "How long a node is down before its replicas are rebuilt elsewhere.")
  long repairDelaySeconds = PlannerSettings.DEFAULTS.repairDelay().toSeconds();

  @Option(
      names = "--shards-per-node",
      description = "Shards split until there are this many for each node.")
  int shardsPerNode = PlannerSettings.DEFAULTS.shardsPerNode();

  @Option(names = "--split-bytes", description = "Stored size at which a shard splits.")
  long splitBytes = ControllerSettings.DEFAULTS.splitBytes();

  @Option(
      names = "--split-operations-per-second",
      description = "Write rate at which a shard splits.")
  long splitOperationsPerSecond = ControllerSettings.DEFAULTS.splitOperationsPerSecond();

  ControllerSettings createSettings(List<HostAndPort> seeds) {
    return new ControllerSettings(
        new PlannerSettings(
            shardsPerNode,
            Duration.ofSeconds(repairDelaySeconds),
            PlannerSettings.DEFAULTS.batchDelay()),
        ControllerSettings.DEFAULTS.reportInterval(),
        splitOperationsPerSecond,
        splitBytes,
        seeds);
  }
}
