package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.controller.rebuild.RebuildRequest;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs {@code cluster rebuild} on a simulated cluster, as the command does. */
final class SimulatedOperator {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(300);
  private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(10);

  private final SimulatedCluster cluster;

  SimulatedOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns a request that accepts data loss, with a majority of the nodes or without. */
  static RebuildRequest createRequest(List<Integer> lostNodeIds, List<Integer> discardingNodeIds) {
    return new RebuildRequest(
        lostNodeIds,
        /* acceptsDataLoss= */ true,
        /* allowsMinority= */ true,
        /* keepsDamagedShards= */ false,
        /* acceptsUnstampedSegments= */ false,
        /* ignoresBackup= */ false,
        discardingNodeIds);
  }

  /** Returns a refusal if {@code node} does not answer. */
  RebuildReport runRound(SimulatedNode node, RebuildRequest request) {
    List<RebuildReport> reports = new ArrayList<>();
    SimulatedProcess process = node.getProcess();
    if (node.findMap() != null) {
      node.runOnControlPlane(control -> control.runRebuildRound(request, reports::add));
      var unused = cluster.runUntil(() -> !reports.isEmpty() || !process.isAlive(), ROUND_TIMEOUT);
    }
    RebuildReport report =
        reports.isEmpty()
            ? RebuildReport.of(RebuildReport.State.REFUSED, "no answer")
            : reports.get(0);
    cluster.trace.printEvent(report);
    cluster.runFor(POLL_INTERVAL);
    return report;
  }

  /**
   * Repeats rounds until the rebuild has ended, and returns the last report with the ranges and
   * notes of all.
   */
  RebuildReport runRebuild(SimulatedNode node, RebuildRequest request) {
    List<RebuildReport.RangeReport> ranges = new ArrayList<>();
    List<String> notes = new ArrayList<>();
    long deadlineNanos =
        cluster.scheduler.getNowNanos() + SimulatedCluster.PROGRESS_TIMEOUT.toNanos();
    while (true) {
      RebuildReport report = runRound(node, request);
      ranges.addAll(report.ranges());
      notes.addAll(report.notes());
      if (report.state() != RebuildReport.State.IN_PROGRESS) {
        return new RebuildReport(
            report.state(), report.detail(), ranges, report.stoppedReplicas(), notes);
      }
      checkState(
          cluster.scheduler.getNowNanos() < deadlineNanos,
          "no progress: %s\n%s",
          report,
          cluster.describeReplicas());
    }
  }
}
