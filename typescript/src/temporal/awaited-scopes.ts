// A stop of an answer waits for the activities of its tools, because only their ends show what has happened.
import {
  ActivityFailure,
  type ActivityInput,
  CancellationScope,
  CancelledFailure,
  condition,
  type LocalActivityInput,
  patched,
  type WorkflowOutboundCallsInterceptor,
} from "@temporalio/workflow";
import { getActivator } from "@temporalio/workflow/internal";

/** Only a stop during an activity records it, so all other histories also replay with release 0.4.0. */
const AWAITED_STOP_PATCH = "epochstream-awaited-stop";

/** The scopes whose cancellation waits for their activities, also nested ones, that have no `cancellationType`. */
export const awaitedScopes: WeakSet<CancellationScope> = new WeakSet();

/** Returns the awaited scope whose cancellation would reach the activity of `input`. */
function findAwaitedScope({ options }: ActivityInput | LocalActivityInput): CancellationScope | undefined {
  if (options.cancellationType !== undefined) {
    return undefined;
  }
  for (let scope = CancellationScope.current(); scope.cancellable && scope.parent; scope = scope.parent) {
    if (awaitedScopes.has(scope)) {
      return scope;
    }
  }
  return undefined;
}

function setCancellationType<Input extends ActivityInput | LocalActivityInput>(input: Input): Input {
  return { ...input, options: { ...input.options, cancellationType: "WAIT_CANCELLATION_COMPLETED" } };
}

/** The SDK evaluates conditions in rounds, each after all other work of an activation. */
function waitForConditionRound(): Promise<void> {
  let evaluationCount = 0;
  return CancellationScope.nonCancellable(() => condition(() => evaluationCount++ > 0));
}

/**
 * The type of a cancellation is fixed when the activity is scheduled, but its cause is known only now. For another
 * cause than a stop, such as a timeout, and in an earlier history, this has the effect of `TRY_CANCEL`.
 */
async function handleCancellation(input: ActivityInput, awaitedScope: CancellationScope): Promise<void> {
  // A promise around the SDK's would delay every result, and could reorder the commands of an earlier history.
  const completion = getActivator().completions.activity.get(input.seq);
  if (completion === undefined || (awaitedScope.consideredCancelled && patched(AWAITED_STOP_PATCH))) {
    return;
  }
  // The SDK would reject in the next activation, after the code that the first round resumes.
  await waitForConditionRound();
  await waitForConditionRound();
  const activityId = input.options.activityId ?? String(input.seq);
  const cause = new CancelledFailure("Activity cancelled");
  completion.reject(
    new ActivityFailure(cause.message, input.activityType, activityId, "CANCEL_REQUESTED", undefined, cause),
  );
}

export const awaitedScopeInterceptor: WorkflowOutboundCallsInterceptor = {
  scheduleActivity(input, next) {
    const awaitedScope = findAwaitedScope(input);
    if (awaitedScope === undefined) {
      return next(input);
    }
    const result = next(setCancellationType(input));
    CancellationScope.current().cancelRequested.catch(() => handleCancellation(input, awaitedScope));
    return result;
  },
  // A replay takes the outcome of a local activity from its marker, whatever the type is.
  scheduleLocalActivity: (input, next) => next(findAwaitedScope(input) ? setCancellationType(input) : input),
};
