# An inherited child wrote to its ended root's stream

An independent model-run test of the Temporal plugins found this in both. Release 0.2.0 had one stream for both runs, with all records.

**Symptom.** A root with an `ABANDON` child was terminated and reset at once. The child's later records went to the old stream, so the reset run's lacked them.

**Cause.** `getOwner` [looked for an inheriting run](child-of-reset-run.md) only once the root's stream had ended. If a reset precedes the close, that stream
stays open until the reset run writes or is looked up.

**Fix.** A running child also looks for that run if the history shows an end of its root. Its claim for that run closes the old stream, as the run's own would.
A child that no run inherited behaves as before.

**Cost.** Each writing attempt and lookup of a child that shares its root's stream makes one more `describe` of the root, whose reply grows with the
root's pending children and activities. This was not measured. If the root has successors, a process also reads the ends of up to 64 of them once.

Later fixes limit that read's [wait](child-write-in-temporal-outage.md) and its [calls after a reset](describes-after-root-reset.md).

**What remains.** The search for the end stops after 64 runs, so that a child's write does not read every run of a long chain. If the root's end is further
from the run that started the child, the child stays in the old stream until the reset run writes or is looked up. An unbounded search was not tried.
`temporal-long-chain.test.js` expects that failure.

**Tests.** `StreamOwnershipTest.inheritedChildWritesToAResetThatPrecededTheCloseOfTheRootStream`, and its equivalent in `temporal-ownership.test.js`.
