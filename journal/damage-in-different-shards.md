# One damaged record on each of two nodes stops other shards

An independent model-run test of disk faults flipped one bit on each of two nodes, in different streams. A read found the first, and
the rebuild presumably the second. Three shards then waited for an operator, although every record had two intact copies.

**Cause.** A node quarantines its whole log and store for any damage, so both nodes count as damaged in every shard.

**Open.** No fix was tried. The options are a quarantine per shard, a background scrub, and another source after a damaged snapshot read.

**Test.** `DamagedDirectoryTest.damagedRecordsOfDifferentShardsOnTwoNodesStopNoShard`, which is expected to fail.
