# A DBOS zombie's next step fenced its successor

An independent model-run test of the DBOS adapter wrote from a `finally` or `catch` block. After a pause and a recovery, or after
`cancelWorkflow` and `resumeWorkflow`, the successor's running step got `FENCED` and the workflow failed.

**Cause.** DBOS checks ownership only at a checkpoint, and throws the refusal into workflow code. The zombie then opened a higher task.
All executions shared run 0, as the guide prescribed, so that task superseded the successor's.

**Fix.** The execution's number is the epoch's run. Each attempt also calls DBOS's `assertStillOwnsWorkflow` first, which stops a zombie that
read its successor's number. A prepared attempt of an earlier run is not hidden from provisional readers, so a dequeued execution
prepares and aborts an empty task 0 before its first step. That delivers the earlier outcomes.

**Cost.** Two Postgres queries per attempt, and three requests per dequeued execution. The 0.2.0 adapter is fenced in a workflow
that this one has written to. The number contains Postgres's clock: if that goes back past the previous dequeue, all steps of the
recovery are fenced, where only the interrupted one was. That stays open: `recoveryAttempts` alone restarts at `resumeWorkflow`, and
the stream's description does not include its highest run.

**Test.** `dbos.test.js`. On real processes, 560 random workflows with nested steps, kills, pauses and a change from the 0.2.0 adapter
matched their checkpoints.

**Final fix.** The reference, now `dbos3`, holds the run, so a stream's description gives its highest one. An execution reads it, checks its
ownership, and opens task 0 of the next run. A zombie read before its successor did, so it takes at most the same run, and only one of them can open
that epoch. The loser reads again. After a `dbos2` reference, runs continue above 2^48, which exceeds any time in milliseconds. `dbos.test.js` runs
both orders of that race.
