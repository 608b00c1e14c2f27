# A child that gained a retry policy left its failed run's answer in its root's stream

An independent model-run test found it.

**Symptom.** A child that shared a stream continued as new with a retry policy. The root's stream had the failed run's record, and not the retry's.

**Cause.** The plugins decided on sharing only at the child's start.

**Tried and undone.** Such a successor got the header of a child with its own stream. That split the child's output even if no run failed, and the name from its
first run did not lead to the rest. A model-run review found that. The bug is open: like a reset of a child, it needs a fork of the root's stream.

**Test.** `RunChainTest.retryOfAChildThatGainedARetryPolicyReplacesItsFailedRun` is expected to fail.
