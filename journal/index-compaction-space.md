# A compaction of the index can stop an almost full node

**Partly open.** **Found by** an independent model-run test of the [smaller margins](catch-up-margins.md), which made it more likely.
Release 0.2.0 exits during the catch-up itself.

**Trigger.** A node has an index of 40 MiB and 60 MiB free. It lacks 18 MB when a second node dies. A later flush, such as that of a
graceful restart, starts a compaction in RocksDB.

**Symptom.** The node serves all 24 streams with 25 MiB left. The compaction then fails with `No space left on device`, and the node exits with 70.

**Cause.** `CatchUpQuota.hasSpaceForBacklogs` leaves 16 to 56 MiB, whatever the size of the index, which a compaction copies.

**Rejected.** The earlier margin of 56 MiB avoided the error, but served only 4 of 24 streams, and does not cover a larger index.
Subtracting the index from the free space would likewise turn a possible exit into a certain outage.

**Reverted attempt.** The store disabled a table's automatic compactions unless the largest possible input left 16 MiB. An independent model-run test then deleted
90,000 streams with names of 1,000 bytes, on a node with 320 MiB free. The index grew from 96 to 401 MiB, and the node exited with 70, also at each restart. Without the suspension it kept running.
An input includes deleted and overwritten rows, so each flush raised the estimate and lowered the free space, and compactions never resumed. The counts of
deletions in the files do not bound the output either, because they give neither the sizes of the deleted rows nor the overwritten ones.

**Fix.** `CompactionSpaceMonitor` needs no estimate. Every compaction starts, and is aborted once it leaves less than 16 MiB and less than half of the
space that was free before. It is retried after 0.5 to 30 s, and level 0 does not stall writes meanwhile. RocksDB 11.8 does not requeue an aborted
compaction on `resumeAllCompactions`, so each abort also calls `setOptions`, which does.

A real node with 40,000 streams and 32 MiB free was restarted seven times. Without the fix, four shutdowns ended with 70. With it, none did in two runs,
at least 12 MiB stayed free, and deletes of large streams then freed 200 MiB. The original case with three nodes was not run again.

**Cost.** One thread, which polls once per second with 8 GiB free, and once per millisecond with 8 MiB. Each retry writes up to the free space in vain.
A compaction that would fit only inside the margin is deferred too, and reads then search more files.

**Still open.** After 90,000 deletes with 290 to 320 MiB free and `--checkpoint-bytes` at 16 MiB, a compaction filled the disk with and without the fix. The cause is unconfirmed.
RocksDB tests for an abort at multiples of 1,024 input rows, which overwritten rows might skip, but a test with two versions of every key was aborted as intended. A pause of the polling thread would have the same effect.

**Fix left to try.** Compactions by key range would bound the space of each step.

**Test.** `CompactionSpaceMonitorTest.compactionWaitsForFreeSpaceWithoutBlockingFlushes`. The expected failure `LogSpaceTest.catchUpLeavesSpaceForAnIndexCompaction`
shows that a catch-up leaves less than 56 MiB, but runs no RocksDB. No test shows the missed abort.
