# A workflow cannot write on Temporal's in-memory test server

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** With `TestWorkflowEnvironment` of temporal-testing 1.38.0, each task that writes fails with "has no task id", and is retried without a limit. Releases 0.1.0 and 0.2.0 have this bug.

**Cause.** `HistoryReader` numbers a run by the task id of its first event. That server sets none, and does not implement `ListWorkflowExecutions`.

**Fix.** A run's number now [counts continue-as-new](../thin-java-plugin.md), and needs no task id.

**Test.** `InMemoryServerTest`.
