# A stale replica discarded the last intact copy for a snapshot

An independent model-run test returned a stale node beside an empty one. The third had unnoticed damage in 12 old records, which became unreadable.

**Cause.** A replica discards its rows when a snapshot's header arrives, before the source has read any record.

**Fix.** A source that does not lead first reads its state (`StateVerifier`), and so repairs it from the stale replica. It does that only for a receiver with a state,
which it recognizes by the transfer's earlier request for the log. A leader has a majority with a state, and skips the read.

| Rejected | Why |
| --- | --- |
| Wait until the empty voter has its copy | That voter may be down, or lack space |
| Save the rows in a file, as a sealed replica does | It needs twice the space, and a second path for repairs |

**Cost.** One local read of the shard before such a copy, while the shard is unavailable.

**Test.** `LastIntactCopyTest.staleReplicaKeepsItsRowsUntilTheSourceOfItsSnapshotHasThem`.
