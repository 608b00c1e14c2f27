// The part of the plugin that runs in the workflow sandbox.
import type { coresdk } from "@temporalio/proto";
import {
  proxySinks,
  type Sinks,
  workflowInfo,
  type WorkflowInterceptors,
  type WorkflowInternalsInterceptor,
} from "@temporalio/workflow";
import { encodeHeader, HEADER_NAME } from "./header.js";

const CANCELLATION_TYPE_ABANDON: coresdk.workflow_commands.ActivityCancellationType.ABANDON = 2;

export interface EpochStreamSinks extends Sinks {
  epochstream: { closeStream(): void };
}

/**
 * Numbers the run's activities. The interceptor reads activations and commands and touches no promise,
 * so it cannot change the order of workflow code, and histories from before the plugin still replay.
 */
export function interceptors(): WorkflowInterceptors {
  /** The activities that may still write, by the SDK's sequence number, in the order of their numbers. */
  const pendingActivities = new Map<
    number,
    { activityNumber: number; outlivesCancellation: boolean; isAbandoned?: true }
  >();
  let activityCount = 0;

  const interceptor: WorkflowInternalsInterceptor = {
    activate(input, next) {
      for (const { resolveActivity } of input.activation.jobs ?? []) {
        const activity = resolveActivity && pendingActivities.get(resolveActivity.seq!);
        if (activity?.outlivesCancellation && resolveActivity!.result?.cancelled) {
          activity.isAbandoned = true;
        } else if (activity) {
          pendingActivities.delete(resolveActivity.seq!);
        }
      }
      next(input);
    },

    concludeActivation(input, next) {
      for (const command of input.commands) {
        const activity = command.scheduleActivity;
        if (activity) {
          const activityNumber = ++activityCount;
          const pending = [...pendingActivities.values()];
          const pendingNumbers = pending.map((entry) => entry.activityNumber);
          const abandonedNumbers = pending
            .filter((entry) => entry.isAbandoned)
            .map((entry) => entry.activityNumber);
          activity.headers = {
            ...activity.headers,
            [HEADER_NAME]: encodeHeader(activityNumber, pendingNumbers, abandonedNumbers),
          };
          const outlivesCancellation = activity.cancellationType === CANCELLATION_TYPE_ABANDON;
          pendingActivities.set(activity.seq!, { activityNumber, outlivesCancellation });
        }
        const closesRun =
          command.completeWorkflowExecution ??
          command.failWorkflowExecution ??
          command.cancelWorkflowExecution;
        if (closesRun && !workflowInfo().unsafe.isReplayingHistoryEvents) {
          proxySinks<EpochStreamSinks>().epochstream.closeStream();
        }
      }
      return next(input);
    },
  };
  return { internals: [interceptor] };
}

/** Replaces the `write` of `epochstream/temporal` in workflow bundles. It fails the workflow task. */
export function write(): never {
  throw new Error(
    "TypeScript workflow code cannot write to epochstream, because the SDK has no hook around a workflow task's completion; call write in an activity",
  );
}

export { write as getWriter };
