# A restore returned an abandoned history after a second rebuild

An independent model-run test found it. 0.4.0 has it too.

**Symptom.** One of three nodes was rebuilt with a new node, and both were lost. The other two returned and were rebuilt.
A restore then lacked every later commit, although the lag was 0 and `backup verify` passed.

**Cause.** No map had the first rebuild, so the second took lower shard ids. A restore prefers the base with the highest id.

**Fix.** If a replica is sealed, the rebuild of a controller first lists the backup, and takes a block of ids above its shards.

**Cost.** Such a rebuild needs the store or `--without-backup`, even if it is lossless.

**Open.** Sealed replicas do not record why they were sealed, so a returned majority counts as lossless. Its rebuild prints "Nothing is lost",
and drops the writes that only the backup has. By the code, the ids also stay too low if the controller needs no rebuild, if no replica is sealed yet, or with `--without-backup`.
Both need a search of the backup in every rebuild, and a first id in `CommitRebuild`. Neither was tried.

**Test.** `ContinuousBackupTest.restoreHasTheCommitsAfterASecondRebuildByReturnedNodes`, with an expected failure for the dropped writes.
