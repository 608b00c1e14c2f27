# A compaction of the index stopped an almost full node

**Found by** an independent model-run test of the [smaller margins](catch-up-margins.md), which made it more likely.
Release 0.2.0 exits during the catch-up itself.

**Trigger.** A node has an index of 40 MiB and 60 MiB free. It lacks 18 MB when a second node dies. A later flush, such as that of a
graceful restart, starts a compaction in RocksDB.

**Symptom.** The node serves all 24 streams with 25 MiB left. The compaction then fails with `No space left on device`, and the node exits with 70.

**Cause.** `CatchUpQuota.hasSpaceForBacklogs` leaves 16 to 56 MiB, whatever the size of the index, which a compaction copies.

**Rejected.** The earlier margin of 56 MiB avoided the error, but served only 4 of 24 streams, and does not cover a larger index.
Subtracting the index from the free space would likewise turn a possible exit into a certain outage. A limit on RocksDB's `SstFileManager` was not run:
it would leave the write stall of a growing level 0 in force.

**Fix.** `CompactionLimiter` disables a table's automatic compactions unless the largest possible one leaves 16 MiB, beside twice the unflushed rows.
It decides when the store opens, before each flush, and every 2 s. RocksDB does not stall writes to such a table.

**Cost.** While compactions are suspended, deleted index rows keep their space and reads search more files. After 36 flushes in that state, writes wait for the first
compaction once they resume. The chunk table needs as much free space as its whole size, although most of its compactions are smaller.

**Limits.** A compaction that has started is not stopped if other writes take its space.

**Test.** `KeyValueStoreTest.compactionWaitsForFreeSpaceWithoutStallingWrites`.
