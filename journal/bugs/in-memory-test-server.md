# A workflow cannot write on Temporal's in-memory test server

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** With `TestWorkflowEnvironment` of temporal-testing 1.38.0, each task that writes fails with "has no task id", and is retried without a limit. Releases 0.1.0 and 0.2.0 have this bug.

**Cause.** `HistoryReader` numbers a run by the task id of its first event. That server sets none, and does not implement `ListWorkflowExecutions`.

**Open.** No fix was tried. `setUseExternalService(true)` with a development server works.

**Test.** `MissingTaskIdTest`, an expected failure, removes the task ids from a real server's responses.
