# A rebuild could delete the only intact copy of records

An independent model-run test found it on real processes, in 2 of 2 runs of each trigger.

**Trigger.** Of three voters, one is gone and one lags. The rebuild reports that nothing is lost. While the lagging voter copies the source, the source's
disk fails, or the copy meets a damaged block that nothing had read.

**Effect.** After a disk failure, a second rebuild left 5 or 6 of 6 shards empty. Without the first rebuild, the lagging voter supplied all 384 records.

**Cause.** A store holds one replica per hash, so `RebuildExecutor.isRangeRebuilt` deleted the sealed replica before the snapshot arrives. Any lag causes
a snapshot. The forced recovery of 0.3.0 copied log entries instead, so it had this window only when those were released.

**Fix.** A node saves the rows in a file before it frees the range, and keeps the sealed log. A source keeps its sealed log too. Both stay until the successor has had
a leader and is durable on that node. A salvage treats the file as one more state. After a damaged block, the source's quarantined log extends it, so no record is lost.

If no other node had a state, the second rebuild still took the damaged one, because it replayed a complete log only for the failed group's own id. It now also
replays the log of that group's source, unless the group has logged an entry.

Two sources with the same unread damage could still elect a leader, which releases the old logs. So each node now reads its sealed replicas before the selection (`ReplicaVerifier`).
That adds one read of the shard to a rebuild's outage.

| Rejected | Why |
| --- | --- |
| Copy the missing entries into the sealed replica | Released entries still need a snapshot, so this would be a second mechanism |
| Only verify the source's blocks first | It does not cover a disk that fails |
| Stage the new snapshot, and then swap | A crash during the swap needs an installation that resumes, with the marker of its log |

**Cost.** One local copy of the shard. A node writes one at a time, and waits while less than 256 MiB is free.

**Test.** `RebuildSourceLossTest`.
