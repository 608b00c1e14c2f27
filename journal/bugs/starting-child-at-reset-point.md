# A reset run lacked the records of a child that was starting at the reset point

An independent model-run test of the Temporal plugins found this in both. If the reset precedes the close, it was a regression against release 0.2.0.

**Symptom.** A root started 20 `ABANDON` children in parallel, was terminated, and was reset to its next task. The reset run got 20 results, but its stream had 9 to 16 records.

**Cause.** [Inheritance](child-of-reset-run.md) required a Started event before the reset point. Temporal also reconnects a child that has only an Initiated event there.

**Fix.** A reset run also inherits a child whose Initiated event has no result at the reset point. That event lacks a run id, so the event id, the child's workflow id and
the root's original run id must match. The Started event after the reset point is not used, because the child can write before it exists.

**Cost.** No further history is read to find those events. If two branches of one original run initiate the same workflow id at the same event id, those events count as one.

**Tests.** `StreamOwnershipTest.resetRunGetsTheRecordsOfAChildThatWasStartingAtTheResetPoint`, and its equivalent in `temporal-ownership.test.js`.
