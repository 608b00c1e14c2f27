# A descendant's write after a reset changed the stream of an ended child

An independent model-run test of the Temporal plugins found this in both. It was a regression from [inherited-child-without-stamp](inherited-child-without-stamp.md).

**Symptom.** A child without a stamp completed, and its root ended and was reset. Once an abandoned grandchild wrote, `getStreamName` of the child changed to the reset run's stream.

**Cause.** The lookup accepted any stamp of a descendant.

**Fix and cost.** It skips stamps that name a run that was created after the child's end. That compares the times of two events, which can come from different Temporal hosts.
It skips none if that end is over 64 runs away.

**Tests.** `StreamOwnershipTest.endedChildKeepsItsStreamAfterItsDescendantWritesToAResetRun`, and its equivalent in `temporal-ownership.test.js`.
