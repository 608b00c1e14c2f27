# An outage of Temporal failed a child's write

An independent model-run test of the Temporal plugins found this in both. It was a regression from [reset-before-close-child](reset-before-close-child.md).

**Symptom.** Temporal was down at the first write of a child's running activity. The write failed after 6 s in TypeScript and 64 s in Java, while a root's succeeded.

**Cause.** Each attempt described the root, to find an end that its open stream does not show.

**Fix.** For a write, a failure of that read or no answer within 2 s counts as no end. `getStreamName` still waits for the answer.

**Cost.** During an outage, the attempt's first write waits up to 2 s, which it does not in release 0.2.0. If the root did end and was reset, and the reset run has neither
written nor been looked up, that attempt's records go to the old stream. Java makes the read on a second thread. A child whose root's stream has ended or is
absent still needs Temporal for each attempt, unless it has its own stream.

**Tests.** `StreamOwnershipTest.childWritesWhileTemporalDoesNotDescribeItsRoot`, and `temporal-ownership.test.js` with a read that fails.
