import { CancellationScope, patched, type WorkflowOutboundCallsInterceptor } from "@temporalio/workflow";

/** The scopes whose own activities, unless they have a `cancellationType`, end only once they have stopped. */
export const awaitedScopes: WeakSet<CancellationScope> = new WeakSet();

function setCancellationType<Input extends { options: { cancellationType?: unknown } }>(input: Input): Input {
  const isAwaited =
    input.options.cancellationType === undefined &&
    awaitedScopes.has(CancellationScope.current()) &&
    patched("epochstream-awaited-tools");
  return isAwaited
    ? { ...input, options: { ...input.options, cancellationType: "WAIT_CANCELLATION_COMPLETED" } }
    : input;
}

/** It adds no promise, and so keeps the order of workflow code. */
export const awaitedScopeInterceptor: WorkflowOutboundCallsInterceptor = {
  scheduleActivity: (input, next) => next(setCancellationType(input)),
  scheduleLocalActivity: (input, next) => next(setCancellationType(input)),
};
