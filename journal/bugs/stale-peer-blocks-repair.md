# A stale peer blocked a repair indefinitely

An independent model-run test left a shard without a leader, although the backup had the damaged record.

**Cause.** The repair waited for a peer outside its term to get the row. That peer waited for the snapshot that the row blocked.

**Fix.** A row that blocks a copy waits 10 s for such a peer. Then the backup, the log and the quarantine follow.

**Limit.** A stale peer on 0.4.0 supplies no row.

**Test.** `LastIntactCopyTest.sourceDoesNotWaitIndefinitelyForRowsThatAStaleReplicaLacks`.
