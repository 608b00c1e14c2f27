# One damaged record on each of two nodes stops other shards

An independent model-run test of disk faults flipped one bit on each of two nodes, in different streams. A read found the first, and
the rebuild presumably the second. Three shards then waited for an operator, although every record had two intact copies.

**Cause.** A node quarantines its whole log and store for any damage, so both nodes count as damaged in every shard.

**Fix.** [Rows are repaired from peers](../scrubbing.md). These earlier options, for a node that has stopped, were rejected by reading the code.

| Option | Obstacle |
| --- | --- |
| Continue from the third node alone | It may lack a commit that only the two quarantined logs have |
| Let the quarantined log vouch for the third node if it has no gap | `wal.lost` records only a lower bound of each commit. Recovery would also need each group's last position, vote and membership, and a new quorum rule |
| Salvage at the start | It needs space for a copy of all data, and removes `wal.lost`. It would have to prove first that it loses no entry and no split |
| Quarantine per shard | The shards share segment files, one index and one `CORRUPT` marker, which names no shard. All records would need a check before any shard starts |
| Scrub in the background | It makes two undetected faults rarer, but does not handle them |

No data is lost: `cluster salvage` on both nodes keeps their intact shards.

**Test.** `DamagedDirectoryTest.damagedRecordsOfDifferentShardsOnTwoNodesStopNoShard`.
