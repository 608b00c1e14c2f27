package io.epochstream.temporal;

import io.epochstream.client.Outcome;
import io.epochstream.client.OutcomeSource;
import io.epochstream.protocol.AttemptInfo;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import java.util.Optional;

/**
 * Answers the questions of the client and the resolver about stored references.
 *
 * <p>Another Temporal cluster may have the same namespace and workflow id, so every answer rests on
 * a run id or a namespace id, which are unique.
 */
final class TemporalOutcomeSource implements OutcomeSource {
  /** The end reason of a chain whose last run Temporal has deleted. */
  static final String UNKNOWN_END_REASON = "unknown";

  /** The number of runs to follow before a list query skips the others. */
  private static final int MAX_RUNS_BEFORE_LIST = 16;

  private final HistoryReader history;

  /** {@code lastRun} is the last known run if Temporal has deleted the chain. */
  record ChainEnd(RunReference lastRun, String reason) {}

  TemporalOutcomeSource(HistoryReader history) {
    this.history = history;
  }

  @Override
  public Outcome getOutcome(AttemptInfo attempt) {
    return StoredReference.fromText(attempt.reference())
        .flatMap(
            stored ->
                HistoryReader.findRetained(
                    () -> new OutcomeReader(history).findOutcome(stored.run(), attempt)))
        .orElse(Outcome.UNKNOWN);
  }

  @Override
  public Optional<String> getEndReason(String stream, String reference) {
    return StoredReference.fromText(reference).flatMap(this::findChainEnd).map(ChainEnd::reason);
  }

  /** Returns empty unless the chain of {@code owner} has ended. */
  Optional<ChainEnd> findChainEnd(StoredReference owner) {
    WorkflowExecutionInfo last =
        HistoryReader.findRetained(() -> describeLastRun(owner)).orElse(null);
    if (last == null) {
      return holdsOnlyCopyOfNamespace(owner)
          ? Optional.of(new ChainEnd(owner.run(), UNKNOWN_END_REASON))
          : Optional.empty();
    }
    RunReference lastRun = owner.run().withRunId(last.getExecution().getRunId());
    return toEndReason(last.getStatus()).map(reason -> new ChainEnd(lastRun, reason));
  }

  static Optional<String> toEndReason(WorkflowExecutionStatus status) {
    return switch (status) {
      case WORKFLOW_EXECUTION_STATUS_COMPLETED -> Optional.of("completed");
      case WORKFLOW_EXECUTION_STATUS_FAILED -> Optional.of("failed");
      case WORKFLOW_EXECUTION_STATUS_CANCELED -> Optional.of("canceled");
      case WORKFLOW_EXECUTION_STATUS_TERMINATED -> Optional.of("terminated");
      case WORKFLOW_EXECUTION_STATUS_TIMED_OUT -> Optional.of("timed-out");
      default -> Optional.empty();
    };
  }

  /** Temporal starts a chain's next run in the transaction that closes its predecessor. */
  private WorkflowExecutionInfo describeLastRun(StoredReference owner) {
    String firstRunId =
        owner.firstRunId().isEmpty()
            ? history.getRunInfo(owner.run()).firstRunId()
            : owner.firstRunId();
    WorkflowExecutionInfo latest =
        history.describeRun(owner.run().withRunId("")).getWorkflowExecutionInfo();
    if (latest.getFirstRunId().equals(firstRunId)) {
      return latest;
    }
    return followRuns(owner.run(), MAX_RUNS_BEFORE_LIST)
        .or(() -> followLastListedRun(owner.run(), firstRunId))
        .or(() -> followRuns(owner.run(), Integer.MAX_VALUE))
        .orElseThrow();
  }

  /** The list may lag. A skipped run may have the only link to the reset run that it lacks. */
  private Optional<WorkflowExecutionInfo> followLastListedRun(RunReference run, String firstRunId) {
    return history
        .findLastListedRun(run, firstRunId)
        .flatMap(listedRun -> followRuns(listedRun, Integer.MAX_VALUE))
        .filter(
            last ->
                history
                    .findRunEnd(run.withRunId(last.getExecution().getRunId()))
                    .filter(RunEnd::isCausedByReset)
                    .isEmpty());
  }

  /**
   * Follows the runs of a chain whose workflow id a later chain has reused. Returns empty if there
   * are more than {@code maxRunCount}.
   */
  private Optional<WorkflowExecutionInfo> followRuns(RunReference knownRun, int maxRunCount) {
    RunReference run = knownRun;
    for (int runCount = 0; runCount < maxRunCount; runCount++) {
      DescribeWorkflowExecutionResponse description = history.describeRun(run);
      String resetRunId = description.getWorkflowExtendedInfo().getResetRunId();
      String nextRunId =
          resetRunId.isEmpty()
              ? history.findRunEnd(run).map(RunEnd::nextRunId).orElse("")
              : resetRunId;
      if (nextRunId.isEmpty()) {
        return Optional.of(description.getWorkflowExecutionInfo());
      }
      run = run.withRunId(nextRunId);
    }
    return Optional.empty();
  }

  /** Returns whether a run that this Temporal cluster lacks can exist in no other. */
  private boolean holdsOnlyCopyOfNamespace(StoredReference owner) {
    return HistoryReader.findRetained(() -> history.describeNamespace(owner.run().namespace()))
        .filter(namespace -> namespace.getNamespaceInfo().getId().equals(owner.namespaceId()))
        .filter(namespace -> namespace.getReplicationConfig().getClustersCount() <= 1)
        .isPresent();
  }
}
