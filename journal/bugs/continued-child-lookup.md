# A child that continued as new got its ended root's stream

An independent model-run test of the Temporal plugins found this in both. Release 0.2.0 has it too, unless the root was reset.

**Symptom.** A root ended, and its abandoned child continued as new before it had a stream. `getStreamName` with the child's first run id returned the
root's ended stream, but the child then wrote to its own.

**Cause.** `getOwner` asked whether the given run was running, and ignored its successors.

**Fix.** A running successor counts too. A reset after the child's end does not, because that child's records may be in the root's stream.
[continued-child-records](continued-child-records.md) restricts this to runs that wrote nothing.

**Cost.** For a closed run of a child whose root has ended: one more `describe`, and up to 64 cached closing events if the child's execution is running.

**Test.** `StreamOwnershipTest.continuedChildOfAnEndedRootGetsItsOwnStream`, and its equivalent in `temporal-ownership.test.js`.
