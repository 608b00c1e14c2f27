package io.epochstream.server.salvage;

import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.network.NodeSurvey;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.runtime.Cancellable;
import io.epochstream.server.backup.BackupEnvironment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs at most one {@link Salvage}, and keeps it while a rebuild asks for it or reads it. Owned by
 * the shard loop.
 */
public final class SalvageRunner {
  private static final long IDLE_TIMEOUT_NANOS = 60_000_000_000L;

  private final SalvageEnvironment environment;
  private final BackupEnvironment backup;
  private @Nullable Salvage salvage;

  /** Whether a rebuild has asked for a salvage within {@link #IDLE_TIMEOUT_NANOS}, or reads it. */
  private boolean isRebuilding;

  private boolean closing;
  private int readerCount;
  private Cancellable idleTimer = () -> {};

  public SalvageRunner(SalvageEnvironment environment, BackupRestorer restorer) {
    backup = restorer.backup;
    this.environment = environment;
  }

  /**
   * Starts the salvage for these arguments unless it exists, and returns its progress. A failure is
   * returned once.
   */
  public NodeSurvey.Salvage pollSalvage(NodeSurvey.Task task, List<ShardRoute> replicaRoutes) {
    isRebuilding = true;
    restartIdleTimer();
    if (salvage != null && salvage.matches(task, replicaRoutes)) {
      NodeSurvey.Salvage report = salvage.pollReport(task.backups());
      if (report.state() == NodeSurvey.SalvageState.FAILED) {
        closeSalvage();
      }
      return report;
    }
    closeSalvage();
    if (salvage == null && !closing) {
      salvage = new Salvage(environment, backup, task, replicaRoutes);
      salvage.start();
    }
    return NodeSurvey.Salvage.RUNNING;
  }

  /**
   * Starts to replay this node's log for the running shard {@code route}, unless a rebuild needs
   * the temporary files. Returns null until the replay has ended, and no state if it has failed.
   */
  public @Nullable List<Salvage.Rows> pollLogReplay(ShardRoute route, CommitHistory history) {
    if (isRebuilding) {
      return null;
    }
    restartIdleTimer();
    NodeSurvey.Task task =
        new NodeSurvey.Task(
            NodeSurvey.Action.INSPECT,
            List.of(route),
            List.of(environment.context().nodeId()),
            0,
            /* acceptsUnstampedSegments= */ false,
            List.of(),
            List.of(),
            /* defersQuarantine= */ false);
    if (salvage != null && salvage.matches(task, List.of())) {
      return switch (salvage.pollReport(List.of()).state()) {
        case RUNNING -> null;
        case FINISHED -> salvage.listRows(route.id(), history);
        case FAILED -> List.of();
      };
    }
    closeSalvage();
    if (salvage == null && !closing) {
      salvage = new Salvage(environment, backup, task, List.of());
      salvage.startLogReplay();
    }
    return null;
  }

  /** Returns whether the last result of {@link #pollLogReplay} is that of a failure. */
  public boolean hasLogReplayFailed() {
    return salvage != null
        && salvage.pollReport(List.of()).state() == NodeSurvey.SalvageState.FAILED;
  }

  /** Deletes the result of {@link #pollLogReplay}, so that the next one has the later entries. */
  public void closeLogReplay() {
    if (!isRebuilding) {
      closeSalvage();
    }
  }

  /** See {@link Salvage#findRows}. */
  public Salvage.@Nullable Rows findRows(Rebuild.Group group) {
    return salvage == null ? null : salvage.findRows(group);
  }

  /** Keeps the results of {@link #findRows} open until the returned task runs. */
  public Runnable retainRows() {
    readerCount++;
    return () -> {
      readerCount--;
      restartIdleTimer();
    };
  }

  private void restartIdleTimer() {
    idleTimer.cancel();
    idleTimer =
        environment
            .context()
            .loop()
            .schedule(
                IDLE_TIMEOUT_NANOS,
                () -> {
                  isRebuilding &= readerCount > 0;
                  closeSalvage();
                });
  }

  private void closeSalvage() {
    Salvage closed = salvage;
    if (closed != null && readerCount == 0) {
      salvage = null;
      closing = true;
      closed.close(() -> closing = false);
    }
  }
}
