# A salvage could not replay a shard that had split

An independent model-run test of the operator's tools deleted the store of a single node after splits. The salvage called every
shard intact, and none started.

**Cause.** A replica with the range of a split accepts no earlier state, so it never replayed from index 0, and nothing created the children.

**Fix.** If the logs of a founding shard and its descendants are complete, the salvage gives it an empty state with its first range. The
node then repeats the splits. The report no longer calls a shard intact that needs a peer.

**Cost.** Intact relatives of a damaged shard are replayed too.

**Test.** `SalvageTest.shardsThatHaveSplitAreReplayedFromCompleteLogs`.
