# Another SDK could drop records after a child's cancellation

A model-run audit of the Java plugin found this. No released SDK is known to cause it.

**Cause.** With `WAIT_CANCELLATION_REQUESTED`, the SDK resumes a workflow before its task's started event. The plugin recognizes that by an SDK
class on the stack. If another class caused it, the writes were dropped.

**Fix.** The plugin also watches the child's result. If the cancellation is acknowledged without a recognized resumption, it reads the history
before the next task's completion. If the acknowledging event belongs to that task, it refuses the completion and names the supported SDK. The task is retried,
and a worker with that SDK writes all records.

The child's result cannot replace the stack check, because signal handlers and other callbacks may run before it. Failing without the
history read would also block an SDK that resumes after the started event, which loses nothing.

**Cost.** None with SDK 1.42.0. The check assumes that an acknowledgment fails the child's result with a bare `CanceledFailure`.

**Test.** `EarlyResumptionTest.taskFailsIfTheSdkResumesFromAnotherClass`, with and without a replay.
