# One damaged record returned a shard to an old state

Independent model-run tests flipped one bit in the only current copy of a record. The rebuild then took the files of an earlier rebuild, a long-stopped
replica or a stale backup. Up to 15 of 40 ended streams were gone, and deleted ones were back. One preview had said "Nothing is lost".

**Cause.** Any undamaged source outranked any damaged one. A preview did not read the records of running replicas.

**Fix.** The latest state wins. Its salvage first takes each lost row from any running replica that has it, however old (`LostRowFetcher`). An earlier state
wins only if it lacks fewer entries than the later one has damaged streams, and the report then names `--keep-damaged-shards`.
A preview reads the records (`DamagePreview`), and the command outlasts the restart of a node that finds damage.

**Wrong guess.** Always taking the latest state would lose a whole record file beside a backup that is seconds old.

**Cost.** A preview reads all records of the failed shards. It can name a stream that the rebuild then recovers. Entries and streams are unlike units, so the comparison is an estimate.

**Test.** `SalvageTest`: `damagedRecordDoesNotReturnAShardToTheFilesOfAnEarlierRebuild`, `previewNamesTheDamagedStreamOfARunningReplica` and
`laterStateGetsItsLostRecordFromAnEarlierReplica`. `BackupSelectorTest`.
