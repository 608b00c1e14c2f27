# After a trim, a fork repeated or kept the wrong records in the conversation

An independent model-run test found it on real processes.

**Symptom.** A second reset showed the survivors twice if the first fork was trimmed or deleted. A retry left the failed run's trimmed records on a live reader's screen.

**Cause.** `SeedPlanner` derived the execution's offsets in the conversation from the replaced generation's retained commits.

**Fix.** If a generation of the chain was trimmed or deleted, `ExecutionRecords` reads them from the conversation's segment rows and earlier notices. No listing shows trimmed commits, so they survive exactly if the first range includes the trim point. The first version missed a delete between its walk of the chain and its listing, which the random test found; the planner now walks again and restarts.

**Cost.** Such a fork reads the conversation's rows twice. A caller must [send an empty range](reset-discards-trimmed-survivors.md) to keep trimmed survivors.

**Tests.** `RandomizedExecutionTest` and `GenerationWorkload`.
