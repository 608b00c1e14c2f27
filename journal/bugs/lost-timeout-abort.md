# A lost abort disabled an activity's timeout

An independent model-run test of the Temporal plugins found this in both. It was a regression from [extended-activity-timeout](extended-activity-timeout.md).

**Symptom.** The cluster was down for 40 s, across an activity's timeout. All later writes of that attempt succeeded and were provisional. None committed.

**Cause.** The worker sent one abort, which failed after the client's timeout, and relied on the cluster to refuse later writes.

**Fix.** The worker refuses those writes itself with `FENCED`. It repeats the abort after each retryable failure, until it shuts down.

**Cost.** One pending request for each attempt that times out during an outage. A [later fix](lost-failure-abort.md) covers an attempt that fails before its timeout.

**Tests.** `AttemptLimitsTest.timeoutDuringAnOutageRefusesWritesAndWithdrawsTheAttemptAfterwards`, and one test for each part in `temporal-failures.test.js`.
