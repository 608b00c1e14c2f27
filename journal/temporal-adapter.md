# Binding Temporal's output to the right attempt

## Problem

The protocol needs `prepare` before a completion, the writer id inside it, and `commit` after it. The Java SDK 1.42.0
has no hook around a completion, and workflow code sees neither its task token nor its task's attempt. One design was
built. The alternatives below were rejected from the SDK's source and Temporal's known behavior, and were not measured.

## Decisions

| Question | Choice | Rejected alternative |
| --- | --- | --- |
| Where does the proof go? | A gRPC interceptor appends the writer id to the completion's identity | A marker adds a history event to each task, and makes every new `write` a determinism change |
| Which epoch does workflow code use? | None. Records are buffered, and the completion call, which has the task token, opens the attempt | A map of each run's latest polled task labels a slow execution with its retry's epoch |
| Which buffer belongs to a completion? | That of the run's newest workflow instance, because the SDK locks the run until the result is reported | The last buffer written: a silent retry would commit the failed execution's records |
| When does a local activity commit? | With the workflow task that records its marker. The marker names the attempt | Its own epoch would stream live, but could not be ordered between two writes of one workflow task |
| How does a child find its stream? | From the root execution in its first event | A header is not available to a signal handler that runs before the workflow method |
| Where does an activity get its run number? | From the history, cached for each run | A header is copied into a reset run with the old number |
| Which tasks are concurrent with a workflow task? | The activities pending at its start | Those pending at its end: a task that cancels an activity and is then rejected would fence it permanently |
| When is an attempt `FAILED`? | Only after a closing event | A higher attempt number: after an activity reset an older attempt can still complete |
| Who closes? | A status query after the closing task, repeated by the resolver | `prepareAndClose`: the worker does not know whether a retry or a cron run follows |

The cost is that workflow code and local activities do not stream live, and that each worker factory needs its own plugin.
Children share their root's stream by default, because a chat page wants one ordered transcript. A child that outlives its
root then finds the stream closed, which is what `separateChildStreams` is for.

## Mistakes

- Weak references were the first plan for the buffers. The SDK destroys a finished workflow before it reports the last
  task, so a garbage collection could have dropped that task's records. Buffers now expire after the task's own entry,
  and a completion without that entry is refused.
- The first draft kept one buffer for each started event id. A rejected update discards its speculative task, and the
  next task reuses the id, so its records would have gone to a buffer that was already taken. Buffers are now sealed.
- A stream to which only children wrote would have had no owner reference, and never closed. A child now stores the
  root's reference with an empty attempt at epoch `[0, 0, 1]`.
- Both local activity tests failed at first. The SDK does not retry a local activity that has neither `maximumAttempts`
  nor a schedule-to-close timeout; the tests' options were wrong.

## Do the tests detect bugs?

| Planted bug | Result |
| --- | --- |
| The stamp is never found | Both tests that kill a worker after completion fail: its record is missing |
| Every local activity attempt that returned is committed | The timeout test fails: it reads `zombie` |
| No check of `isReplaying` | Not detected. Replayed writes go to the buffers of earlier tasks, which are never sent, so the check only saves memory. Since [a later fix](library-assumptions.md#temporal) it is required |

## A completed activity is not concurrent

A workflow task first named every activity that was pending at its start as concurrent, including the one whose
completion it was about to receive. The order of their records then depended on the client settling each prepared
attempt that `open` listed. When the client stopped settling parallel tasks, the test that kills a worker between an
activity's completion and its commit failed. A task now drops each activity whose completion it receives, so the store
enforces the order. That completion is already in the history, so the fence is right even if the task fails.
