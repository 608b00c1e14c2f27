# Selecting workflow output by event id

## Problem

A completion call took whatever its run's newest workflow instance had buffered. A query's history can end in another
task's WorkflowTaskStarted event. The SDK runs that task's code without reporting replay and caches the instance, so the
next task committed those records again. `QueryReplayTest` read `r2, r2, r3`, and `RandomOperationsTest` failed for 6 of
12 seeds. With the fix, it passed 80 of 80.

| Option | Result |
| --- | --- |
| Discard the buffer when the query is answered | Rejected. A query can also run code that resumes before a task's started event. Its commands go out with the next task, so its records must too |
| Label each buffer with the last started event that the instance had handled, and let the completion select by its polled ids | Chosen |

## The class name on the stack

Early resumptions are still detected by an internal class on the call stack. Two ways to drop that dependence were examined
in the SDK's source. Callback thread names are the same for synchronous cancellations. Counting the activations under one
event id fails because markers also resume replayed code. The plugin therefore loads the class when it is built, and
refuses an SDK without it. `EarlyResumptionTest` covers an SDK that keeps the name and changes the behavior.

## Payloads are not readable

External storage can replace any payload with a reference, including headers and marker details. Activity headers are now
added to the finished commands, after storage and context propagators. Local activity markers are no longer parsed: the
SDK discards a timed-out attempt's result, so a successful invocation's result comes from its highest attempt. Headers are
JSON strings, because the SDK's sample propagator decodes all of them as strings.

An activity that was scheduled without the plugin has no number. Counting its scheduled events does not give one, because
an activity that is canceled within its own workflow task has a number and no event. It writes as a separate producer.

## Attempts that fail after `prepare`

Only a closing event counted as failure, and a task that is being retried has none. After 64 prepared failures each retry
got `LIMIT_EXCEEDED`. `PreparedFailuresTest` showed that workflow tasks had this fault too.

| Option | Result |
| --- | --- |
| Raise the limit | Only delays the fault |
| Abort if the first completion call gets NOT_FOUND | The first plan, and wrong: a proxy or the frontend may have resent a call that succeeded |
| Abort after NOT_FOUND if the activity is still pending | Chosen. It does not cover dead workers |
| Any later attempt proves failure | Chosen for workflow tasks. An activity reset makes an old token valid again |
| 32 later attempts prove an activity attempt's failure | Chosen. A loss needs a worker that is paused between `prepare` and its completion call during 32 retries, and then an activity reset |
