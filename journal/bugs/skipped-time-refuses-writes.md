# No workflow could write after Temporal's test server had skipped an hour

An independent model-run test found it.

**Symptom.** Every `open` failed with `INVALID_REQUEST`.

**Cause.** The plugins sent Temporal's times as start times, and the cluster refuses those that are over an hour ahead.

**Fix.** The plugins and seeds limit them to 55 minutes ahead of their own clocks. Epochs keep Temporal's times.

**Test.** `InMemoryServerTest.workflowAndItsRetryWriteAfterTheServerHasSkippedHours`.
