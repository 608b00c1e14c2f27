# Output of a discarded workflow task

An independent model-run test of the Java plugin found that a completed workflow's stream lacked a record. The workflow waited
for a time, and the task that resumed it carried an update that the validator rejected.

## Cause

Temporal discards a task that has no command and only rejects updates. The plugin aborted its attempt, but the SDK kept the
workflow instance, which was already past the write.

Testing the neighboring cases showed the opposite fault. An update starts the first task of a workflow that is in its start delay.
Temporal reports a discard by the previous task's event id, which is then 0, so the plugin committed the discarded records, and the
next task wrote them again.

## Fix

| Option | Result |
| --- | --- |
| Carry the output into the next task | Rejected. A replay runs that task's signal handlers first, and may take another branch |
| Force Temporal to record the task | Rejected. A write would add history events |
| Fail the completion call after Temporal's reply, so that the SDK evicts the instance | Chosen |

A first task with updates and no command is decided from the history. The fix costs one replay and one logged failure for each
discarded task that had output. After a failed or timed-out task, the SDK already evicts or refuses the instance. TypeScript workflow code
cannot write, so that plugin has no such output.

`DiscardedTaskTest` covers both faults.
