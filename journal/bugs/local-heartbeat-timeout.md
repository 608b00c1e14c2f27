# A stall of Temporal's replies committed half an answer in Java

An independent model-run test found it on real processes.

**Symptom.** An activity that keeps its partial answer at a cancellation committed 8 of 80 records, although nobody had canceled it.

**Cause.** The SDK reports its own heartbeat timeout as an `ActivityCanceledException`. The server had got the heartbeats, and accepted the completion.

**Fix.** Only such an exception without a cause counts as requested, whether it comes from a heartbeat or from the cancellation token.

**Test.** `InterruptedActivityTest.localHeartbeatTimeoutIsNotARequestedCancellation`.
