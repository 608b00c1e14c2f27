package io.epochstream.temporal;

import io.epochstream.resolver.temporal.format.RunScope;
import io.temporal.api.common.v1.Payload;
import io.temporal.workflow.WorkflowInfo;
import java.util.Map;

/** What the completions of a run's workflow tasks need from its first event. */
record WorkflowRun(RunScope scope, boolean hasCronSchedule, boolean hasRetryPolicy) {
  static WorkflowRun fromInfo(
      WorkflowInfo info, Map<String, Payload> header, boolean separateChildStreams) {
    var start =
        new RunScope.RunStart(
            info.getWorkflowId(),
            info.getRunId(),
            info.getOriginalExecutionRunId(),
            info.getContinuedExecutionRunId().orElse(""),
            info.getParentRunId().filter(runId -> !runId.isEmpty()).isPresent(),
            info.getRunStartedTimestampMillis(),
            info.getFirstExecutionRunId(),
            info.getAttempt(),
            header);
    return new WorkflowRun(
        RunScope.computeForRun(start, separateChildStreams),
        !info.getCronSchedule().isEmpty(),
        info.getRetryOptions() != null);
  }

  /** Returns whether Temporal may start another run after an end with {@code reason}. */
  boolean mayHaveSuccessor(String reason) {
    return hasCronSchedule || (hasRetryPolicy && reason.equals("failed"));
  }
}
