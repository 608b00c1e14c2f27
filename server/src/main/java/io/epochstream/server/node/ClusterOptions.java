package io.epochstream.server.node;

import static io.epochstream.server.node.OptionRanges.checkAtLeast;
import static io.epochstream.server.node.OptionRanges.checkBetween;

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

  void checkValues() {
    checkAtLeast("--repair-delay-seconds", repairDelaySeconds, 0);
    checkBetween("--shards-per-node", shardsPerNode, 0, PlannerSettings.MAX_SHARDS_PER_NODE);
    checkAtLeast("--split-bytes", splitBytes, 1);
    checkAtLeast("--split-operations-per-second", splitOperationsPerSecond, 1);
  }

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
