package io.epochstream.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import io.epochstream.controller.ClusterHealth.NodeHealth;
import io.epochstream.controller.ClusterStatus;
import io.epochstream.controller.ClusterStatus.NodeStatus;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.placement.DiskState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Administers the cluster. */
@Command(
    name = "cluster",
    description = "Create and administer a cluster.",
    subcommands = {
      ClusterInitCommand.class,
      ClusterRestoreCommand.class,
      ClusterRebuildCommand.class,
      ClusterUpgradeCommand.class
    })
final class ClusterCommand {
  private static final long POLL_INTERVAL_MS = 500;
  private static final int MAX_CHANGE_SEND_COUNT = 10;
  static final Duration CHANGE_RESEND_TIMEOUT = Duration.ofSeconds(10);

  record Progress(List<Integer> nodeIds, int remainingReplicaCount, boolean complete) {}

  @Command(
      name = "status",
      description = "Show the nodes, the shards' health and the changes in progress.")
  void printStatus(@Mixin ClientOptions options) throws IOException, InterruptedException {
    ClusterStatus status = new ClusterApi(options).fetchStatus();
    options.printResult(
        status,
        "Cluster %s: %d nodes, %d shards, %s"
            .formatted(
                status.clusterId(),
                status.nodes().size(),
                status.shards().size(),
                status.settled() ? "settled" : "not settled"));
    if (options.json) {
      return;
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        "Controller: nodes "
            + status.controllerNodeIds()
            + (status.controller() == null
                ? ", no leader"
                : ", led by node " + status.controller().nodeId())
            + (status.repairSuspended()
                ? "; repair is suspended because too many machines are down"
                : ""));
    lines.add(
        "Shards: %d changing, %d under-replicated, %d unavailable, %d out of disk space, %d unknown"
            .formatted(
                status.pendingShardCount(),
                status.underReplicatedShardCount(),
                status.unavailableShardCount(),
                status.storageFullShardCount(),
                status.unknownShardCount()));
    lines.add(describeFeatureLevel(status));
    lines.add(
        formatRow(
            "NODE",
            "ADDRESS",
            "MACHINE",
            "ZONE",
            "STATE",
            "HEALTH",
            "REPLICAS",
            "PLANNED",
            "LEADERS",
            "LEVELS"));
    for (NodeStatus node : status.nodes()) {
      lines.add(
          formatRow(
              node.id(),
              node.address(),
              node.machine(),
              node.zone(),
              node.state(),
              describeHealth(node),
              node.replicaCount(),
              node.plannedReplicaCount(),
              node.leaderCount(),
              Objects.toString(node.featureLevels(), "?")));
    }
    lines.forEach(line -> options.printResult(line, line));
  }

  private static String describeFeatureLevel(ClusterStatus status) {
    String text = "Feature level: " + status.featureLevel();
    if (status.targetFeatureLevel() > status.featureLevel()) {
      return text
          + "; the finalization of level %d is incomplete, so repeat 'epochstream cluster upgrade finalize'"
              .formatted(status.targetFeatureLevel());
    }
    boolean isUpgrading =
        status.nodes().stream()
            .map(NodeStatus::featureLevels)
            .anyMatch(levels -> levels != null && levels.highest() > status.featureLevel());
    return isUpgrading
        ? text + "; once all nodes are upgraded, run 'epochstream cluster upgrade finalize'"
        : text;
  }

  private static String describeHealth(NodeStatus node) {
    if (node.slow() && node.health() == NodeHealth.UP && node.diskState() == DiskState.OK) {
      return "slow";
    }
    String health =
        node.diskState() == DiskState.FULL
                || (node.diskState() == DiskState.LOW && node.health() == NodeHealth.UP)
            ? "disk-" + node.diskState()
            : node.health().name();
    return health.toLowerCase(Locale.ROOT);
  }

  private static String formatRow(Object... cells) {
    return "%-5s %-22s %-16s %-10s %-9s %-10s %8s %7s %7s %6s".formatted(cells);
  }

