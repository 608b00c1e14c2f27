# A later plugin's workflow interceptor hid the outcomes of activities

**Found by** an independent model-run test of the Java Temporal plugin.

**Symptom.** A later plugin's workflow interceptor delayed an outcome until another workflow task.

| Delayed outcome | Result | In 0.2.0 |
| --- | --- | --- |
| A local activity's result | Its records were lost | Yes |
| The failure of a local activity that had returned | Its records committed | Only if a value replaced the failure |
| The cancellation of an `ABANDON` activity in the interceptor's own scope | The activity was fenced | No |

**Cause.** Such an interceptor lies between the plugin's and the SDK. The plugin assumed that a promise completes in the task that records the outcome,
and on the SDK's callback thread for it.

**Fix.** `LocalActivityInterceptor` observes local activities from the innermost position, so their records join the task that records the marker.
No plugin hook offers that position, so the plugin reads the private field `WorkerFactory.factoryOptions`, and reorders its interceptors when the factory starts.
With an SDK that lacks the field, it logs a warning and keeps its position.

The main interceptor stays in its position. Further in, it would also number the activities of later interceptors, which changes the headers
of running workflows. It now takes no `ActivityFailure` for a completion, and accepts a `CanceledFailure` cause on any thread.
The TypeScript plugin reads outcomes from raw activation jobs.

**Limits.** The innermost interceptor finds the records by the header `epochstream-local`. If a later interceptor encodes that header, the main interceptor
observes the outcome, and still misses a delayed result or a replaced failure. It also misses a cancellation in a later interceptor's own scope
if the exception has no `CanceledFailure` cause. The tests have an expected failure for the delayed result and one for that cancellation.

**Cost.** One more dependency on the SDK's internals.

**Test.** `DelayedLocalResultTest`, `DelayedLocalFailureTest`, `DelayedCancellationTest`.
