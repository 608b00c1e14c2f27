# A reset run gets a child's result without its records

An independent model-run test of the Temporal plugins found this in both. The bug is open, and no fix was tried.

**Trigger.** A root starts an `ABANDON` child, ends, and is reset to a task after the child's start. Temporal delivers the child's result to the reset run.

**Symptom.** The reset run's stream lacks the child's records. They are in the child's own stream, which `getStreamName` of the child returns.
Release 0.2.0 does the same if the root's stream was closed before the reset. If the root had no stream, this is a regression from
[ends-between-resets](ends-between-resets.md).

**Cause.** A child's history names only its original root run. `getOwner` sees that run's end, and ignores whether the reset run's history contains the child.

**Fix left to try.** If a running child has no stream of its own, look for its top ancestor among the started children of the root's current run, and make that
run the owner. A lookup of the ended child must find the same run, also after further resets, although Temporal keeps only a run's latest `reset_run_id`.
Attempts that overlap the reset must agree on one stream. A child that claimed its own stream before the reset would still keep it.

**Test.** `StreamOwnershipTest.resetRunGetsTheRecordsOfAChildInItsHistory` and its equivalent in `temporal-ownership.test.js` are expected failures.
