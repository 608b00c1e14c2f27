import { Context } from "@temporalio/activity";
import { type Client, WorkflowNotFoundError } from "@temporalio/client";
import { type EarlierRun, STOP_MEMO, type StopMemo } from "../workflow/protocol.js";

/** An activity. Returns whether the answer was stopped in the retried run `runId`, or in an earlier attempt. */
export async function wasAnswerStopped({ answerId, runId }: EarlierRun): Promise<boolean> {
  const { client, info } = Context.current();
  const { workflowId } = info.workflowExecution!;
  try {
    // A retry that failed before `runAnswer` has no memo.
    for (let id = runId; id !== ""; id = await findRetriedRunId(client, workflowId, id)) {
      const { memo } = await client.workflow.getHandle(workflowId, id).describe();
      const stop = memo?.[STOP_MEMO] as StopMemo | undefined;
      if (stop?.answerId === answerId) {
        return stop.isStopped;
      }
    }
  } catch (error) {
    // Temporal has deleted the run.
    if (!(error instanceof WorkflowNotFoundError)) {
      throw error;
    }
  }
  return false;
}

/** Returns an empty id unless the run `runId` is a retry. */
async function findRetriedRunId(client: Client, workflowId: string, runId: string): Promise<string> {
  const { history } = await client.workflowService.getWorkflowExecutionHistory({
    ...{ namespace: client.options.namespace, execution: { workflowId, runId } },
    ...{ maximumPageSize: 1, skipArchival: true },
  });
  const { attempt, continuedExecutionRunId } = history!.events![0]!.workflowExecutionStartedEventAttributes!;
  return attempt! > 1 ? continuedExecutionRunId! : "";
}
