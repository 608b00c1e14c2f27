# A restore announced a time whose commits it lacked

An independent model-run test found it on real processes.

**Symptom.** One node could not reach the store for 90 s. The restore printed the other nodes' time, so the operator would not have repeated the deletes that it undid.

**Cause.** The plan's time was the maximum over the shards.

**Fix.** The command prints the minimum, and the maximum as the bound for the engine. It warns if they differ by more than an idle shard's minute. `backup verify` prints the minimum too.

**Rejected.** Refusing an `--until` that a shard has not reached. That was allowed with a warning, and it is the best state that exists.

**Tests.** `ContinuousBackupTest.restoreNamesTheTimeOfTheShardThatStoppedUploadingFirst`.
