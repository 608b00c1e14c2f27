package io.epochstream.resolver.temporal.history;

import io.temporal.api.common.v1.WorkflowExecution;

/** Identifies a run within one namespace. An empty {@code runId} selects the latest run. */
public record Run(String workflowId, String runId) {
  public static Run fromExecution(WorkflowExecution execution) {
    return new Run(execution.getWorkflowId(), execution.getRunId());
  }

  public Run withRunId(String otherRunId) {
    return new Run(workflowId, otherRunId);
  }

  WorkflowExecution toExecution() {
    return WorkflowExecution.newBuilder().setWorkflowId(workflowId).setRunId(runId).build();
  }
}
