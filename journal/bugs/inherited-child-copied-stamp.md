# An inherited child's reset run followed a copied stamp

An independent model-run test of the Temporal plugins found this in both. The name also changes in release 0.2.0.

**Symptom.** A child wrote to its root's stream and then to the inheriting run's, was reset to a task between both writes, and ended without another. `getStreamName` returned the
inheriting run's stream while it ran, and the original root's afterwards.

**Cause.** For a [copied stamp](copied-child-stamp.md), the lookup considered only the child's own stream as an alternative.

**Fix.** The last stamp of the reset's base run and its successors replaces a copied one, if it names a run.

**Cost.** The lookup reads up to 16 more histories per reset. If the base run's history has expired, the copied stamp still applies.

**Tests.** `StreamOwnershipTest.resetRunOfAnInheritedChildKeepsItsStreamDespiteACopiedStamp`, and its equivalent in `temporal-ownership.test.js`.
