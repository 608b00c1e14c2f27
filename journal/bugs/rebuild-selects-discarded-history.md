# A second rebuild selected the history that the first had discarded

An independent model-run test let a node return after a lossy rebuild, and damaged 12 records of the only current replica. The next rebuild took the returned replicas, and lost all 240 later streams without a note.

**Cause.** `Candidate.losesMoreThan` subtracted the old replica's index, which counted the discarded entries. `describeLaterState` compared only equal shard ids.

**Fix.** An ancestor's index counts only up to the rebuild's source, and a shard that was rebuilt empty has no ancestor. The note covers later shards too.

**Test.** `BackupSelectorTest.entriesThatARebuildDiscardedOutweighNoLaterEntry`.
