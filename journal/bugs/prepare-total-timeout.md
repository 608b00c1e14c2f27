# Slow queries for predecessors held a prepare for minutes

**Found by** an independent model-run review of the code.

**Symptom.** With four listed predecessors and an `OutcomeSource` that needed 20 s for each, the Java `prepare` was still waiting after its
30 s.

**Cause.** Each query had a timeout, but their sequence had none.

**Fix.** `prepare` fails with `UNAVAILABLE` 31 s after both its call and the acknowledgement of the `open`. The outcomes that it has
delivered stay delivered, so the next attempt has fewer predecessors. A [longer `requestTimeout`](prepare-request-timeout.md) extends the limit.

**Cost.** An attempt behind several slow queries fails instead of waiting.

**Test.** `ClientTimeoutTest`.