  @Command(name = "drain", description = "Move all replicas off nodes, which remain members.")
  void drainNodes(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "NODE_ID", arity = "1..*") List<Integer> nodeIds,
      @Option(names = "--cancel", description = "Let the nodes hold replicas again.")
          boolean cancel,
      @Option(names = "--no-wait", description = "Return once the request is accepted.")
          boolean noWait)
      throws IOException, InterruptedException {
    requestChange(options, cancel ? "activate" : "drain", nodeIds);
    if (!cancel && !noWait) {
      waitForNodes(
          options,
          nodeIds,
          EnumSet.of(NodeRecord.State.ACTIVE),
          node ->
              node.state() == NodeRecord.State.DRAINING
                  && node.replicaCount() + node.plannedReplicaCount() == 0);
    }
  }

  @Command(
      name = "remove",
      description = "Drain nodes, running or dead, and remove them permanently.")
  void removeNodes(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "NODE_ID", arity = "1..*") List<Integer> nodeIds,
      @Option(names = "--no-wait", description = "Return once the request is accepted.")
          boolean noWait)
      throws IOException, InterruptedException {
    requestChange(options, "remove", nodeIds);
    if (!noWait) {
      waitForNodes(
          options,
          nodeIds,
          EnumSet.of(NodeRecord.State.ACTIVE, NodeRecord.State.DRAINING),
          node -> false);
    }
  }

  private static void requestChange(ClientOptions options, String action, List<Integer> nodeIds)
      throws IOException, InterruptedException {
    String parameter = nodeIds.stream().map(String::valueOf).collect(Collectors.joining(","));
    JsonNode result =
        sendChange(
            new ClusterApi(options),
            "/v1/cluster/" + action + "?node=" + parameter,
            CHANGE_RESEND_TIMEOUT);
    Iterable<JsonNode> changes = result.isArray() ? result : List.of(result);
    for (JsonNode change : changes) {
      options.printResult(
          change, "Node " + change.path("nodeId") + " is " + change.path("state").asText());
    }
  }

  /**
   * Resends after a 503, with which a node answers at once during the controller's election, and
   * after a proxy's 502 or 504. A refusal after {@code resendTimeout} is final once each URL has
   * been tried.
   */
  static JsonNode sendChange(ClusterApi api, String path, Duration resendTimeout)
      throws IOException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (int sendCount = 1; ; sendCount++) {
      try {
        return api.sendRequest("POST", path);
      } catch (ClusterApi.RefusedException e) {
        boolean isRetryable = e.status >= 502 && e.status <= 504;
        if (!isRetryable && sendCount > 1) {
          throw new IOException("the result is unknown; the resent request got " + e.getMessage());
        }
        if (!isRetryable
            || sendCount == MAX_CHANGE_SEND_COUNT
            || (sendCount >= api.listUrls().size()
                && stopwatch.elapsed().compareTo(resendTimeout) >= 0)) {
          throw e;
        }
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  /**
   * Prints the progress until each of {@code nodeIds} has left the cluster or meets {@code
   * isComplete}.
   *
   * @param cancelingStates the states from which a node never completes the change
   */
  private static void waitForNodes(
      ClientOptions options,
      List<Integer> nodeIds,
      Set<NodeRecord.State> cancelingStates,
      Predicate<NodeStatus> isComplete)
      throws IOException, InterruptedException {
    ClusterApi api = new ClusterApi(options);
    Progress printed = null;
    while (printed == null || !printed.complete()) {
      Thread.sleep(POLL_INTERVAL_MS);
      ClusterStatus status = api.fetchStatus();
      List<NodeStatus> nodes =
          status.nodes().stream().filter(node -> nodeIds.contains(node.id())).toList();
      if (status.mapStale() && nodes.size() < nodeIds.stream().distinct().count()) {
        // The map may predate the join of a node that it lacks.
        continue;
      }
      for (NodeStatus node : nodes) {
        // A settled status has the controller's map, which includes the accepted change.
        if (status.settled() && !status.mapStale() && cancelingStates.contains(node.state())) {
          throw new IOException(
              "the change was canceled: node " + node.id() + " is " + node.state());
        }
      }
      Progress progress =
          new Progress(
              nodeIds,
              nodes.stream().mapToInt(NodeStatus::replicaCount).sum(),
              nodes.stream().allMatch(isComplete));
      if (!progress.equals(printed)) {
        options.printResult(
            progress,
            progress.complete()
                ? "Complete"
                : progress.remainingReplicaCount() + " replicas remain");
      }
      printed = progress;
    }
  }
}
