package io.epochstream.controller.rebuild;

import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LostLog;
import io.epochstream.runtime.Cancellable;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the groups that a declared restore cannot continue, because their replicas moved between
 * the snapshots: one snapshot proves a later membership, and only earlier ones have a state. The
 * restore has already given up the later writes. It runs while a local replica has yet to recover
 * from the restore. Owned by the shard loop.
 */
public final class RestoreCompleter {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreCompleter.class);
  private static final long MIN_DELAY_NANOS = 500_000_000;
  private static final long REFUSAL_DELAY_NANOS = 10_000_000_000L;

  /** Each round asks all nodes, and many may run rounds. */
  private static final long DELAY_NANOS_PER_NODE = 10_000_000;

  /** The restored cluster's own backup has nothing of a shard that has not had a leader. */
  private static final RebuildRequest REQUEST =
      new RebuildRequest(
          List.of(),
          /* acceptsDataLoss= */ true,
          /* allowsMinority= */ false,
          /* keepsDamagedShards= */ false,
          /* acceptsUnstampedSegments= */ false,
          /* ignoresBackup= */ true,
          List.of());

  private final ControlContext context;
  private final LostLog lostLog;
  private final Consumer<Rebuild.Group> controllerCreator;
  private Cancellable timer = () -> {};
  private boolean closed;

  /** {@code controllerCreator} is that of a {@link RebuildRound}. */
  public RestoreCompleter(
      ControlContext context, LostLog lostLog, Consumer<Rebuild.Group> controllerCreator) {
    this.context = context;
    this.lostLog = lostLog;
    this.controllerCreator = controllerCreator;
    scheduleCheck(MIN_DELAY_NANOS);
  }

  public void close() {
    closed = true;
    timer.cancel();
  }

  private void scheduleCheck(long minDelayNanos) {
    if (!closed && !listRestoredReplicas().isEmpty()) {
      long maxDelayNanos = minDelayNanos + context.map().getNodes().size() * DELAY_NANOS_PER_NODE;
      timer =
          context
              .loop()
              .schedule(
                  context.loop().getRandom().nextLong(minDelayNanos, maxDelayNanos),
                  this::checkReplicas);
    }
  }

  private void checkReplicas() {
    if (listRestoredReplicas().stream()
        .noneMatch(
            status ->
                status.role() == GroupStatus.Role.SEALED || !status.lostNodeIds().isEmpty())) {
      scheduleCheck(MIN_DELAY_NANOS);
      return;
    }
    new RebuildRound(
            context,
            REQUEST,
            BackupSourceFinder.NONE,
            BackupSourceChecker.NONE,
            controllerCreator,
            this::handleReport)
        .startIf(ClusterSurvey::hasOnlyRestoredFailures);
  }

  private void handleReport(RebuildReport report) {
    if (report.state() == RebuildReport.State.REFUSED) {
      LOG.warn("The restore cannot rebuild its failed shards: {}", report.detail());
    }
    report
        .ranges()
        .forEach(
            range ->
                LOG.warn(
                    "The restore has rebuilt shard {} from index {}, because its replicas moved between the snapshots",
                    range.shardId(),
                    range.source().last().index()));
    scheduleCheck(
        report.state() == RebuildReport.State.REFUSED ? REFUSAL_DELAY_NANOS : MIN_DELAY_NANOS);
  }

  private List<GroupStatus> listRestoredReplicas() {
    return context.replication().getGroupStatuses().stream()
        .filter(
            status ->
                lostLog.getLoss(status.shardId()).cause() == LogLoss.Cause.RESTORED
                    && context.map().findShard(status.shardId()) != null)
        .toList();
  }
}
