package io.epochstream.temporal;

import io.temporal.api.common.v1.WorkflowExecution;

/** Identifies a run within one Temporal cluster. An empty {@code runId} selects the latest run. */
record RunReference(String namespace, String workflowId, String runId) {
  RunReference(String namespace, WorkflowExecution execution) {
    this(namespace, execution.getWorkflowId(), execution.getRunId());
  }

  RunReference withRunId(String otherRunId) {
    return new RunReference(namespace, workflowId, otherRunId);
  }

  WorkflowExecution toExecution() {
    return WorkflowExecution.newBuilder().setWorkflowId(workflowId).setRunId(runId).build();
  }
}
