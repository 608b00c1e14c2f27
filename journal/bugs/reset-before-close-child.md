# An inherited child wrote to its ended root's stream

An independent model-run test of the Temporal plugins found this in both. Release 0.2.0 had one stream for both runs, with all records.

**Symptom.** A root with an `ABANDON` child was terminated and reset at once. The child's later records went to the old stream, so the reset run's lacked them.

**Cause.** `getOwner` [looked for an inheriting run](child-of-reset-run.md) only once the root's stream had ended. If a reset precedes the close, that stream
stays open until the reset run writes or is looked up.

**Fix.** A running child also looks for that run if the history shows an end of its root. Its claim for that run closes the old stream, as the run's own would.
A child that no run inherited behaves as before.

**Cost.** Each writing attempt and lookup of a child that shares its root's stream makes one more `describe` of the root, whose reply grows with the
root's pending children and activities. This was not measured. If the root has successors, a process also reads the ends of up to 64 of them once.

The search for the root's end missed some ends, and [was removed](end-between-two-resets.md). The `describe` remains, so a write
[waits during an outage of Temporal](outage-fails-child-of-continued-root.md).

**Tests.** `StreamOwnershipTest.inheritedChildWritesToAResetThatPrecededTheCloseOfTheRootStream`, and its equivalent in `temporal-ownership.test.js`.
