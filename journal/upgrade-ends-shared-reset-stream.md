# An upgrade ends the stream that a reset run shared under release 0.2.0

An independent model-run test of the Temporal plugins found this with Java workers. It is open in both.

**Symptom.** Under release 0.2.0, a root is terminated and reset before its stream closes. The reset run is looked up or its new child writes, but it does not write itself. After the
upgrade, that stream ends with `terminated`, and the run gets a new one without the child's record.

**Cause.** In release 0.2.0, neither action changes the stream's reference, so `continueStream` sees a stream that the reset run has not used.

**Why it stays.** No fix was attempted. A lookup may leave nothing to detect, and a child's write shows only in the producers of the stream's records.

**Test.** `temporal-ownership.test.js` expects the failure. It makes the write of release 0.2.0 with the client.
