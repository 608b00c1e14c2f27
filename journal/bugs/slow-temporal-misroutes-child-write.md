# An inherited child wrote to the old stream if Temporal was slow

An independent model-run test of both Temporal plugins showed this on real processes. It was a regression against release 0.2.0, where a reset run
shares any open stream, so that a child's write does not depend on Temporal. The fix for [a close that races with a reset](close-and-reset.md) ended that.

**Symptom.** A root ended and was reset before its stream closed, and the search for that end took over 2 s. `getStreamName` returned a stream without the child's record.

**Cause.** The expiry of the [bound on that search](child-write-in-temporal-outage.md) counted as no end.

**Fix.** The bound is removed, with Java's second thread. The write [waits for the answer](outage-fails-child-of-continued-root.md).

**Cost.** The write took 3.3 s across a pause of 3 s, and 3.6 to 3.8 s with 40 runs and replies that took 60 ms.

**Tests.** `StreamOwnershipTest.inheritedChildWaitsForASlowDescriptionOfItsRoot`, and `temporal-ownership.test.js`.
