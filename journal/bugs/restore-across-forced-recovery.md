# A restore from before a forced recovery replaced moved shards and stopped the others

An independent model-run test of the [lost move](lost-move.md) fix restored all founders from before a forced recovery and a join. When
the later node returned, 15 of 24 streams took its data without an operator's command. The other streams and the controller stopped.

**Cause.** Any forced term ruled out a restore. And the raised generation superseded the logs of groups that had never moved.

**Fix.**

- A forced term does not rule out a restore if the voters that lack a change are a majority of those that committed it.
- If all voters answer, are unchanged and lack only the raised generation, they adopt its term and raise the generation again.

**Cost.** An unmoved group pauses for one election when it learns of the generation, and needs all its voters then.

**Not covered.** A shard whose [majority has moved](restore-across-forced-recovery-deletes-replicas.md).

**Test.** `RestoredVotersTest.restoreFromBeforeAForcedRecoveryStopsOnlyMovedShards`.
