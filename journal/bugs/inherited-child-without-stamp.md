# An ended, inherited child without a stamp got its original root's stream

An independent model-run test of the Temporal plugins found this in both. It was a regression from [child-of-reset-run](child-of-reset-run.md).

**Symptom.** Only the child's own child wrote, or 16 runs without output followed its write. After its end, `getStreamName` returned the original root's
stream, although the records were in the reset run's.

**Cause.** The lookup reads the stamps of at most 17 runs and of no descendant, and it looks for an inheriting run only while the child runs.

**Fix.** Before it returns the stream of a root that has been reset, the lookup searches the child's predecessors, successors and descendants for a stamp that
names a run of the root's workflow. If none of them wrote, the child still gets the original root's stream.
A [later fix](descendant-stamp-after-end.md) skips runs that were created after the child's end.

**Cost.** One more `describe` in the lookup of an ended child without a stamp. If its root has been reset, the lookup reads those histories up to the first such stamp, without a bound.

**Tests.** `temporal-ownership.test.js` has both cases, and `StreamOwnershipTest.endedInheritedChildGetsTheStreamWithTheRecordOfItsOwnChild` the first.
