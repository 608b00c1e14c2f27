# A rebuild can delete the only intact copy of records

Open. An independent model-run test found it on real processes, in 2 of 2 runs of each trigger.

**Trigger.** Of three voters, one is gone and one lags. The rebuild reports that nothing is lost. While the lagging voter copies the source, the source's
disk fails, or the copy meets a damaged block that nothing had read.

**Effect.** After a disk failure, a second rebuild left 5 or 6 of 6 shards empty. Without the first rebuild, the lagging voter supplied all 384 records.

**Cause.** A store holds one replica per hash, so `RebuildExecutor.isRangeRebuilt` deletes the sealed replica before the snapshot arrives. Any lag causes
a snapshot. The forced recovery of 0.3.0 copied log entries instead, so it had this window only when those were released.

**Proposed fix.** Before the selection, sealed replicas copy the source's missing entries, and so become sources too. If the entries are released, the
source first verifies its blocks, and the voter keeps its replica until the snapshot is complete.

**Test.** `RebuildSourceLossTest`.
