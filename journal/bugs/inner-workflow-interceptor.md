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

**Fix.** `SdkBoundaryInterceptor` observes the SDK's own promises from the innermost position. No plugin hook offers that position, so the plugin reads
the private field `WorkerFactory.factoryOptions` when the factory starts, and composes the observer with the last interceptor.

- A local activity gets its records and its header entry `epochstream-local` there, so no interceptor can encode, drop or reuse the entry.
  `LocalHeaderInterceptor` removes it before any activity interceptor runs. `HeaderCopy` keeps the codec settings of the other entries.
- The main interceptor still numbers the activities, and finds each outcome by activity id. Further in, it would also number the activities of later
  interceptors, which changes the headers of running workflows. It uses the returned promise only if the SDK has no pending activity with that id.

The TypeScript plugin reads outcomes from raw activation jobs.

**First attempt.** It moved only the observer of local activities, which found their records by a header that the main interceptor had added. An encoded header
hid the outcome, and a replaced cancellation still fenced an abandoned activity. It also failed with a [decorator](decorated-interceptor-commits-failed-activity.md),
a [deferred call](collected-header-loses-local-records.md) and an [early result](early-result-fences-running-activity.md).

**Unsupported setups.** If the SDK lacks the field, or a later plugin sets an array of its own interceptor class, the factory's start throws.
Release 0.3.0 only logged a warning, and then lost the records of a delayed local activity. An independent model-run review found that a
`WorkerInterceptorBase[]` had the same effect, so the composite interceptor extends that class.

**Cost.** One more dependency on the SDK's internals.

**Test.** `DelayedLocalResultTest`, `DelayedLocalFailureTest`, `DelayedCancellationTest`, `LocalHeaderTest`.
