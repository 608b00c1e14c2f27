// The part of the plugin that runs in the workflow sandbox.
import type { Payload } from "@temporalio/common";
import type { coresdk } from "@temporalio/proto";
import { proxySinks, type Sinks, workflowInfo, type WorkflowInterceptors } from "@temporalio/workflow";
import { awaitedScopeInterceptor } from "./awaited-scopes.js";
import { encodePosition, POSITION_HEADER } from "./position.js";
import {
  computeRunScope,
  createChildScope,
  encodeScope,
  OWNER_PRODUCER,
  type Scope,
  SCOPE_HEADER,
} from "./scope.js";

type Command = coresdk.workflow_commands.IWorkflowCommand;

const CANCELLATION_TYPE_ABANDON: coresdk.workflow_commands.ActivityCancellationType.ABANDON = 2;
const PARENT_CLOSE_POLICY_TERMINATE: coresdk.child_workflow.ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE = 1;
/** No SDK reports the end of an abandoned activity. Beyond this count they are detached, which bounds the header. */
const MAX_ABANDONABLE_ACTIVITIES = 128;

export interface EpochStreamSinks extends Sinks {
  epochstream: { closeStream(scope: Scope): void };
}

export const interceptors = (): WorkflowInterceptors => createInterceptors(false);

/**
 * Adds the headers to the run's commands. The interceptor reads activations and commands and touches no
 * promise, so it cannot change the order of workflow code, and histories from before the plugin still replay.
 */
export function createInterceptors(separateChildStreams: boolean): WorkflowInterceptors {
  /** The numbers of the activities that may still write, ascending, by the SDK's sequence number. */
  const pendingActivities = new Map<number, number>();
  /** The sequence numbers of the pending activities that keep running, and stay listed, after a cancellation. */
  const abandonableActivities = new Set<number>();
  let activityCount = 0;
  let scope: Scope;

  function startRun(header: Payload | undefined): void {
    const { workflowId, runId, originalExecutionRunId, continuedFromExecutionRunId, parent, startTime } =
      workflowInfo();
    const start = {
      workflowId,
      runId,
      header,
      originalRunId: originalExecutionRunId,
      continuedFromRunId: continuedFromExecutionRunId,
      hasParent: parent !== undefined,
      startedAtMs: startTime.getTime(),
      firstRunId: workflowInfo().firstExecutionRunId,
      attempt: workflowInfo().attempt,
    };
    scope = computeRunScope(start, separateChildStreams);
  }

  function addHeaders(command: Command): void {
    const { scheduleActivity: activity, startChildWorkflowExecution: child } = command;
    const successor = command.continueAsNewWorkflowExecution;
    if (activity) {
      const isAbandonable = activity.cancellationType === CANCELLATION_TYPE_ABANDON;
      const detached = isAbandonable && abandonableActivities.size >= MAX_ABANDONABLE_ACTIVITIES;
      activity.headers = {
        ...activity.headers,
        [POSITION_HEADER]: encodePosition(++activityCount, [...pendingActivities.values()]),
        [SCOPE_HEADER]: encodeScope({ ...scope, ...(detached && { detached }) }),
      };
      pendingActivities.set(activity.seq!, activityCount);
      if (isAbandonable && !detached) {
        abandonableActivities.add(activity.seq!);
      }
    } else if (child) {
      const endsWithParent =
        !child.parentClosePolicy || child.parentClosePolicy === PARENT_CLOSE_POLICY_TERMINATE;
      const sharesStream =
        endsWithParent && !child.retryPolicy && !child.cronSchedule && !separateChildStreams;
      const childScope = sharesStream ? createChildScope(scope) : { runId: scope.runId };
      child.headers = { ...child.headers, [SCOPE_HEADER]: encodeScope(childScope) };
    } else if (successor) {
      const successorScope = { ...scope, run: scope.run + 1 };
      successor.headers = { ...successor.headers, [SCOPE_HEADER]: encodeScope(successorScope) };
    }
  }

  return {
    outbound: [awaitedScopeInterceptor],
    internals: [
      {
        activate(input, next) {
          for (const { initializeWorkflow, resolveActivity } of input.activation.jobs ?? []) {
            if (initializeWorkflow) {
              startRun(initializeWorkflow.headers?.[SCOPE_HEADER]);
            }
            const sequence = resolveActivity?.seq ?? -1;
            if (
              resolveActivity &&
              !(resolveActivity.result?.cancelled && abandonableActivities.has(sequence))
            ) {
              pendingActivities.delete(sequence);
              abandonableActivities.delete(sequence);
            }
          }
          next(input);
        },
        concludeActivation(input, next) {
          input.commands.forEach(addHeaders);
          const isEnd =
            input.commands.some(isClosingCommand) && !workflowInfo().unsafe.isReplayingHistoryEvents;
          if (isEnd && scope.producer === OWNER_PRODUCER) {
            proxySinks<EpochStreamSinks>().epochstream.closeStream(scope);
          }
          return next(input);
        },
      },
    ],
  };
}

function isClosingCommand(command: Command): boolean {
  return !!(
    command.completeWorkflowExecution ??
    command.failWorkflowExecution ??
    command.cancelWorkflowExecution
  );
}

/** Replaces the `write` of `epochstream/temporal` in workflow bundles. It fails the workflow task. */
export function write(): never {
  throw new Error(
    "TypeScript workflow code cannot write to epochstream, because the SDK has no hook around a workflow task's completion; call write in an activity",
  );
}

export { write as getWriter };
