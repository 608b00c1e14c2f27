# An ended child with records got the stream of its later reset

An independent model-run test of the Temporal plugins found this in both. Release 0.2.0 has it too.

**Symptom.** A child wrote to its root's stream, both ended, and the child was reset. Once the reset run had written, `getStreamName` of the original run
returned a stream with only the reset run's records.

**Cause.** `usesOwnStream` accepted any claim of the child's execution, also that of a later reset.

**Fix and cost.** The lookup follows the [owner in the run's last stamp](continued-child-records.md). A run whose last record came from a worker of
an earlier release has no such owner, and gets that release's answer.

**Tests.** `StreamOwnershipTest.endedChildDoesNotGetTheStreamOfItsReset`, and its equivalent in `temporal-ownership.test.js`.
