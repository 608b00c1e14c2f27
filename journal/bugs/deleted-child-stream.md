# An ended child whose stream was deleted got its root's stream

An independent model-run test of the Temporal plugins found this in both. Release 0.2.0 has it too.

**Symptom.** A child outlived its root, wrote to its own stream and ended. After a delete of that stream, `getStreamName` returned the root's instead of `FENCED`.

**Cause.** `usesOwnStream` took the deleted stream for one that never existed.

**Fix and cost.** The lookup follows the [owner in the run's last stamp](continued-child-records.md), and the tombstone refuses a new claim, as for a root.
A run whose last record came from a worker of an earlier release has no such owner, and gets that release's answer.

**Tests.** `StreamOwnershipTest.endedChildWhoseStreamWasDeletedDoesNotGetTheRootStream`, and its equivalent in `temporal-ownership.test.js`.
