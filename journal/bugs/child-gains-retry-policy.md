# A child that gained a retry policy left its failed run's answer in its root's stream

An independent model-run test found it.

**Symptom.** A child that shared a stream continued as new with a retry policy. The root's stream had the failed run's record, and not the retry's.

**Cause.** The plugins decided on sharing only at the child's start.

**Fix.** In Java and Python, such a successor gets the header of a child with its own stream. TypeScript's SDK has no such option.

**Limit.** `getStreamName` of the child's first run still names the root's stream. Ask for a later run.

**Tests.** `RunChainTest.childThatGainsARetryPolicyContinuesInItsOwnStream` and `test_child_that_gains_retry_policy_leaves_stream_of_its_root`.
