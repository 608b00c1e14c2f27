# Committing a TypeScript activity without seeing its completion

## Problem

The Java plugin stamps the completion call in a gRPC interceptor and commits on its reply. In the TypeScript SDK 1.28 the
Rust core makes that call after all JavaScript hooks have returned, and does not pass on the reply. Committing before
the activity returns would publish a zombie's records.

## Decisions

The rejected alternatives come from reading the SDK's source. They were not built.

| Question | Choice | Rejected alternative |
| --- | --- | --- |
| Where does the stamp go? | Into the result's metadata, from the worker's last payload codec | A `RawValue` from the interceptor: an encrypting codec would wrap the stamp. Completing through the client and throwing `CompleteAsyncError`: it needs no poll, but the SDK's logs would report no completion, and the plugin would have to encode results itself |
| What does a completion without a stamp mean? | Unknown if the worker's identity says that it stamps results, and otherwise failed. An attempt without output stamps `none` | Always unknown: a silent retry, or an operator's completion by id, would block the stream for good. Always failed: a proxy that re-encodes payloads would delete completed output |
| How are activities numbered? | From the commands and jobs of each activation | Wrapping `scheduleActivity`: a derived promise adds a microtask, which can change the winner of a `Promise.race` in an old history, and a handler on the original promise hides an unhandled rejection |
| Can workflow code write? | No | A sink runs before the workflow task's completion, has neither its token nor its attempt, and cannot stamp it. A stamp in a marker would make each new `write` a determinism change |

## Polling

Each poll reads the history in reverse with a first page size of 4, and the activities of a run share one loop. One run
of `typescript/test/temporal-latency.js` for each delay before the first poll, on the serial workload and a loaded machine:

| First delay | Calls per attempt | p50 | p99 |
| --- | --- | --- | --- |
| 5 ms (chosen) | 1.15 | 25 ms | 89 ms |
| 20 ms | 1.12 | 31 ms | 51 ms |
| 40 ms | 1.12 | 54 ms | 96 ms |

The guess was that 5 ms would often be too early and double the calls. It did not. A remote server was not measured.

## Mistakes

The first poller stopped at the first event that was older than its waiters. With 500 parallel activities its p99 was
1,167 to 1,454 ms in three runs. Temporal writes an ActivityTaskStarted event when the activity closes, but with the time
of its start, so the poller stopped early and only the complete search after 1 s found the stamps. Ignoring the time of
those events gave 110 to 193 ms.

## DBOS

`currentAttempt` restarts when a workflow is recovered, so the example's epoch includes `recoveryAttempts`. The source
shows that `resumeWorkflow` sets that count to 0, so the epoch also includes the dequeue time. Both are read once, at the
start of an execution: a zombie that read them at each step would get its successor's number and could fence it.

## Commit latency by workload

The table gives the time from an activity's Completed event until a committed reader has its records, as the range of
three runs of `node test/temporal-latency.js` in `typescript/`. One worker, Temporal's development server and three nodes
shared 18 AMD EPYC CPUs with other jobs, at a load average of 24 to 32.

| Workload | Attempts | Calls to Temporal per attempt | p50 | p99 |
| --- | --- | --- | --- | --- |
| 40 workflows of serial activities | 1,000 | 1.12 to 1.16 | 14 to 26 ms | 35 to 186 ms |
| One workflow with over 3,000 earlier events | 200 | 1.01 to 1.02 | 14 ms | 21 to 30 ms |
| One workflow with 500 parallel activities | 500 | 0.72 to 0.85 | 16 to 36 ms | 110 to 193 ms |
