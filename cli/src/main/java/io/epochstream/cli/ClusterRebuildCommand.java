package io.epochstream.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Joiner;
import com.google.common.base.Stopwatch;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.rebuild.RebuildReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Repeats the rounds of a rebuild until it has finished. */
@Command(
    name = "rebuild",
    description =
        "Replace the shards, and the controller, that cannot continue because nodes are lost or damaged. The other shards keep serving. Without --accept-data-loss, only report.")
final class ClusterRebuildCommand implements Callable<Integer> {
  private static final long POLL_INTERVAL_MS = 500;
  private static final Duration RESEND_TIMEOUT = Duration.ofSeconds(10);

  /** A node in which the rebuild finds damage restarts, and does not answer meanwhile. */
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(15);

  @Mixin ClientOptions options = new ClientOptions();

  @Option(
      names = "--lost-nodes",
      split = ",",
      paramLabel = "NODE_ID",
      description = "The members that will not answer. All others must run.")
  List<Integer> lostNodeIds = new ArrayList<>();

  @Option(
      names = "--accept-data-loss",
      description = "Rebuild. Writes that only lost nodes or damaged parts of files held are gone.")
  boolean acceptsDataLoss;

  @Option(
      names = "--without-majority",
      description =
          "Continue although half of the members or more are lost. Make sure that they do not run, and that nobody else rebuilds them.")
  boolean allowsMinority;

  @Option(
      names = "--keep-damaged-shards",
      description =
          "Prefer a later state that has lost stored records, even if an earlier, undamaged one loses less.")
  boolean keepsDamagedShards;

  @Option(
      names = "--accept-unstamped-segments",
      description =
          "Read damaged record files that do not name their node, such as those of release 0.1.0.")
  boolean acceptsUnstampedSegments;

  @Option(
      names = "--without-backup",
      description = "Use no state from the object store, for example because it is unreachable.")
  boolean ignoresBackup;

  @Option(
      names = "--discard-stopped-replicas",
      split = ",",
      paramLabel = "NODE_ID",
      description = "Delete these nodes' stopped replicas, with any writes that only they hold.")
  List<Integer> discardingNodeIds = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkArgument(
        acceptsDataLoss || discardingNodeIds.isEmpty(),
        "--discard-stopped-replicas needs --accept-data-loss");
    ClusterApi api = new ClusterApi(options);
    api.scaleChangeTimeout();
    String path =
        "/v1/cluster/rebuild?lostNodes=%s&acceptDataLoss=%b&withoutMajority=%b&keepDamagedShards=%b&acceptUnstampedSegments=%b&withoutBackup=%b&discardStoppedReplicas=%s"
            .formatted(
                Joiner.on(',').join(lostNodeIds),
                acceptsDataLoss,
                allowsMinority,
                keepsDamagedShards,
                acceptsUnstampedSegments,
                ignoresBackup,
                Joiner.on(',').join(discardingNodeIds));
    ObjectMapper mapper = new ObjectMapper();
    RebuildReport printed = null;
    while (true) {
      RebuildReport report =
          mapper.treeToValue(
              runRound(api, path, printed == null ? Duration.ZERO : RESTART_TIMEOUT),
              RebuildReport.class);
      if (!report.equals(printed)) {
        printReport(report);
      }
      if (report.state() != RebuildReport.State.IN_PROGRESS) {
        return 0;
      }
      printed = report;
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  /** Repeats a failed round until {@code retryTimeout} has elapsed. */
  private static JsonNode runRound(ClusterApi api, String path, Duration retryTimeout)
      throws IOException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      try {
        return ClusterCommand.sendChange(api, path, RESEND_TIMEOUT);
      } catch (IOException | ClusterApi.RefusedException e) {
        if (stopwatch.elapsed().compareTo(retryTimeout) >= 0) {
          throw e;
        }
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  private void printReport(RebuildReport report) {
    if (options.json) {
      options.printResult(report, "");
    } else {
      describeReport(report).forEach(line -> options.printResult(line, line));
    }
  }

  static List<String> describeReport(RebuildReport report) {
    List<String> lines = new ArrayList<>(report.notes());
    for (RebuildReport.RangeReport range : report.ranges()) {
      lines.add(describeRange(range));
      range
          .damagedStreams()
          .forEach(
              name ->
                  lines.add(
                      "  Stream %s has lost records, and reads of them fail. Trim or delete it"
                          .formatted(quoteName(name))));
    }
    if (report.state() == RebuildReport.State.PREVIEWED
        && report.ranges().stream().anyMatch(range -> !range.damagedStreams().isEmpty())) {
      lines.add(
          "If a record file is truncated and is certainly this node's, --accept-unstamped-segments may recover more.");
    }
    for (RebuildReport.StoppedReplica replica : report.stoppedReplicas()) {
      lines.add(
          "Node %d keeps a stopped replica of shard %d, which may hold writes that the cluster lacks. --discard-stopped-replicas %1$d deletes it"
              .formatted(replica.nodeId(), replica.shardId()));
    }
    lines.add(
        switch (report.state()) {
          case PREVIEWED ->
              report.ranges().isEmpty()
                  ? "No shard needs a rebuild."
                  : "Nothing was changed. Repeat with --accept-data-loss to rebuild.";
          case COMPLETE -> "Complete: every shard has a leader.";
          default -> "In progress: " + report.detail();
        });
    return lines;
  }

  private static String describeRange(RebuildReport.RangeReport range) {
    if (range.controller()) {
      return "Controller: rebuilt from the cluster maps, on nodes " + range.voters();
    }
    Rebuild.Source source = range.source();
    String origin =
        switch (source.kind()) {
          case REPLICA ->
              "from index %d of shard %d on node %d"
                  .formatted(source.last().index(), source.groupId(), source.nodeIds().get(0));
          case SALVAGE ->
              "from index %d of shard %d in the damaged files of node %d"
                  .formatted(source.last().index(), source.groupId(), source.nodeIds().get(0));
          case BACKUP ->
              "from index %d of shard %d in the backup"
                  .formatted(source.last().index(), source.groupId());
          case NONE -> "EMPTY, because no running node has a usable state of it";
        };
    return "%s (hashes %d to %d): rebuilt %s, on nodes %s. %s"
        .formatted(
            range.shardId() < 0 ? "Unknown shard" : "Shard " + range.shardId(),
            range.startHash(),
            range.endHash() - 1,
            origin,
            range.voters(),
            describeLoss(range));
  }

  private static String describeLoss(RebuildReport.RangeReport range) {
    if (range.lossless()) {
      return "Nothing is lost";
    }
    if (range.source().kind() == Rebuild.SourceKind.NONE) {
      return "All its streams are lost";
    }
    return (range.lastSeenIndex() > range.source().last().index()
            ? "The entries through index %d are lost".formatted(range.lastSeenIndex())
            : "Later writes may be lost")
        + ", so its open streams end with data-lost";
  }

  /** Returns a JSON string in ASCII, because the output's charset may lack other characters. */
  private static String quoteName(String name) {
    return new TextNode(name)
        .toString()
        .chars()
        .mapToObj(unit -> unit < 0x7F ? Character.toString(unit) : "\\u%04X".formatted(unit))
        .collect(Collectors.joining());
  }
}
