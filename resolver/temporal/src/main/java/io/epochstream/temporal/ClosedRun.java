package io.epochstream.temporal;

import io.epochstream.protocol.StreamInfo;
import io.epochstream.resolver.EndedWorkflow;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An item of Temporal's list of closed workflows. The list omits the first run id, which is part of
 * the stream name of a later execution.
 */
record ClosedRun(
    HistoryReader history,
    RunReference run,
    String baseName,
    WorkflowExecutionStatus status,
    long endedAtMs)
    implements EndedWorkflow {
  @Override
  public List<String> streams() {
    return listNames(run.runId(), 2);
  }

  /**
   * Spends no urgent request on a workflow that a worker ended, if its id shows no sign of a
   * stream.
   */
  @Override
  public boolean needsLookup(List<StreamInfo> existing) {
    if (existing.isEmpty()) {
      return status == WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED
          || status == WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TIMED_OUT;
    }
    return existing.stream()
        .flatMap(stream -> StoredReference.fromText(stream.reference()).stream())
        .noneMatch(owner -> owner.run().equals(run) || owner.firstRunId().equals(run.runId()));
  }

  /** The worker may have died before the close, and the id's first stream may be deleted. */
  @Override
  public boolean needsBackgroundLookup() {
    return true;
  }

  @Override
  public List<String> lookUpStreams() {
    return history
        .findRunInfo(run)
        .map(
            info ->
                info.firstRunId().equals(run.runId())
                    ? streams()
                    : listNames(info.firstRunId(), CandidateSearch.LATER_RUN_LOOKAHEAD))
        .orElse(List.of());
  }

  private List<String> listNames(String firstRunId, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> CandidateSearch.formatName(baseName, firstRunId, index))
        .toList();
  }
}
