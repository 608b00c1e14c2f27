# A prepare ignored a longer request timeout

**Found by** an independent model-run test of the recent fixes.

**Symptom.** With a `requestTimeout` of 120 s, the node paused for 40 s while a Java writer delivered a predecessor's commit. `prepare` failed
after 31 s, and its error blamed the `OutcomeSource`.

**Cause.** The [limit on settling predecessors](prepare-total-timeout.md) was fixed, and also counts the requests that wait for the cluster.

**Fix.** The limit is the longer of 30 s and `requestTimeout`, plus 1 s. A delivery after `IN_DOUBT` may also run until `requestTimeout`. The
error names the cluster too.

**Cost.** With a longer `requestTimeout`, slow queries also hold a `prepare` for that long.

**Test.** `ClientTimeoutTest`.
