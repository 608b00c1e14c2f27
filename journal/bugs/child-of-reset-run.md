# A reset run got a child's result without its records

An independent model-run test of the Temporal plugins found this in both.

**Trigger.** A root starts an `ABANDON` child, ends, and is reset to a task after the child's start. Temporal delivers the child's result to the reset run.

**Symptom.** The reset run's stream lacked the records that the child wrote after the reset. They were in the child's own stream.
Release 0.2.0 does the same if the root's stream was closed before the reset. If the root had no stream, this was a regression from
[ends-between-resets](ends-between-resets.md).

**Cause.** A child's history names only its original root run. `getOwner` saw that run's end, and ignored whether the reset run's history contains the child.

**Fix.** Before a child claims its own stream, it looks for its top ancestor among the children that the root's current run, or a predecessor,
inherited by a reset. That run becomes the owner. The events before a reset point never change, unlike the pending children and `reset_run_id`.
The [stamp names that run](continued-child-records.md), so a lookup of the ended child finds it after further resets.

**Cost.** One `describe` before a child claims its own stream. Each attempt of an inherited child has that `describe` and a second search. A process
also reads the start of each run since the reset once.

**Records that stay elsewhere.** Committed records cannot move, and a stream that was returned may have readers.

| Case | The child's stream |
| --- | --- |
| It wrote or was looked up between the root's end and the reset | Its own. If that claim races with the reset, an overlapping attempt can commit to the reset run's stream |
| A further reset goes to a task before the child's start | Its own, from then on |

**Tests.** `resetRunGetsTheRecordsOfAChildInItsHistory` and the two tests after it in `StreamOwnershipTest`, and `temporal-ownership.test.js`. Two tests in that
file expected a child's own stream after a reset that inherited the child. They now reset to a task before the child's start, as the Java tests do.
