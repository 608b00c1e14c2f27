# An unreachable Temporal server delayed an activity's timeout

An independent model-run test of the Temporal plugins found this in both. It was a regression from [extended-activity-timeout](extended-activity-timeout.md).

**Symptom.** While Temporal did not answer, a timeout of 5 s fenced the attempt after 35 s in TypeScript and 66 s in Java.

**Cause.** The `describe` that looks for an extension had no deadline of its own. Java also ran it on four shared threads, where it could wait behind other
checks or a blocked write, and whose queue discards tasks beyond 10,000. A discarded check never fenced. That part was found by reading only.

**Fix.** No answer within 5 s counts as no extension. Java applies timeouts on a separate executor without a queue.

**Cost.** An extension is missed if Temporal takes over 5 s to answer, and the attempt then fails. Java uses up to two threads for each attempt that has reached its timeout.

**Tests.** `AttemptLimitsTest.timeoutAppliesWhileTemporalDoesNotAnswer`, and its equivalent in `temporal-failures.test.js`. No test fills the shared queue.
