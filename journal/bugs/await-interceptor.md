# A workflow's write calls the interceptors of Workflow.await

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** An interceptor that writes in `await` causes a `StackOverflowError`. One that upserts a memo there adds a history event for each `write`. Releases 0.1.0 and 0.2.0 have this bug.

**Cause.** `WorkflowInterceptor.isThreadDestroyed` calls `Workflow.await`.

**Open.** Calling the SDK's internal `WorkflowThread.await` fixed the overflow in the finder's run. It also removes commands whose events are in the histories of running workflows,
so it was rejected as incompatible with their replay. A guard against recursion alone would either commit or discard the records that the interceptor writes in the extra call.

**Test.** `AwaitInterceptorTest`, an expected failure.
