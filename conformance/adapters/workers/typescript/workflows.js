import * as workflow from "@temporalio/workflow";

const WORKFLOW_TASK_TIMEOUT_MS = 2_000;
const RETRY_POLICY = { initialInterval: 50, backoffCoefficient: 1 };

const operations = {
  activity: (step) =>
    workflow.scheduleActivity("writeRecords", [step], {
      taskQueue: step.taskQueue,
      startToCloseTimeout: step.timeoutMs,
      retry: RETRY_POLICY,
      cancellationType: "TRY_CANCEL",
    }),
  localActivity: ({ durationMs }) =>
    workflow.scheduleLocalActivity("sleep", [durationMs], { startToCloseTimeout: 60_000 }),
  sleep: ({ durationMs }) => workflow.sleep(durationMs),
  parallel: ({ branches }) => Promise.all(branches.map(runSteps)),
  async cancel({ afterMs, steps }) {
    const scope = new workflow.CancellationScope();
    const result = scope
      .run(() => runSteps(steps))
      .catch((error) => workflow.isCancellation(error) || Promise.reject(error));
    await workflow.sleep(afterMs);
    scope.cancel();
    await result;
  },
  child: ({ taskQueue, steps, isAbandoned, isUnawaited, maximumAttempts }) =>
    (isAbandoned || isUnawaited ? workflow.startChild : workflow.executeChild)("runSteps", {
      args: [steps],
      taskQueue,
      workflowTaskTimeout: WORKFLOW_TASK_TIMEOUT_MS,
      parentClosePolicy: isAbandoned ? "ABANDON" : "TERMINATE",
      retry: maximumAttempts > 1 ? { ...RETRY_POLICY, maximumAttempts } : undefined,
    }),
  continueAsNew: ({ taskQueue, steps }) =>
    workflow.makeContinueAsNewFunc({ taskQueue, workflowTaskTimeout: WORKFLOW_TASK_TIMEOUT_MS })(steps),
  fail({ failureCount }) {
    if (workflow.workflowInfo().attempt <= failureCount) {
      throw workflow.ApplicationFailure.retryable("injected workflow failure");
    }
  },
};

export async function runSteps(steps) {
  for (const step of steps) {
    await operations[step.operation](step);
  }
}
