# A salvage revived a shard that had moved away

An independent model-run test salvaged a node with one replica, moved shards off it, and salvaged it again after its log had lost their
tombstones. The node led those shards again: 13 of 24 streams gave stale reads, and 13 acknowledged commits were lost.

**Cause.** The salvage [took every group](salvage-sources.md) of every entry in `quarantine/`, and only a tombstone outranked one.

**Fix.** It leaves out a replica that an earlier salvage replaced, if the descriptor in `cluster.map` is from a later term and omits the node.

**Cost.** Such a replica cannot be salvaged, even if its new nodes are lost. Its files stay in `quarantine/`.

**Limits.** The check does not apply to a descriptor of the replica's own last term, which may predate the node's membership, or to a
damaged entry that no salvage has read.

**Test.** `SalvageHistoryTest.shardThatHasMovedIsLeftOut`.
