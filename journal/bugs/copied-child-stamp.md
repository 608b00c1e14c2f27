# A child's reset run followed a copied stamp

An independent model-run test of the Temporal plugins found this in both. It was a regression from [continued-child-records](continued-child-records.md).

**Symptom.** A child wrote to its root's stream and then its own, was reset to a task between both writes, and ended without another. `getStreamName` of
the reset run returned the child's stream while it ran, and the root's afterwards.

**Cause.** A reset copies the history up to its reset point, so the last stamp there need not be the child's last.

**Fix and cost.** If the stamp precedes a reset point, the lookup prefers a stream of the child that has records, unless that belongs to a later reset.
That takes one or two more searches.

**Tests.** `StreamOwnershipTest.resetRunOfAChildKeepsItsOwnStreamDespiteACopiedStamp`, and its equivalent in `temporal-ownership.test.js`.
