# A reset lost its records if its base run was a deleted reset run

An independent model-run test found it on real processes.

**Symptom.** A workflow was reset twice, and the first two histories were deleted before a resolver had seen the second run. The last fork started empty, and ended as `completed`.

**Cause.** A fork copies from its base run's generation. Without a history, the resolver seeded that generation empty, although the first run's stream still had the records.

**Fix.** A reset run's history has a copy of every event before its reset point, including the earlier resets. If the base run has neither a history nor a generation,
the resolver forks from the run that wrote the last of those events. If that run has neither too, it seeds its generation from the copied reset point.

**Rejected.** Forking from the original run with the last reset point. A task that completed in the deleted run without a write has the number of a discarded task, whose records would return.

A request can name the deleted run's own generation first, for example with a write of its child. The resolver then seeds the latest run's generation before that one.

**Limit.** Only the histories record a reset point. If no retained run has a copy, the surviving records cannot be told from the discarded ones.
The resolver searches the workflow id's 100 latest runs. An end reason cannot report the loss either: a deleted
retry leaves the same trace in its successors, and its generation rightly starts empty.

**Tests.** `ForkTest.resetKeepsItsRecordsAfterUnseededResetRunsAreDeleted`, `childOfADeletedResetRunWritesAfterTheSurvivingRecords` and `deletedResetRunIsSeededFromARetainedRunOnAnotherBranch`.
